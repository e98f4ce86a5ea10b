// A server for the tests and the benchmark of outbound connections. Arguments: PORT HOST BACKEND_PORT.
//
// It runs the commands of its backend, and connects again after a reset. A command is one letter and a
// 32-bit little-endian count:
//   l  listen on PORT, and send each player a line 30 times a second
//   e  echo `count` bytes
//   d  discard `count` bytes, then send one
//   g  generate `count` bytes
//   u  send the numbers below `count` as datagrams to the same address, each after the reply to the last
//   x  exit with code `count`
#include "check.h"
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

static char buffer[1 << 16];

static int connect_backend(char **arguments, int type) {
    struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = type}, *address;
    CHECK(getaddrinfo(arguments[2], arguments[3], &hints, &address) == 0);
    int backend = socket(AF_INET, type, 0);
    dprintf(1, "connecting\n");
    if (connect(backend, address->ai_addr, address->ai_addrlen) != 0) {
        perror("connect");
        exit(2);
    }
    if (type == SOCK_STREAM) setsockopt(backend, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    freeaddrinfo(address);
    return backend;
}

static void *send_ticks(void *listener) {
    for (;;) {
        int player = accept((intptr_t)listener, NULL, NULL);
        while (dprintf(player, "tick\n") > 0) usleep(33333);
        close(player);
    }
    return NULL;
}

static void start_listening(int port) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, (struct sockaddr *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
    start_thread(send_ticks, (void *)(intptr_t)listener);
}

static void send_datagrams(char **arguments, uint32_t count) {
    int backend = connect_backend(arguments, SOCK_DGRAM);
    for (uint32_t number = 0, reply; number < count; number++) {
        CHECK(send(backend, &number, sizeof number, 0) == sizeof number);
        CHECK(recv(backend, &reply, sizeof reply, 0) == sizeof reply && reply == number);
    }
    close(backend);
}

static bool transfer_bytes(int backend, uint32_t count, bool should_read, bool should_write) {
    while (count > 0) {
        ssize_t length = count < sizeof buffer ? count : sizeof buffer;
        if (should_read && (length = read(backend, buffer, length)) <= 0) return false;
        for (ssize_t offset = 0, written; should_write && offset < length; offset += written) {
            if ((written = write(backend, buffer + offset, length - offset)) < 0) return false;
        }
        count -= length;
    }
    return true;
}

static bool run_command(int backend, char **arguments) {
    struct __attribute__((packed)) {
        char letter;
        uint32_t count;
    } command;
    if (recv(backend, &command, sizeof command, MSG_WAITALL) != sizeof command) return false;
    switch (command.letter) {
    case 'l':
        start_listening(atoi(arguments[1]));
        return true;
    case 'e':
        return transfer_bytes(backend, command.count, true, true);
    case 'd':
        return transfer_bytes(backend, command.count, true, false) && write(backend, "", 1) == 1;
    case 'g':
        return transfer_bytes(backend, command.count, false, true);
    case 'u':
        send_datagrams(arguments, command.count);
        return true;
    default:
        exit(command.count);
    }
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 4);
    signal(SIGPIPE, SIG_IGN);
    for (;;) {
        int backend = connect_backend(arguments, SOCK_STREAM);
        errno = 0;
        while (run_command(backend, arguments)) {}
        CHECK(errno == ECONNRESET);
        close(backend);
    }
}
