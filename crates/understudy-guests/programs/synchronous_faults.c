// Each fault carries the signal, si_code, address, trap number and error code of Linux. Garbage
// collectors tell a protected page from an unmapped one by them.
#include "check.h"
#include <setjmp.h>
#include <ucontext.h>

static sigjmp_buf recovery;
static volatile char *pages;

static void print_fault(int number, siginfo_t *information, void *argument) {
    greg_t *registers = ((ucontext_t *)argument)->uc_mcontext.gregs;
    bool is_page_fault = registers[REG_TRAPNO] == 14;
    dprintf(1, "signal %d code %d trap %lld write %lld offset %ld\n", number, information->si_code,
            registers[REG_TRAPNO], registers[REG_ERR] & 2, is_page_fault ? (char *)information->si_addr - pages : -1);
    end_step();
    siglongjmp(recovery, 1);
}

#define EXPECT_FAULT(statement)                                                                    \
    if (sigsetjmp(recovery, 1) == 0) {                                                             \
        statement;                                                                                 \
        CHECK(!"a fault in " #statement);                                                          \
    }

int main(void) {
    const int signals[] = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP};
    for (size_t index = 0; index < COUNT_ELEMENTS(signals); index++) install_handler(signals[index], print_fault, 0);
    char *memory = map_pages(4, PROT_READ);
    pages = memory;
    CHECK(mprotect(memory, PAGE_BYTES, PROT_NONE) == 0 && munmap(memory + 2 * PAGE_BYTES, PAGE_BYTES) == 0);
    EXPECT_FAULT((void)pages[1]);
    EXPECT_FAULT(pages[2] = 1);
    EXPECT_FAULT(pages[PAGE_BYTES + 3] = 1);
    EXPECT_FAULT((void)pages[2 * PAGE_BYTES + 4]);
    EXPECT_FAULT(((void (*)(void))(pages + PAGE_BYTES))());
    EXPECT_FAULT((void)*(volatile char *)(1UL << 63));
    EXPECT_FAULT(__asm__ volatile("hlt"));
    EXPECT_FAULT(__asm__ volatile("ud2"));
    EXPECT_FAULT(__asm__ volatile("int3"));
    EXPECT_FAULT(__asm__ volatile("xor %%ecx, %%ecx; div %%ecx" ::: "rax", "rcx", "rdx"));
    CHECK_ERRNO(syscall(SYS_getcwd, pages, 100), EFAULT);
}
