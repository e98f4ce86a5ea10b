// Handlers nest on the alternate stack, which also catches the overflow of a thread's stack.
#include "check.h"
#include <cpuid.h>
#include <setjmp.h>
#include <sys/auxv.h>

static __thread char *stack_memory;
static __thread sigjmp_buf recovery;
static const size_t stack_page_count = 32;

static void handle_signal(int number, siginfo_t *, void *) {
    stack_t current;
    CHECK((size_t)((char *)&current - stack_memory) < stack_page_count * PAGE_BYTES);
    CHECK(sigaltstack(NULL, &current) == 0 && current.ss_flags == SS_ONSTACK);
    CHECK_ERRNO(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL), EPERM);
    end_step();
    PRINT_PORTABLE(number);
    if (number == SIGUSR1) raise(SIGUSR2);
    if (number == SIGSEGV) siglongjmp(recovery, 1);
}

static void *overflow_stack(void *) {
    stack_memory = map_pages(stack_page_count, PROT_READ | PROT_WRITE);
    CHECK(sigaltstack(&(stack_t){.ss_sp = stack_memory, .ss_size = stack_page_count * PAGE_BYTES}, NULL) == 0);
    raise(SIGUSR1);
    if (sigsetjmp(recovery, 1) == 0) __asm__ volatile("1: sub $2040, %rsp; call 1b");
    return NULL;
}

int main(void) {
    unsigned components, xsave_bytes, max_xsave_bytes, high_components;
    __cpuid_count(0xd, 0, components, xsave_bytes, max_xsave_bytes, high_components);
    CHECK(getauxval(AT_MINSIGSTKSZ) > xsave_bytes);
    install_handler(SIGUSR1, handle_signal, SA_ONSTACK);
    install_handler(SIGUSR2, handle_signal, SA_ONSTACK);
    install_handler(SIGSEGV, handle_signal, SA_ONSTACK);
    overflow_stack(NULL);
    join_thread(start_thread(overflow_stack, NULL));
}
