// A thread spins without changing memory. Then the same loop counts in memory, with equal general registers.
#include "check.h"

static volatile long increment, counter;

static void *count_in_memory(void *) {
    asm volatile("1: movq %1, %%xmm0; movq %0, %%xmm1; paddq %%xmm0, %%xmm1; movq %%xmm1, %0\n"
                 "pxor %%xmm0, %%xmm0; pxor %%xmm1, %%xmm1; testl $1 << 16, %0; jz 1b"
                 : "+m"(counter) : "m"(increment) : "xmm0", "xmm1");
    return NULL;
}

int main(void) {
    pthread_t thread = start_thread(count_in_memory, NULL);
    end_step();
    increment = 1;
    join_thread(thread);
}
