// A TCP socket is readable, and a blocking read returns, only with SO_RCVLOWAT bytes or at its end.
#include "check.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

static int sender;

static void *send_rest(void *) {
    end_step();
    CHECK(write(sender, "efghij", 6) == 6);
    return NULL;
}

// Each message of recvmmsg waits for the threshold of 6 bytes.
static void check_batch(int receiver) {
    char input[2][7];
    struct mmsghdr messages[2] = {{.msg_hdr = {.msg_iov = &(struct iovec){input[0], 7}, .msg_iovlen = 1}},
                                  {.msg_hdr = {.msg_iov = &(struct iovec){input[1], 3}, .msg_iovlen = 1}}};
    CHECK(write(sender, "abcd", 4) == 4);
    pthread_t thread = start_thread(send_rest, NULL);
    CHECK(recvmmsg(receiver, messages, 2, 0, NULL) == 2 && pthread_join(thread, NULL) == 0);
    CHECK(messages[0].msg_len == 7 && messages[1].msg_len == 3 && memcmp(input, "abcdefghij", 10) == 0);
}

static void check_large_threshold(struct pollfd *receiver) {
    static char buffer[100000];
    CHECK(setsockopt(receiver->fd, SOL_SOCKET, SO_RCVLOWAT, &(int){sizeof buffer}, sizeof(int)) == 0);
    CHECK(setsockopt(sender, SOL_SOCKET, SO_SNDBUF, &(int){32768}, sizeof(int)) == 0);
    CHECK(write(sender, buffer, 40000) == 40000 && poll(receiver, 1, 2) == 0);
    CHECK(write(sender, buffer, 60000) == 60000 && poll(receiver, 1, 5000) == 1);
    CHECK(read(receiver->fd, buffer, sizeof buffer) == sizeof buffer);
}

// A peek at a Unix stream does not wait for more bytes.
static void check_unix_peek(void) {
    int sockets[2];
    char input[16];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0 && write(sockets[0], "abcd", 4) == 4);
    CHECK(setsockopt(sockets[1], SOL_SOCKET, SO_RCVLOWAT, &(int){6}, sizeof(int)) == 0);
    CHECK(recv(sockets[1], input, sizeof input, MSG_PEEK) == 4);
    CHECK(recv(sockets[1], input, sizeof input, MSG_PEEK | MSG_WAITALL) == 4);
}

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
    CHECK(getsockname(listener, (void *)&address, &(socklen_t){sizeof address}) == 0);
    sender = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(setsockopt(sender, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)) == 0);
    CHECK(connect(sender, (void *)&address, sizeof address) == 0);
    struct pollfd receiver = {.fd = accept(listener, NULL, NULL), .events = POLLIN};
    CHECK(setsockopt(receiver.fd, SOL_SOCKET, SO_RCVLOWAT, &(int){6}, sizeof(int)) == 0);

    char input[16];
    CHECK(write(sender, "abcd", 4) == 4 && poll(&receiver, 1, 2) == 0);
    pthread_t thread = start_thread(send_rest, NULL);
    CHECK(read(receiver.fd, input, sizeof input) == 10 && memcmp(input, "abcdefghij", 10) == 0);
    CHECK(pthread_join(thread, NULL) == 0);

    check_batch(receiver.fd);
    check_unix_peek();

    // Lowering the threshold to the queued byte count makes the socket ready.
    int epoll = epoll_create1(0);
    struct epoll_event event = {.events = EPOLLIN};
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, receiver.fd, &event) == 0);
    CHECK(write(sender, "move", 4) == 4 && epoll_wait(epoll, &event, 1, 2) == 0);
    CHECK(setsockopt(receiver.fd, SOL_SOCKET, SO_RCVLOWAT, &(int){4}, sizeof(int)) == 0);
    CHECK(epoll_wait(epoll, &event, 1, 5000) == 1 && read(receiver.fd, input, sizeof input) == 4);
    check_large_threshold(&receiver);
    CHECK(setsockopt(receiver.fd, SOL_SOCKET, SO_RCVLOWAT, &(int){6}, sizeof(int)) == 0);

    CHECK(write(sender, "k", 1) == 1 && close(sender) == 0 && poll(&receiver, 1, -1) == 1);
    CHECK(read(receiver.fd, input, sizeof input) == 1);
}
