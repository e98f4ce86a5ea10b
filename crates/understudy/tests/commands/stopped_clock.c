// A preloaded library that stops CLOCK_BOOTTIME while its process is stopped, as a hypervisor can.
// The time stamp counter runs on. An agent reads the clock many times a second, so a long gap is a stop.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static int64_t previous_time, omitted_time;
    if (clock_id != CLOCK_BOOTTIME) return (int)syscall(SYS_clock_gettime, clock_id, time);

    pthread_mutex_lock(&mutex);
    syscall(SYS_clock_gettime, clock_id, time);
    int64_t real_time = time->tv_sec * SECOND + time->tv_nsec;
    if (previous_time != 0 && real_time - previous_time > SECOND / 2) {
        omitted_time += real_time - previous_time;
        fputs("the clock stood still\n", stderr);
    }
    previous_time = real_time;
    int64_t visible_time = real_time - omitted_time;
    pthread_mutex_unlock(&mutex);
    *time = (struct timespec){.tv_sec = visible_time / SECOND, .tv_nsec = visible_time % SECOND};
    return 0;
}
