// Prints what machine version 5 gives for child processes, credentials and calls into the vsyscall page.
//
// `processes_recording` was written with `check --record`. It names `processes` by its hash, so that is
// checked in. The program executes no `cpuid`, so the recording replays on any CPU. `processes` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -s -Wl,-n,--build-id=none,--eh-frame-hdr
#include "../machine_2/calls.h"

enum { SIGCHLD_MASK = 1 << 16, SIGNAL_INFO_BYTES = 128 };

__attribute__((force_align_arg_pointer)) void _start(void) {
    long mask = SIGCHLD_MASK, time_value[2];
    int descriptors[2], status;
    PRINT(SYS_rt_sigprocmask, 0, &mask, 0, sizeof mask);
    long signal_descriptor = PRINT(SYS_signalfd4, -1, &mask, sizeof mask, 0);
    PRINT(SYS_pipe, descriptors);
    if (!PRINT(SYS_fork)) {
        PRINT(SYS_getpid);
        PRINT(SYS_getppid);
        PRINT(SYS_setsid);
        CALL(SYS_write, descriptors[1], "child\n", 6);
        CALL(SYS_exit_group, 3);
    }
    PRINT_BYTES(SYS_read, descriptors[0], bytes, sizeof bytes);
    PRINT_BYTES(SYS_read, signal_descriptor, bytes, SIGNAL_INFO_BYTES);
    PRINT(SYS_wait4, -1, &status, 0, 0);
    print_result(status);
    PRINT(SYS_getuid);
    PRINT(SYS_setuid, 0);
    PRINT(SYS_setuid, CALL(SYS_getuid));
    print_result(((long (*)(void *, void *))0xffffffffff600000)(time_value, 0));
    CALL(SYS_write, 1, time_value, sizeof time_value);
    CALL(SYS_exit_group, 0);
}
