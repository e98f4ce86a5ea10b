// The alignment check flag survives syscalls and long computations, and raises SIGBUS.
#include "check.h"

#include <x86intrin.h>

#define ALIGNMENT_CHECK_FLAG 0x40000

static void exit_from_fault(int) {
    __writeeflags(__readeflags() & ~ALIGNMENT_CHECK_FLAG);
    _exit(0);
}

int main(void) {
    static volatile uint64_t words[2];
    // The first call binds the symbol, and the later ones make its site enter the call gate.
    syscall(SYS_getppid);
    __writeeflags(__readeflags() | ALIGNMENT_CHECK_FLAG);
    for (int index = 0; index < 100; index++) syscall(SYS_getppid);
    for (long index = 0; index < 100000000; index++) words[0] = index;
    uint64_t flags = __readeflags();
    __writeeflags(flags & ~ALIGNMENT_CHECK_FLAG);
    CHECK(flags & ALIGNMENT_CHECK_FLAG);

    signal(SIGBUS, exit_from_fault);
    __writeeflags(flags);
    asm volatile("mov 1(%0), %%eax" : : "r"(words) : "eax");
    __writeeflags(flags & ~ALIGNMENT_CHECK_FLAG);
    return 1;
}
