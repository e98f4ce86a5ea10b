// What XSAVE stores does not depend on when the CPU timer or a restore interrupted the thread, although
// natively the in-use bit of registers that are dirty but zero varies (journal/xsave-residue.md).
#include <stdint.h>
#include <stdio.h>
#include <time.h>

static _Alignas(64) unsigned char area[16384];

int main(void) {
    uint64_t digest = 0;
    volatile long double product = 1;
    for (int round = 0; round < 40; round++) {
        for (int index = 0; index < 20000; index++) {
            if (index % 5000 == 1000) asm volatile("vpcmpeqd %%ymm3, %%ymm3, %%ymm3" ::: "xmm3");
            if (index % 5000 == 2000) asm volatile("vpxor %%ymm3, %%ymm3, %%ymm3" ::: "xmm3");
            if (index % 5000 == 3000) asm volatile("vzeroupper");
            // The components that the lazy-binding resolver of glibc saves on the stack.
            asm volatile("xsave64 %0" : "+m"(area) : "a"(0xee), "d"(0));
            digest = digest * 31 + area[512] + area[576 + 3 * 16];
        }
        product *= 1.5L;
        nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
        // The x87 environment holds the address of the multiplication.
        uint32_t environment[7];
        asm volatile("fnstenv %0; fldenv %0" : "=m"(environment));
        for (int index = 0; index < 7; index++) digest = digest * 31 + environment[index];
    }
    printf("%lx\n", digest);
}
