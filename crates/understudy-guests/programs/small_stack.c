// Interception writes nothing below the stack pointer, where a neighbouring goroutine stack or the
// red zone may be, whether the instruction traps or has been patched.
#include "check.h"

static char stacks[4 * PAGE_BYTES];

int main(void) {
    memset(stacks, 0x5a, sizeof stacks);
    uint64_t expected_hash = hash_bytes(stacks, sizeof stacks);
    for (int iteration = 0; iteration < 500; iteration++) {
        struct timespec duration = {0, iteration % 100 == 0 ? 2 * MILLISECOND : 0};
        __asm__ volatile("mov %%rsp, %%r12; mov %[stack], %%rsp;"
                         "mov %[number], %%eax; syscall; cmp $-4096, %%rax;"
                         "rdtsc; xor %%eax, %%eax; cpuid; mov %%r12, %%rsp"
                         :
                         : [stack] "r"(stacks + sizeof stacks), [number] "i"(SYS_nanosleep), "D"(&duration), "S"(0L)
                         : "rax", "rbx", "rcx", "rdx", "r11", "r12", "memory");
        CHECK(hash_bytes(stacks, sizeof stacks) == expected_hash);
    }
}
