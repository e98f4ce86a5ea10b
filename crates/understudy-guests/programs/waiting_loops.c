// A thread waits in a loop for a flag that a sleeping thread sets. The argument selects the loop.
#include "check.h"
#include <sched.h>
#include <x86intrin.h>

static _Atomic bool is_set;

static void *set_flag(void *) {
    usleep(10000);
    is_set = true;
    return NULL;
}

int main(int, char **arguments) {
    pthread_t thread = start_thread(set_flag, NULL);
    if (strcmp(arguments[1], "pause") == 0)
        while (!is_set) _mm_pause();
    else if (strcmp(arguments[1], "yield") == 0)
        while (!is_set) sched_yield();
    else if (strcmp(arguments[1], "rdtsc") == 0)
        while (!is_set) __rdtsc();
    else
        while (!is_set) read_clock(CLOCK_MONOTONIC);
    join_thread(thread);
}
