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

    // Lowering the threshold to the queued byte count makes the socket ready.
    int epoll = epoll_create1(0);
    struct epoll_event event = {.events = EPOLLIN};
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, receiver.fd, &event) == 0);
    CHECK(write(sender, "move", 4) == 4 && epoll_wait(epoll, &event, 1, 2) == 0);
    CHECK(setsockopt(receiver.fd, SOL_SOCKET, SO_RCVLOWAT, &(int){4}, sizeof(int)) == 0);
    CHECK(epoll_wait(epoll, &event, 1, 5000) == 1 && read(receiver.fd, input, sizeof input) == 4);
    CHECK(setsockopt(receiver.fd, SOL_SOCKET, SO_RCVLOWAT, &(int){6}, sizeof(int)) == 0);

    CHECK(write(sender, "k", 1) == 1 && close(sender) == 0 && poll(&receiver, 1, -1) == 1);
    CHECK(read(receiver.fd, input, sizeof input) == 1);
}
