// A program may handle and block the signals that the runtime uses for interception.
#include "check.h"
#include <cpuid.h>
#include <x86intrin.h>

static void execute_trapped_instructions(void) {
    unsigned eax, ebx, ecx, edx;
    CHECK(__get_cpuid(0, &eax, &ebx, &ecx, &edx) && __rdtsc() > 0 && syscall(SYS_getpid) == getpid());
    end_step();
}

static void print_signal(int number, siginfo_t *, void *) {
    execute_trapped_instructions();
    PRINT_PORTABLE(number);
}

int main(void) {
    const int signals[] = {SIGSYS, SIGSEGV, SIGTRAP, SIGILL, SIGVTALRM, SIGPROF, SIGURG, SIGRTMAX};
    sigset_t all_signals;
    sigfillset(&all_signals);
    CHECK(sigprocmask(SIG_BLOCK, &all_signals, NULL) == 0);
    for (size_t index = 0; index < COUNT_ELEMENTS(signals); index++) {
        struct sigaction action = {.sa_sigaction = print_signal, .sa_mask = all_signals, .sa_flags = SA_SIGINFO};
        CHECK(sigaction(signals[index], &action, NULL) == 0 && raise(signals[index]) == 0);
    }
    execute_trapped_instructions();
    CHECK(sigprocmask(SIG_UNBLOCK, &all_signals, NULL) == 0);
}
