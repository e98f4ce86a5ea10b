// Prints what machine version 4 gives for child processes, credentials and calls into the vsyscall page.
//
// `processes_recording` was written by `2517e9da` with `check --record`. It names `processes` by its hash, so that is
// checked in. The program executes no `cpuid`, so the recording replays on any CPU. `processes` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -s -Wl,-n,--build-id=none,--eh-frame-hdr
#include <linux/mman.h>
#include <linux/prctl.h>

#include "../machine_2/calls.h"

static void print_file(const char *path) { PRINT_BYTES(SYS_read, CALL(SYS_open, path, 0), bytes, sizeof bytes); }

__attribute__((force_align_arg_pointer)) void _start(void) {
    long time_value[2];
    int value;
    PRINT(SYS_fork);
    PRINT(SYS_vfork);
    PRINT(SYS_wait4, -1, &value, -1, 0);
    PRINT(SYS_setpgid, 0, 7);
    PRINT(SYS_setuid, -1);
    PRINT(SYS_capset, 0, 0);
    PRINT(SYS_prctl, PR_GET_CHILD_SUBREAPER, &value);
    PRINT(SYS_prctl, PR_CAPBSET_READ, 0);
    PRINT(SYS_ioprio_get, 1, 0);
    PRINT(SYS_pidfd_open, 100, 0);
    PRINT(SYS_madvise, 0x10000000, 4096, MADV_WIPEONFORK);
    print_file("/proc/self/status");
    print_file("/proc/self/auxv");
    print_result(((long (*)(void *, void *))0xffffffffff600000)(time_value, 0));
    CALL(SYS_write, 1, time_value, sizeof time_value);
    CALL(SYS_exit_group, 0);
}
