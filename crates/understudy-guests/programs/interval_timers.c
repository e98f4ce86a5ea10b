// setitimer and alarm deliver their signals, on the real clock and on the CPU clock.
#include "check.h"

static volatile sig_atomic_t signal_counts[NSIG];

static void count_signal(int number, siginfo_t *, void *) { signal_counts[number]++; }

int main(void) {
    install_handler(SIGALRM, count_signal, 0);
    install_handler(SIGPROF, count_signal, 0);
    int64_t start = read_clock(CLOCK_MONOTONIC);
    struct itimerval schedule = {{0, 3000}, {0, 3000}};
    CHECK(setitimer(ITIMER_REAL, &schedule, NULL) == 0);
    while (signal_counts[SIGALRM] < 5) pause();
    CHECK(read_clock(CLOCK_MONOTONIC) - start >= 15 * MILLISECOND);
    CHECK(getitimer(ITIMER_REAL, &schedule) == 0);
    PRINT_PORTABLE(schedule.it_interval.tv_usec);
    alarm(1000);
    CHECK(alarm(0) > 900);

    schedule = (struct itimerval){.it_value = {0, 3000}};
    CHECK(setitimer(ITIMER_PROF, &schedule, NULL) == 0);
    while (signal_counts[SIGPROF] == 0) getppid();
    PRINT_PORTABLE(signal_counts[SIGPROF]);
}
