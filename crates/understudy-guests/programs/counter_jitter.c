// The time stamp counter is irregular enough for the health test of a jitter entropy source, which
// rejects a sample whose first, second or third difference is zero.
#include "check.h"

#include <x86intrin.h>

#define SAMPLE_COUNT 1000

int main(void) {
    static volatile unsigned char memory[1 << 20];
    uint64_t previous[3] = {0};
    int stuck_count = 0;
    for (int sample_index = 0; sample_index < SAMPLE_COUNT; sample_index++) {
        for (int index = 0; index < 1000; index++) memory[(sample_index * 7919 + index * 4099) % sizeof memory]++;
        uint64_t difference = __rdtsc();
        bool is_stuck = false;
        for (int order = 0; order < 3; order++) {
            uint64_t next_difference = difference - previous[order];
            previous[order] = difference;
            difference = next_difference;
            is_stuck |= difference == 0;
        }
        stuck_count += is_stuck;
    }
    CHECK(stuck_count < SAMPLE_COUNT * 9 / 10);
}
