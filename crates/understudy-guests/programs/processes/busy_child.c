// A child that computes without a syscall does not delay the sleeps of its parent, and can be killed.
#include "children.h"

int main(void) {
    pid_t child = fork_child();
    for (volatile long count = 0; child == 0;) count++;
    for (int round = 0; round < 10; round++) end_step();
    CHECK(kill(child, SIGTERM) == 0);
    CHECK_KILLED(child, SIGTERM);
}
