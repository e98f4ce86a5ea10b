// Waits for each of 30 ticks in a loop of the kind that the argument names, and prints the worst
// lateness in microseconds.
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int64_t read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 2) return 2;
    const char *kind = arguments[1];
    int64_t deadline = read_clock(), worst_lateness = 0, now;
    for (int tick = 0; tick < 30; tick++) {
        deadline += 33333333;
        while ((now = read_clock()) < deadline) {
            if (strcmp(kind, "poll") == 0) poll(NULL, 0, 0);
            if (strcmp(kind, "yield") == 0) sched_yield();
            if (strcmp(kind, "sleep") == 0) usleep(1);
            if (strcmp(kind, "slow") == 0) {
                for (volatile int work = 0; work < 300000; work++) {}
                poll(NULL, 0, 0);
            }
        }
        if (now - deadline > worst_lateness) worst_lateness = now - deadline;
    }
    printf("%ld", worst_lateness / 1000);
}
