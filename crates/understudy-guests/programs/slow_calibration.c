// Before it listens, a server doubles its work until one run takes 10 ms, as password hashes are
// calibrated. It runs only under the runtime.
#include "check.h"

#include <netinet/in.h>

__attribute__((noinline)) static int64_t measure_work(clockid_t clock, long count) {
    int64_t start = read_clock(clock);
    for (volatile long index = 0; index < count; index++) {}
    return read_clock(clock) - start;
}

int main(void) {
    // A single measurement is valid too. Each of these takes several milliseconds.
    for (int index = 0; index < 6; index++) CHECK(measure_work(CLOCK_MONOTONIC, 1 << 25) > MILLISECOND);
    clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_PROCESS_CPUTIME_ID};
    for (size_t index = 0; index < COUNT_ELEMENTS(clocks); index++) {
        for (long count = 1 << 16; measure_work(clocks[index], count) < 10 * MILLISECOND; count *= 2)
            CHECK(count < 1L << 32);
    }
    // It stays valid after any number of reads at other call sites.
    for (int index = 0; index < 1000; index++) read_clock(CLOCK_MONOTONIC);
    for (int index = 0; index < 6; index++) CHECK(measure_work(CLOCK_MONOTONIC, 1 << 25) > MILLISECOND);
    for (int index = 0; index < 20000; index++) read_clock(CLOCK_MONOTONIC);
    CHECK(measure_work(CLOCK_MONOTONIC, 1 << 27) > 20 * MILLISECOND);
    CHECK(getppid() >= 0);
    CHECK(measure_work(CLOCK_MONOTONIC, 1 << 27) > 20 * MILLISECOND);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(4000)};
    CHECK(bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) == 0);
}
