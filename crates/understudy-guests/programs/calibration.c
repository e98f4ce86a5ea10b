// A loop doubles its work until the clock shows more than a microsecond for it, as runtimes do at
// their start to choose between two implementations.
#include "check.h"

int main(void) {
    for (int round = 0; round < 2000; round++) {
        int64_t duration = 0;
        for (long count = 16; duration <= 1000; count *= 2) {
            CHECK(count < 1 << 20);
            int64_t start = read_clock(CLOCK_MONOTONIC);
            for (volatile long index = 0; index < count; index++) {}
            duration = read_clock(CLOCK_MONOTONIC) - start;
        }
        if (round % 3 == 0) read_clock(CLOCK_MONOTONIC);
    }
}
