// cpuid and rdtsc are virtual in a file, where they are patched, and in generated code.
#include <assert.h>
#include <cpuid.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <x86intrin.h>

uint64_t read_counter(void);
asm(".pushsection .text; .p2align 12\n"
    "read_counter: rdtsc; shl $32, %rdx; or %rdx, %rax; ret\n"
    ".p2align 12; .popsection");

static void check_counter(uint64_t counter) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    assert(time.tv_sec * 1000000000 + time.tv_nsec - counter < 1000000);
}

int main(void) {
    unsigned eax, ebx, ecx, edx;
    __cpuid(1, eax, ebx, ecx, edx);
    assert(!(ecx & bit_RDRND) && ebx >> 24 == 0);
    check_counter(__rdtsc());
    check_counter(__rdtscp(&ecx));
    assert(ecx == 0);

    // Without unwind tables the bytes may be data, so they stay as they are and the page is guarded.
    for (int round = 0; round < 20; round++) {
        check_counter(read_counter());
        nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
    }
    assert(memcmp(read_counter, "\x0f\x31", 2) == 0);

    void *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // rdtsc; shl rdx, 32; or rax, rdx; ret
    memcpy(code, "\x0f\x31\x48\xc1\xe2\x20\x48\x09\xd0\xc3", 10);
    assert(mprotect(code, 4096, PROT_READ | PROT_EXEC) == 0);
    for (int round = 0; round < 3; round++) {
        check_counter(((uint64_t (*)(void))code)());
        nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
    }
}
