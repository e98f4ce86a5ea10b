// Prints the iterations at which the time slices of machine version 4 preempt a thread that makes no syscall.
//
// `slices_recording` was written by release 0.3.0 with `check --record`. It names `slices` by its hash, so that is
// checked in. The program executes no `cpuid`, so the recording replays on any CPU. `slices` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -s -Wl,-n,--build-id=none,--eh-frame-hdr
#include <linux/sched.h>

#include "../machine_2/calls.h"

enum { THREAD_FLAGS = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD };

// It is not in the page of the code, whose translation each write would remove.
static volatile long iteration_count __attribute__((aligned(4096)));
static char stack[4096] __attribute__((aligned(16)));

static void count_iterations(void) {
    for (;;) iteration_count++;
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    long result = SYS_clone, delay[2] = {0, 5000000};
    asm volatile("syscall; test %%rax, %%rax; jnz 1f; call *%%rbx; 1:"
                 : "+a"(result)
                 : "D"(THREAD_FLAGS), "S"(stack + sizeof stack), "b"(count_iterations)
                 : "rcx", "r11", "memory");
    for (int index = 0; index < 12; index++) {
        CALL(SYS_nanosleep, delay);
        print_result(iteration_count);
    }
    CALL(SYS_exit_group, 0);
}
