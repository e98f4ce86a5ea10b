// A server runs 90 ticks at 30 Hz, while a thread that reads no clock alternates between jobs and a relative wait.
//
//   sleeping_worker WAIT WAIT_MICROSECONDS ROUNDS JOB_PERIOD
//
// WAIT is sleep, poll, select, futex, timerfd or socket. A job of ROUNDS rounds, each of about a nanosecond,
// precedes every JOB_PERIOD-th wait.
#include "check.h"

#include <linux/futex.h>
#include <sys/timerfd.h>

static void *run_worker(void *pointer) {
    char **arguments = pointer;
    const char *wait_name = arguments[1];
    long microseconds = atol(arguments[2]), round_count = atol(arguments[3]), job_period = atol(arguments[4]);
    struct timespec duration = convert_nanoseconds(microseconds * 1000);
    struct timeval timeout = {0, microseconds};
    int timer = timerfd_create(CLOCK_MONOTONIC, 0), receiver = socket(AF_INET, SOCK_DGRAM, 0);
    CHECK(setsockopt(receiver, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout) == 0);
    for (uint64_t wait_count = 0, state = 1;; wait_count++) {
        if (wait_count % job_period == 0)
            for (long index = 0; index < round_count; index++) __asm__ volatile("imul %0, %0" : "+r"(state));
        uint64_t buffer = 0;
        if (strcmp(wait_name, "sleep") == 0) {
            CHECK(nanosleep(&duration, NULL) == 0);
        } else if (strcmp(wait_name, "poll") == 0) {
            CHECK(poll(NULL, 0, microseconds / 1000) == 0);
        } else if (strcmp(wait_name, "select") == 0) {
            CHECK(select(0, NULL, NULL, NULL, &(struct timeval){0, microseconds}) == 0);
        } else if (strcmp(wait_name, "futex") == 0) {
            CHECK_ERRNO(syscall(SYS_futex, &buffer, FUTEX_WAIT_PRIVATE, 0, &duration), ETIMEDOUT);
        } else if (strcmp(wait_name, "timerfd") == 0) {
            CHECK(timerfd_settime(timer, 0, &(struct itimerspec){.it_value = duration}, NULL) == 0);
            CHECK(read(timer, &buffer, sizeof buffer) == sizeof buffer);
        } else {
            CHECK_ERRNO(recv(receiver, &buffer, sizeof buffer, 0), EAGAIN);
        }
    }
    return NULL;
}

int main(int, char **arguments) {
    start_thread(run_worker, arguments);
    int64_t tick_time = read_clock(CLOCK_MONOTONIC);
    for (int tick = 0; tick < 90; tick++) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0);
    }
}
