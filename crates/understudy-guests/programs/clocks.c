// Every clock advances, never decreases, and agrees with its other interfaces.
#include "check.h"
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <x86intrin.h>

int main(void) {
    const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW,      CLOCK_MONOTONIC_COARSE,
                                CLOCK_BOOTTIME,  CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID};
    for (size_t index = 0; index < COUNT_ELEMENTS(clocks); index++) {
        struct timespec resolution, time;
        CHECK(clock_getres(clocks[index], &resolution) == 0 && resolution.tv_nsec > 0);
        int64_t start = read_clock(clocks[index]), latest;
        end_step();
        while ((latest = read_clock(clocks[index])) == start) {}
        CHECK(latest > start);
        CHECK(syscall(SYS_clock_gettime, clocks[index], &time) == 0);
        CHECK(time.tv_sec * 1000 * MILLISECOND + time.tv_nsec >= latest);
        PRINT_HOST_SPECIFIC(latest);
    }
    struct timeval wall_time;
    CHECK(gettimeofday(&wall_time, NULL) == 0);
    CHECK(labs(time(NULL) - wall_time.tv_sec) < 60);
    CHECK(labs(read_clock(CLOCK_REALTIME) / (1000 * MILLISECOND) - wall_time.tv_sec) < 60);
    PRINT_HOST_SPECIFIC(wall_time.tv_sec * 1000000 + wall_time.tv_usec);

    uint64_t counter = __rdtsc();
    unsigned processor;
    end_step();
    CHECK(__rdtscp(&processor) > counter);
    PRINT_HOST_SPECIFIC(counter + processor);

    struct rusage usage;
    struct tms process_times;
    struct sysinfo system;
    CHECK(getrusage(RUSAGE_SELF, &usage) == 0 && usage.ru_maxrss > 0);
    CHECK(sysinfo(&system) == 0 && system.freeram <= system.totalram);
    PRINT_HOST_SPECIFIC(hash_bytes(&usage, sizeof usage));
    PRINT_HOST_SPECIFIC(times(&process_times) + system.uptime + system.freeram);
    CHECK_ERRNO(clock_getres(1000, NULL), EINVAL);
}
