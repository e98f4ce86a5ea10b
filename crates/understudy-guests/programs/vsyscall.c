// Calls into the vsyscall page read the virtual clock and CPU, in a loop beside another thread too.
#include "check.h"
#include <setjmp.h>

#define VSYSCALL_PAGE 0xffffffffff600000

static long (*const get_time_of_day)(struct timeval *, struct timezone *) = (void *)VSYSCALL_PAGE;
static long (*const get_seconds)(time_t *) = (void *)(VSYSCALL_PAGE + 0x400);
static long (*const get_cpu)(unsigned *, unsigned *, void *) = (void *)(VSYSCALL_PAGE + 0x800);

static sigjmp_buf recovery;
static volatile bool is_done;

static void recover_from_fault(int, siginfo_t *information, void *) { siglongjmp(recovery, information->si_code); }

static void *finish_after_sleep(void *) {
    end_step();
    is_done = true;
    return NULL;
}

static int64_t count_microseconds(struct timeval time) { return time.tv_sec * 1000000 + time.tv_usec; }

static void check_calls(void) {
    struct timeval before, value, after;
    struct timezone zone = {1, 1};
    time_t seconds;
    unsigned cpu = 1, node = 1;
    CHECK(gettimeofday(&before, NULL) == 0 && get_time_of_day(&value, &zone) == 0);
    time_t returned_seconds = get_seconds(&seconds);
    CHECK(gettimeofday(&after, NULL) == 0);
    CHECK(count_microseconds(before) <= count_microseconds(value) && count_microseconds(value) <= count_microseconds(after));
    CHECK(returned_seconds == seconds && before.tv_sec <= seconds && seconds <= after.tv_sec);
    CHECK(zone.tz_minuteswest == 0 && get_time_of_day(NULL, NULL) == 0);
    CHECK(get_cpu(&cpu, &node, NULL) == 0 && cpu == 0 && node == 0);
    PRINT_HOST_SPECIFIC(value.tv_usec);
}

int main(void) {
    for (int round = 0; round < 5; round++) {
        check_calls();
        end_step();
    }
    pthread_t thread = start_thread(finish_after_sleep, NULL);
    while (!is_done) CHECK(get_seconds(NULL) > 0);
    join_thread(thread);

    install_handler(SIGSEGV, recover_from_fault, 0);
    int code = sigsetjmp(recovery, 1);
    if (code == 0) ((void (*)(void))(VSYSCALL_PAGE + 1))();
    CHECK(code == SI_KERNEL);
    if (sigsetjmp(recovery, 1) != 0) return 0;
    get_time_of_day((struct timeval *)8, NULL);
    return 1;
}
