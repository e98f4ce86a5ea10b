// `xsave`, which the runtime emulates, writes only the requested components, is the inverse of
// `xrstor`, and faults on a misaligned or read-only area.
#include "check.h"

#include <setjmp.h>

#define SSE_AND_AVX 6

static sigjmp_buf recovery;
static char *volatile fault_address;

static void recover_from_fault(int, siginfo_t *information, void *) {
    fault_address = information->si_addr;
    siglongjmp(recovery, 1);
}

static bool try_xsave(char *area) {
    if (sigsetjmp(recovery, 1)) return false;
    asm volatile("xsave (%0)" : : "r"(area), "a"(SSE_AND_AVX), "d"(0) : "memory");
    return true;
}

int main(void) {
    char *area = map_pages(2, PROT_READ | PROT_WRITE);
    char value[32] = "one value in both halves of ymm", restored[32];
    memset(area, 0x55, PAGE_BYTES);
    memset(area + 512, 0, 64);
    asm volatile("vmovdqu %[value], %%ymm5; xsave64 (%[area]); vzeroall;"
                 "xrstor64 (%[area]); vmovdqu %%ymm5, %[restored]; vzeroupper"
                 : [restored] "=m"(restored)
                 : [area] "r"(area), [value] "m"(value), "a"(SSE_AND_AVX), "d"(0)
                 : "memory", "xmm5");
    CHECK(memcmp(restored, value, 32) == 0);
    CHECK(memcmp(area + 160 + 5 * 16, value, 16) == 0 && memcmp(area + 576 + 5 * 16, value + 16, 16) == 0);
    PRINT_PORTABLE(area[512]);
    CHECK(area[0] == 0x55 && area[32] == 0x55 && area[511] == 0x55 && area[576 + 256] == 0x55);

    install_handler(SIGSEGV, recover_from_fault, 0);
    CHECK(try_xsave(area));
    CHECK(!try_xsave(area + 16) && fault_address == NULL);
    CHECK(mprotect(area + PAGE_BYTES, PAGE_BYTES, PROT_READ) == 0);
    CHECK(!try_xsave(area + PAGE_BYTES - 640));
    CHECK(fault_address >= area + PAGE_BYTES && fault_address < area + PAGE_BYTES + 256);
}
