// A signalfd yields pending signals in the order of Linux, and wakes a reader in another thread.
#include "check.h"
#include <sys/signalfd.h>

static int descriptor;

static void *print_signal(void *) {
    struct signalfd_siginfo information;
    CHECK(read(descriptor, &information, sizeof information) == sizeof information);
    dprintf(1, "signal %u code %d value %d\n", information.ssi_signo, information.ssi_code, information.ssi_int);
    return NULL;
}

int main(void) {
    sigset_t set;
    sigfillset(&set);
    CHECK(sigprocmask(SIG_BLOCK, &set, NULL) == 0 && (descriptor = signalfd(-1, &set, 0)) >= 0);
    for (int value = 1; value <= 2; value++) {
        CHECK(sigqueue(getpid(), SIGRTMIN + 1, (union sigval){value}) == 0 && kill(getpid(), SIGUSR2) == 0);
        end_step();
    }
    CHECK(raise(SIGTERM) == 0);
    while (poll(&(struct pollfd){descriptor, POLLIN, 0}, 1, 0) == 1) print_signal(NULL);
    pthread_t reader = start_thread(print_signal, NULL);
    end_step();
    CHECK(kill(getpid(), SIGHUP) == 0);
    join_thread(reader);

    timer_t timer;
    for (int index = 0; index < 2; index++) CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    const struct timespec period = convert_nanoseconds(MILLISECOND / 4);
    CHECK(timer_settime(timer, 0, &(struct itimerspec){period, period}, NULL) == 0);
    end_step();
    struct signalfd_siginfo information;
    CHECK(read(descriptor, &information, sizeof information) == sizeof information);
    CHECK(information.ssi_tid == (uintptr_t)timer && information.ssi_overrun > 0);
    CHECK(information.ssi_pid == 0 && information.ssi_uid == 0);
}
