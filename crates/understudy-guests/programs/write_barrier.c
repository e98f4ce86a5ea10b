// A SIGSEGV handler unprotects the page and returns, and the faulting write then completes.
#include "check.h"

static volatile int fault_count;

static void unprotect_page(int, siginfo_t *information, void *) {
    CHECK(mprotect((void *)((uintptr_t)information->si_addr & -PAGE_BYTES), PAGE_BYTES, PROT_READ | PROT_WRITE) == 0);
    fault_count++;
}

int main(void) {
    install_handler(SIGSEGV, unprotect_page, 0);
    char *heap = map_pages(16, PROT_READ | PROT_WRITE);
    for (int cycle = 1; cycle <= 4; cycle++) {
        CHECK(mprotect(heap, 16 * PAGE_BYTES, cycle % 2 ? PROT_NONE : PROT_READ) == 0);
        end_step();
        memset(heap + cycle * 5000, cycle, 6 * PAGE_BYTES);
        PRINT_PORTABLE(hash_bytes(heap, 16 * PAGE_BYTES));
        PRINT_PORTABLE(fault_count);
    }
}
