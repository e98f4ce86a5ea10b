// A preloaded library that sets CLOCK_REALTIME two hours back.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = (int)syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec -= 2 * 3600;
    return result;
}
