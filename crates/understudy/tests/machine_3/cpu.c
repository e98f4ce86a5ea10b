// Prints the CPU model of machine version 3, and the results of its calls into the vsyscall page.
//
// `cpu_recording` was written with `check --record` by the last build with that machine version, on a host with
// `vsyscall=xonly`. It names `cpu` by its hash, so that is checked in. `cpu` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -s -Wl,-n,--build-id=none,--eh-frame-hdr
#include <cpuid.h>

#include "../machine_2/calls.h"

void _start(void) {
    const unsigned leaves[] = {0, 2, 4, 0xb, 0x80000000, 0x80000005, 0x80000006};
    unsigned values[4];
    for (unsigned index = 0; index < sizeof leaves / sizeof leaves[0]; index++) {
        __cpuid_count(leaves[index], 0, values[0], values[1], values[2], values[3]);
        CALL(SYS_write, 1, values, sizeof values);
    }
    __cpuid(1, values[0], values[1], values[2], values[3]);
    print_result(values[0]);
    for (long offset = 0; offset <= 0x800; offset += 0x400)
        print_result(((long (*)(void *, void *))(0xffffffffff600000 + offset))(0, 0));
    CALL(SYS_exit_group, 0);
}
