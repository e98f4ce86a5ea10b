// A thread waits in a loop for a flag that a sleeping thread or a signal handler sets. The argument
// selects the loop.
#include "check.h"
#include <sched.h>
#include <x86intrin.h>

static _Atomic bool is_set;

static void *set_flag(void *) {
    usleep(10000);
    is_set = true;
    return NULL;
}

static void set_flag_in_handler(int, siginfo_t *, void *) { is_set = true; }

// One round of an idle I/O thread of Redis.
static void poll_then_lock(void) {
    static _Atomic long job_count;
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    for (int index = 0; index < 1000000; index++)
        if (job_count != 0) job_count = 0;
    CHECK(pthread_mutex_lock(&mutex) == 0 && pthread_mutex_unlock(&mutex) == 0);
}

int main(int, char **arguments) {
    if (strcmp(arguments[1], "signal") == 0) {
        install_handler(SIGALRM, set_flag_in_handler, 0);
        ualarm(10000, 0);
        while (!is_set) {}
        return 0;
    }
    pthread_t thread = start_thread(set_flag, NULL);
    if (strcmp(arguments[1], "pause") == 0)
        while (!is_set) _mm_pause();
    else if (strcmp(arguments[1], "backoff") == 0)
        for (int pause_count = 1; !is_set; pause_count *= pause_count < 2048 ? 2 : 1)
            for (int index = 0; index < pause_count; index++) _mm_pause();
    else if (strcmp(arguments[1], "delay") == 0)
        while (!is_set)
            for (int index = 0; index < 4096; index++) asm volatile("nop");
    else if (strcmp(arguments[1], "counted") == 0)
        while (!is_set) poll_then_lock();
    else if (strcmp(arguments[1], "yield") == 0)
        while (!is_set) sched_yield();
    else if (strcmp(arguments[1], "rdtsc") == 0)
        while (!is_set) __rdtsc();
    else
        while (!is_set) read_clock(CLOCK_MONOTONIC);
    join_thread(thread);
}
