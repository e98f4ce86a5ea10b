// A named thread crashes while another waits. The arguments are the cause, and the MiB of heap to fill.
#include "check.h"

#include <sys/prctl.h>

static volatile long score = 1;
volatile long *inventory;
static pthread_mutex_t lobby_mutex = PTHREAD_MUTEX_INITIALIZER;

static __attribute__((noinline)) void *wait_in_lobby(void *unused) {
    // A site that is used often is patched.
    for (int i = 0; i < 100; i++) pthread_mutex_timedlock(&lobby_mutex, &(struct timespec){0, 0});
    pthread_mutex_lock(&lobby_mutex);
    score = -1;
    return unused;
}

static __attribute__((noinline)) void move_player(volatile long *position, const char *cause) {
    if (strcmp(cause, "abort") == 0) abort();
    *position = 1;
}

static __attribute__((noinline)) void *run_tick(void *cause) {
    CHECK(prctl(PR_SET_NAME, "physics") == 0);
    end_step();
    score = 4242;
    move_player((volatile long *)0x1230, cause);
    score = -1;
    return NULL;
}

int main(int, char **arguments) {
    size_t length = (size_t)atoi(arguments[2]) << 20;
    inventory = calloc(1, length + (8 << 20));
    CHECK(inventory != NULL);
    for (size_t i = 0; i < length / sizeof(long); i += 512) inventory[i] = 1;
    inventory[(length + (4 << 20)) / sizeof(long)] = 777;
    pthread_mutex_lock(&lobby_mutex);
    start_thread(wait_in_lobby, NULL);
    join_thread(start_thread(run_tick, arguments[1]));
}
