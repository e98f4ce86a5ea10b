// Threads compute without syscalls across many ticks of the CPU timer, with no performance counter.
#include "check.h"

static void *compute_value(void *seed) {
    uint64_t value = (uintptr_t)seed;
    for (int index = 0; index < 30000000; index++) value = value * 6364136223846793005 + (value >> 33);
    return (void *)value;
}

int main(void) {
    pthread_t thread = start_thread(compute_value, (void *)1);
    end_step();
    PRINT_PORTABLE(compute_value((void *)2));
    PRINT_PORTABLE(join_thread(thread));
}
