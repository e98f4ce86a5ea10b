// A sleep lasts at least its duration, and a signal ends it with the remaining time.
#include "check.h"

static void ignore_signal(int, siginfo_t *, void *) {}

int main(void) {
    const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_BOOTTIME};
    for (size_t index = 0; index < COUNT_ELEMENTS(clocks); index++) {
        int64_t deadline = read_clock(clocks[index]) + 5 * MILLISECOND;
        struct timespec time = convert_nanoseconds(deadline);
        CHECK(clock_nanosleep(clocks[index], TIMER_ABSTIME, &time, NULL) == 0);
        CHECK(read_clock(clocks[index]) >= deadline);
    }
    struct timeval timeout = {0, 3000};
    int64_t start = read_clock(CLOCK_MONOTONIC);
    CHECK(select(0, NULL, NULL, NULL, &timeout) == 0 && poll(NULL, 0, 3) == 0 && usleep(3000) == 0);
    CHECK(read_clock(CLOCK_MONOTONIC) - start >= 9 * MILLISECOND);

    install_handler(SIGALRM, ignore_signal, SA_RESTART);
    ualarm(10000, 10000);
    struct timespec remaining;
    CHECK_ERRNO(nanosleep(&(struct timespec){1000, 0}, &remaining), EINTR);
    CHECK(remaining.tv_sec > 900 && remaining.tv_sec <= 1000);
    CHECK_ERRNO(nanosleep(&(struct timespec){0, 1000 * MILLISECOND}, NULL), EINVAL);
}
