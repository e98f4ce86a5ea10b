// Echoes one TCP connection and prints its inputs. It gets SIGPIPE once the player has left.
//
// `recording` was written by release 0.1.0 with `match start --record`, and `recording_0_2_0` by release
// 0.2.0 with `check --record`. They name `server` by its hash, so it is checked in.
// `server` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -fno-asynchronous-unwind-tables -s -Wl,-n,--build-id=none
#include <netinet/in.h>
#include <sys/syscall.h>

static long call_kernel(long number, long first, long second, long third) {
    asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = __builtin_bswap16(7000)};
    long listener = call_kernel(SYS_socket, AF_INET, SOCK_STREAM, 0);
    call_kernel(SYS_bind, listener, (long)&address, sizeof address);
    call_kernel(SYS_listen, listener, 1, 0);
    long connection = call_kernel(SYS_accept, listener, 0, 0);
    char bytes[64];
    for (long length; (length = call_kernel(SYS_read, connection, (long)bytes, sizeof bytes)) > 0;) {
        call_kernel(SYS_write, 1, (long)bytes, length);
        call_kernel(SYS_write, connection, (long)bytes, length);
    }
    // The stream has ended already, so only the leave makes a write raise SIGPIPE.
    long delay[2] = {0, 100000000};
    while (call_kernel(SYS_write, connection, (long)".", 1) == 1) call_kernel(SYS_nanosleep, (long)delay, 0, 0);
    call_kernel(SYS_exit_group, 7, 0, 0);
}
