// A single thread with a CPU limit of one day computes for a second or two, after 5 s of short ticks.
#include "check.h"

#include <sys/resource.h>

int main(void) {
    CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){86400, 86400}) == 0);
    for (int index = 0; index < 150; index++) usleep(33000);
    unsigned long state = 1;
    for (long index = 0; index < 2000000000; index++) state = state * 6364136223846793005 + (state >> 60);
    printf("%lx\n", state);
}
