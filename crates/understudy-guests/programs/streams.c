// Pipes, socket pairs and loopback TCP carry more than their buffers hold, and then end.
#include "check.h"
#include <netdb.h>

static char sent[1 << 20], received[sizeof sent + 1];

static void *write_stream(void *descriptor) {
    CHECK(write(*(int *)descriptor, sent, sizeof sent) == sizeof sent && close(*(int *)descriptor) == 0);
    return NULL;
}

static void check_stream(int ends[2]) {
    pthread_t writer = start_thread(write_stream, &ends[1]);
    size_t length = 0;
    end_step();
    for (ssize_t count; (count = read(ends[0], received + length, sizeof received - length)) != 0; length += count) {
        CHECK(count > 0);
        if (length % 5 == 0) end_step();
    }
    join_thread(writer);
    CHECK(length == sizeof sent && memcmp(sent, received, length) == 0 && close(ends[0]) == 0);
}

static void connect_loopback(const char *host, int ends[2]) {
    struct addrinfo *address;
    CHECK(getaddrinfo(host, "0", &(struct addrinfo){.ai_socktype = SOCK_STREAM}, &address) == 0);
    int listener = socket(address->ai_family, SOCK_STREAM, 0);
    CHECK(bind(listener, address->ai_addr, address->ai_addrlen) == 0 && listen(listener, 1) == 0);
    CHECK(getsockname(listener, address->ai_addr, &address->ai_addrlen) == 0);
    PRINT_HOST_SPECIFIC(hash_bytes(address->ai_addr, address->ai_addrlen));
    ends[1] = socket(address->ai_family, SOCK_STREAM, 0);
    CHECK(connect(ends[1], address->ai_addr, address->ai_addrlen) == 0);
    end_step();
    CHECK((ends[0] = accept4(listener, NULL, NULL, SOCK_CLOEXEC)) >= 0 && shutdown(ends[0], SHUT_WR) == 0);
    CHECK(read(ends[1], received, 1) == 0);
}

int main(int, char **arguments) {
    for (size_t index = 0; index < sizeof sent; index++) sent[index] = index % 251;
    int ends[2];
    if (strcmp(arguments[1], "pipe") == 0)
        CHECK(pipe(ends) == 0);
    else if (strcmp(arguments[1], "socketpair") == 0)
        CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
    else
        connect_loopback(arguments[1], ends);
    check_stream(ends);
}
