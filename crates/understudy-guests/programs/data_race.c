// Threads update a hash without synchronisation. The result depends on the exact interleaving.
#include "check.h"

static volatile uint64_t hash;

static void *update_hash(void *thread_index) {
    for (int iteration = 0; iteration < 5000; iteration++) {
        uint64_t value = hash;
        if (iteration % 7 == 0) getppid();
        if (iteration % 1500 == 0) end_step();
        hash = value * 31 + (uintptr_t)thread_index + read_clock(CLOCK_MONOTONIC);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[8];
    for (uintptr_t index = 0; index < 8; index++) threads[index] = start_thread(update_hash, (void *)index);
    for (int index = 0; index < 8; index++) join_thread(threads[index]);
    PRINT_HOST_SPECIFIC(hash);
}
