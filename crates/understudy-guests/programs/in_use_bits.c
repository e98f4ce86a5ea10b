// The in-use bits of xgetbv follow from the register values, not from the context switches of the host.
#include "check.h"
#include <setjmp.h>

#define AVX_BIT 4

static sigjmp_buf recovery;

static void recover_from_fault(int, siginfo_t *, void *) { siglongjmp(recovery, 1); }

int main(void) {
    unsigned bits;
    for (int round = 0; round < 20; round++) {
        long count = 4000000;
        __asm__ volatile("vzeroall\n1: dec %1\njnz 1b\nxgetbv" : "=a"(bits), "+S"(count) : "c"(1) : "rdx", "cc");
        CHECK(bits == 3);
        __asm__ volatile("vcmptrueps %%ymm0, %%ymm0, %%ymm0\nxgetbv" : "=a"(bits) : "c"(1) : "rdx", "xmm0");
        CHECK(bits == (3 | AVX_BIT));
        __asm__ volatile("vxorps %%ymm0, %%ymm0, %%ymm0\nxgetbv" : "=a"(bits) : "c"(1) : "rdx", "xmm0");
        CHECK(bits == 3);
        end_step();
    }
    install_handler(SIGSEGV, recover_from_fault, 0);
    if (sigsetjmp(recovery, 1) != 0) return 0;
    __asm__ volatile("xgetbv" : "=a"(bits) : "c"(2) : "rdx");
    return 1;
}
