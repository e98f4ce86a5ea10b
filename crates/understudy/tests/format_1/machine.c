// Prints what it sees of the clocks, the generated files and TCP_INFO, all of which changed after
// release 0.1.0.
//
// `machine_recording` was written by that release with `check --record`. `machine` was built like `server`.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <time.h>

static long call_kernel(long number, long first, long second, long third, long fourth, long fifth) {
    register long r10 asm("r10") = fourth, r8 asm("r8") = fifth;
    asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8) : "rcx", "r11", "memory");
    return number;
}

static char bytes[4096];

static void print_bytes(long count) {
    if (count > 0) call_kernel(SYS_write, 1, (long)bytes, count, 0, 0);
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    static const char paths[][32] = {"/proc/cpuinfo", "/proc/meminfo", "/proc/self/status", "/proc/self/task/100/stat",
                                     "/proc/net/route", "/proc/net", "/proc/self", "/proc/self/task/100", "/sys"};
    for (unsigned index = 0; index < sizeof paths / sizeof *paths; index++) {
        long descriptor = call_kernel(SYS_open, (long)paths[index], O_RDONLY, 0, 0, 0);
        print_bytes(call_kernel(SYS_read, descriptor, (long)bytes, sizeof bytes, 0, 0));
        print_bytes(call_kernel(SYS_getdents64, descriptor, (long)bytes, sizeof bytes, 0, 0));
    }

    static struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = __builtin_bswap16(7000)};
    long listener = call_kernel(SYS_socket, AF_INET, SOCK_STREAM, 0, 0, 0);
    call_kernel(SYS_bind, listener, (long)&address, sizeof address, 0, 0);
    call_kernel(SYS_listen, listener, 1, 0, 0, 0);
    int length = sizeof bytes;
    call_kernel(SYS_getsockopt, listener, IPPROTO_TCP, TCP_INFO, (long)bytes, (long)&length);
    print_bytes(length);

    for (int index = 0; index < 100; index++) {
        for (volatile int round = 0; round < 100000; round++) {}
        call_kernel(SYS_clock_gettime, CLOCK_MONOTONIC, (long)bytes, 0, 0, 0);
        call_kernel(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, (long)bytes + 16, 0, 0, 0);
    }
    print_bytes(32);
    call_kernel(SYS_exit_group, 0, 0, 0, 0, 0);
}
