// A timerfd counts the expirations that were not read, and wakes poll.
#include "check.h"
#include <sys/timerfd.h>

int main(void) {
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    uint64_t expiration_count;
    CHECK_ERRNO(read(timer, &expiration_count, 8), EAGAIN);
    struct itimerspec schedule = {{0, 2 * MILLISECOND}, {0, 2 * MILLISECOND}};
    CHECK(timerfd_settime(timer, 0, &schedule, NULL) == 0);
    usleep(11000);
    CHECK(read(timer, &expiration_count, 8) == 8 && expiration_count >= 5);
    PRINT_HOST_SPECIFIC(expiration_count);
    CHECK(timerfd_gettime(timer, &schedule) == 0);
    PRINT_PORTABLE(schedule.it_interval.tv_nsec);

    int wall_timer = timerfd_create(CLOCK_REALTIME, 0);
    int64_t deadline = read_clock(CLOCK_REALTIME) + 8 * MILLISECOND;
    schedule = (struct itimerspec){.it_value = convert_nanoseconds(deadline)};
    CHECK(timerfd_settime(wall_timer, TFD_TIMER_ABSTIME, &schedule, NULL) == 0);
    CHECK(poll(&(struct pollfd){wall_timer, POLLIN, 0}, 1, -1) == 1);
    CHECK(read_clock(CLOCK_REALTIME) >= deadline && read(wall_timer, &expiration_count, 8) == 8);
    PRINT_PORTABLE(expiration_count);
}
