// A syscall site behaves the same before and after it is patched.
#define _GNU_SOURCE
#include <assert.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

// Returns the negated result of syscall `number`, or the negated `number` through a branch to the
// instruction after the syscall.
long negate_syscall(long number, long skips_syscall, long first_argument, long second_argument);
extern const unsigned char site[];
asm(".pushsection .text\n"
    "negate_syscall:\n"
    "  mov %rdi, %rax; test %rsi, %rsi; jnz 1f\n"
    "  mov %rdx, %rdi; mov %rcx, %rsi; mov $1, %edx\n"
    "site: syscall\n"
    "1: neg %eax; ret\n"
    ".popsection");

static int pipe_ends[2];
static volatile uintptr_t interrupted_address;

static void handle_alarm(int signal, siginfo_t *information, void *context) {
    (void)signal, (void)information;
    interrupted_address = ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    assert(write(pipe_ends[1], "x", 1) == 1);
}

// Checks the carry flag, the red zone, a vector register, rcx and r11 across one syscall.
static void check_preserved_state(uint64_t value) {
    uint64_t red_zone, vector, return_address, expected_address, flags, result = SYS_getppid;
    asm volatile("sub $256, %%rsp; mov %[value], -8(%%rsp)\n"
                 "vmovq %[value], %%xmm7; vinsertf128 $1, %%xmm7, %%ymm7, %%ymm7; stc\n"
                 "syscall\n"
                 "1: mov %%r11, %[flags]; jc 2f; ud2\n"
                 "2: mov -8(%%rsp), %[red_zone]; add $256, %%rsp; lea 1b(%%rip), %[expected]\n"
                 "vextractf128 $1, %%ymm7, %%xmm7; vmovq %%xmm7, %[vector]"
                 : "+a"(result), "=&c"(return_address), [flags] "=&r"(flags),
                   [red_zone] "=&r"(red_zone), [vector] "=&r"(vector), [expected] "=&r"(expected_address)
                 : [value] "r"(value)
                 : "r11", "xmm7", "memory");
    assert(red_zone == value && vector == value && return_address == expected_address && flags & 1);
}

int main(void) {
    struct sigaction action = {.sa_sigaction = handle_alarm, .sa_flags = SA_SIGINFO | SA_RESTART};
    assert(pipe(pipe_ends) == 0 && sigaction(SIGALRM, &action, NULL) == 0);
    for (int round = 1; round <= 50; round++) {
        char byte;
        assert((int)negate_syscall(SYS_getpid, 0, 0, 0) == -getpid());
        assert((int)negate_syscall(round, 1, 0, 0) == -round);
        setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
        assert((int)negate_syscall(SYS_read, 0, pipe_ends[0], (long)&byte) == -1);
        assert(interrupted_address == (uintptr_t)site);
        check_preserved_state(round * 0x0101010101010101);
    }
    assert(*(volatile const unsigned char *)site == 0xe9);

    void *page = (void *)((uintptr_t)site & -4096);
    assert(mprotect(page, 8192, PROT_READ | PROT_WRITE | PROT_EXEC) == 0);
    assert(memcmp(site, "\x0f\x05\xf7\xd8\xc3", 5) == 0);
}
