// POSIX timers notify by signal, with a value and overruns, and by thread.
#include "check.h"
#include <semaphore.h>

static void post_semaphore(union sigval value) { sem_post(value.sival_ptr); }

int main(void) {
    sigset_t set = block_signal(SIGRTMIN);
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value.sival_int = 42};
    struct itimerspec schedule = {{0, 2 * MILLISECOND}, {0, 2 * MILLISECOND}};
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && timer_settime(timer, 0, &schedule, NULL) == 0);
    usleep(11000);
    siginfo_t information;
    CHECK(sigwaitinfo(&set, &information) == SIGRTMIN);
    PRINT_PORTABLE(information.si_code);
    PRINT_PORTABLE(information.si_value.sival_int);
    CHECK(information.si_overrun >= 4 && timer_getoverrun(timer) == information.si_overrun);
    CHECK(timer_delete(timer) == 0);

    static sem_t semaphore;
    sem_init(&semaphore, 0, 0);
    event = (struct sigevent){
        .sigev_notify = SIGEV_THREAD, .sigev_notify_function = post_semaphore, .sigev_value.sival_ptr = &semaphore};
    CHECK(timer_create(CLOCK_REALTIME, &event, &timer) == 0 && timer_settime(timer, 0, &schedule, NULL) == 0);
    for (int index = 0; index < 4; index++) CHECK(sem_wait(&semaphore) == 0);
}
