// A relative sleep on the wall clock lasts at least its duration on that clock.
#include <assert.h>
#include <time.h>

static long read_wall_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main(void) {
    long start = read_wall_clock();
    assert(clock_nanosleep(CLOCK_REALTIME, 0, &(struct timespec){0, 5000000}, NULL) == 0);
    assert(read_wall_clock() - start >= 5000000);
}
