// Prints what it sees of sockets, timers and a second thread on machine version 2, including the
// results that differ from Linux.
//
// `sockets_recording` was written like `files_recording`, with `--udp 7000 --tcp 7000 --input`.
// `sockets` was built like `files`.
#include <fcntl.h>
#include <linux/sched.h>
#include <netinet/in.h>
#include <poll.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "calls.h"

enum { MILLISECOND = 1000000 };

static struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = __builtin_bswap16(7000)};
static int pair[2];

static void sleep_milliseconds(long count) {
    const long duration[] = {0, count * MILLISECOND};
    CALL(SYS_nanosleep, duration, 0);
}

static void print_clocks(void) {
    for (int clock = CLOCK_REALTIME; clock <= CLOCK_THREAD_CPUTIME_ID; clock++) {
        CALL(SYS_clock_gettime, clock, bytes);
        print_bytes(16);
    }
}

static void read_pair(void) {
    PRINT_BYTES(SYS_read, pair[0], bytes, sizeof bytes);
    CALL(SYS_exit, 0);
}

static void close_under_blocked_thread(void) {
    static _Alignas(16) char stack[8192];
    CALL(SYS_socketpair, AF_UNIX, SOCK_STREAM, 0, pair);
    long result = SYS_clone, flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
    asm volatile("syscall; test %%eax, %%eax; jnz 1f; call *%%rbx; 1:"
                 : "+a"(result)
                 : "D"(flags), "S"(stack + sizeof stack), "b"(read_pair)
                 : "rcx", "r11", "memory");
    sleep_milliseconds(1);
    PRINT(SYS_close, pair[0]);
    sleep_milliseconds(1);
    PRINT(SYS_sendto, pair[1], "late", 4, MSG_NOSIGNAL);
}

static void use_timers(void) {
    long timer = CALL(SYS_timerfd_create, CLOCK_REALTIME, 0), setting[4] = {0, 10 * MILLISECOND};
    CALL(SYS_clock_gettime, CLOCK_REALTIME, setting + 2);
    setting[2]++;
    PRINT(SYS_timerfd_settime, timer, TFD_TIMER_ABSTIME, setting, 0);
    PRINT_BYTES(SYS_read, timer, bytes, 8);
    print_clocks();
    PRINT(SYS_close, timer);

    const long mask = 1L << (SIGALRM - 1), period[] = {0, MILLISECOND, 0, MILLISECOND};
    int id = 0;
    CALL(SYS_rt_sigprocmask, SIG_BLOCK, &mask, 0, 8);
    for (int index = 0; index < 2; index++) PRINT(SYS_timer_create, CLOCK_MONOTONIC, 0, &id);
    PRINT(SYS_timer_settime, id, 0, period, 0);
    sleep_milliseconds(5);
    PRINT_BYTES(SYS_read, CALL(SYS_signalfd4, -1, &mask, 8, 0), bytes, 128);
    PRINT(SYS_timer_delete, id);
    for (int index = 0; index < 2000; index++) CALL(SYS_clock_gettime, CLOCK_MONOTONIC, bytes);
    print_clocks();
}

static void serve_players(long datagrams, long listener) {
    long connection = PRINT(SYS_accept, listener, 0, 0), poller = CALL(SYS_epoll_create1, 0);
    struct epoll_event event = {.events = EPOLLIN};
    PRINT(SYS_epoll_ctl, poller, EPOLL_CTL_ADD, datagrams, &event);
    for (int round = 0; round < 3; round++) {
        int length = sizeof address;
        PRINT(SYS_epoll_wait, poller, &event, 1, 1000);
        PRINT_BYTES(SYS_recvfrom, datagrams, bytes, sizeof bytes, 0, &address, &length);
        PRINT(SYS_sendto, datagrams, bytes, 4, 0, &address, length);
        struct pollfd entry = {.fd = connection, .events = POLLIN};
        PRINT(SYS_poll, &entry, 1, 1000);
        PRINT_BYTES(SYS_read, connection, bytes, sizeof bytes);
        PRINT(SYS_write, connection, bytes, 4);
        print_clocks();
    }
    long file = CALL(SYS_open, "level", O_CREAT | O_RDWR, 0600);
    CALL(SYS_ftruncate, file, 300000);
    PRINT(SYS_sendfile, connection, file, 0, 300000);
    sleep_milliseconds(300);
    PRINT(SYS_shutdown, connection, SHUT_WR);
    PRINT(SYS_close, connection);
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    close_under_blocked_thread();
    use_timers();
    long datagrams = CALL(SYS_socket, AF_INET, SOCK_DGRAM, 0), listener = CALL(SYS_socket, AF_INET, SOCK_STREAM, 0);
    PRINT(SYS_bind, datagrams, &address, sizeof address);
    PRINT(SYS_bind, listener, &address, sizeof address);
    PRINT(SYS_listen, listener, 1);
    serve_players(datagrams, listener);
    CALL(SYS_exit_group, 0);
}
