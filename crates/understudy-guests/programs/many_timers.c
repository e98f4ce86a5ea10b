// A process can create more than 1,024 POSIX timers, since only `RLIMIT_SIGPENDING` limits them.
#include "check.h"

int main(void) {
    for (int index = 0; index < 1100; index++) {
        timer_t timer;
        if (timer_create(CLOCK_MONOTONIC, NULL, &timer) != 0) return 1;
    }
    end_step();
}
