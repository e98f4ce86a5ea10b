// Code that selects instructions by cpuid keeps working after a restore, and the CPU never changes.
// Prints the CPU that it sees, and results of the libm variants that the loader picked for it.
#include "check.h"
#include <cpuid.h>
#include <immintrin.h>
#include <math.h>

static uint64_t hash_cpu(void) {
    unsigned values[3][4];
    const unsigned leaves[] = {0, 7, 0x80000001};
    for (int index = 0; index < 3; index++)
        __cpuid_count(leaves[index], 0, values[index][0], values[index][1], values[index][2], values[index][3]);
    return hash_bytes(values, sizeof values);
}

static __attribute__((target_clones("avx512f", "avx2", "default"))) int sum_squares(int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) sum += index * index;
    return sum;
}

int main(void) {
    uint64_t cpu_hash = hash_cpu();
    for (volatile int round = 1; round <= 4; round++) {
        static double results[20000];
        for (size_t index = 0; index < COUNT_ELEMENTS(results); index++) {
            double input = round + index * 1e-4;
            results[index] = pow(input, 1.7) + sin(input) + exp(input) + log(input) + (double)sinl(input) +
                             _mm_cvtss_f32(_mm_rsqrt_ss(_mm_set_ss(input)));
        }
        PRINT_HOST_SPECIFIC(hash_bytes(results, sizeof results));
        PRINT_PORTABLE(sum_squares(100 * round));
        end_step();
        CHECK(hash_cpu() == cpu_hash);
    }
    dprintf(2, "avx512f=%d rdrand=%d rdseed=%d\n", !!__builtin_cpu_supports("avx512f"),
            !!__builtin_cpu_supports("rdrnd"), !!__builtin_cpu_supports("rdseed"));
}
