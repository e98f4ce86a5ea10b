// Prints the iterations at which time slices preempt threads with and without syscalls, and one that has had short runs.
//
// `slices_recording` was written by `2517e9da` with `check --record`. It names `slices` by its hash, so that is
// checked in. The program executes no `cpuid`, so the recording replays on any CPU. `slices` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -s -Wl,-n,--build-id=none,--eh-frame-hdr
#include <linux/futex.h>
#include <linux/sched.h>

#include "../machine_2/calls.h"

enum { THREAD_FLAGS = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, THREAD_COUNT = 4 };

// They are not in the page of the code, whose translation each write would remove.
static volatile struct {
    long counts[THREAD_COUNT];
    int is_stopped, has_begun_job;
    char stacks[THREAD_COUNT][4096] __attribute__((aligned(16))), buffer[16384];
} state __attribute__((aligned(4096)));

static void sleep_for(long nanoseconds) {
    long delay[2] = {0, nanoseconds};
    CALL(SYS_nanosleep, delay);
}

static void count_branches(void) {
    while (!state.is_stopped) state.counts[0]++;
    CALL(SYS_exit, 0);
}

static void count_syscalls(void) {
    while (!state.is_stopped) {
        long count = ++state.counts[1];
        if (count % (count < 2000000 ? 1000 : 40) == 0) CALL(SYS_getppid);
    }
    CALL(SYS_exit, 0);
}

static void count_string_instructions(void) {
    for (; !state.is_stopped; state.counts[2]++) {
        volatile char *position = state.buffer;
        long length = sizeof state.buffer;
        asm volatile("rep stosb; mov $50, %%ecx; repe scasb" : "+D"(position), "+c"(length) : "a"(0) : "memory");
        if (state.counts[2] % 64 == 0) asm volatile("sub $128, %rsp; pushf; popf; add $128, %rsp");
    }
    CALL(SYS_exit, 0);
}

static void count_after_short_runs(void) {
    for (int index = 0; index < 135; index++) sleep_for(80000000);
    state.has_begun_job = 1;
    CALL(SYS_futex, &state.has_begun_job, FUTEX_WAKE, 1);
    while (state.counts[3] < 1000000) state.counts[3]++;
    CALL(SYS_exit, 0);
}

static void start_thread(int index, void (*function)(void)) {
    long result = SYS_clone;
    asm volatile("syscall; test %%rax, %%rax; jnz 1f; call *%%rbx; 1:"
                 : "+a"(result)
                 : "D"(THREAD_FLAGS), "S"(state.stacks[index] + sizeof state.stacks[0]), "b"(function)
                 : "rcx", "r11", "memory");
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    for (int index = 0; index < 24; index++) {
        if (index == 0) start_thread(0, count_branches);
        if (index == 6) start_thread(1, count_syscalls);
        if (index == 12) start_thread(2, count_string_instructions);
        sleep_for(index % 2 ? 5000000 : 1000000);
        CALL(SYS_write, 1, state.counts, sizeof state.counts);
    }
    state.is_stopped = 1;
    start_thread(3, count_after_short_runs);
    CALL(SYS_futex, &state.has_begun_job, FUTEX_WAIT, 0);
    print_result(state.counts[3]);
    CALL(SYS_exit_group, 0);
}
