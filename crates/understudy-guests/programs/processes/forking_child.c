// A child that forks in a loop, and so never blocks, lets its parent wake in time. It runs only on the virtual clock.
#include "children.h"

int main(void) {
    pid_t child = fork_child();
    while (child == 0) {
        pid_t grandchild = fork_child();
        if (grandchild == 0) _exit(0);
        CHECK_EXIT(grandchild, 0);
    }
    for (int round = 0; round < 5; round++) {
        int64_t start = read_clock(CLOCK_MONOTONIC);
        end_step();
        CHECK(read_clock(CLOCK_MONOTONIC) - start < 4 * MILLISECOND);
    }
}
