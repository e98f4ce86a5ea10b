// sendmmsg and recvmmsg keep the boundaries, order and sender of loopback datagrams.
#include "check.h"
#include <netdb.h>

int main(int, char **arguments) {
    struct addrinfo *address;
    CHECK(getaddrinfo(arguments[1], "0", &(struct addrinfo){.ai_socktype = SOCK_DGRAM}, &address) == 0);
    int receiver = socket(address->ai_family, SOCK_DGRAM, 0), sender = socket(address->ai_family, SOCK_DGRAM, 0);
    CHECK(bind(receiver, address->ai_addr, address->ai_addrlen) == 0);
    CHECK(getsockname(receiver, address->ai_addr, &address->ai_addrlen) == 0);
    CHECK(connect(sender, address->ai_addr, address->ai_addrlen) == 0);

    char payloads[3][16] = {"first", "", "is truncated"};
    struct iovec vectors[3];
    struct mmsghdr messages[3];
    for (int index = 0; index < 3; index++) {
        vectors[index] = (struct iovec){payloads[index], strlen(payloads[index])};
        messages[index] = (struct mmsghdr){.msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1}};
    }
    PRINT_PORTABLE(sendmmsg(sender, messages, 3, 0));
    end_step();

    struct sockaddr_storage sources[3];
    memset(payloads, 0, sizeof payloads);
    for (int index = 0; index < 3; index++) {
        vectors[index].iov_len = 8;
        messages[index].msg_hdr.msg_name = &sources[index];
        messages[index].msg_hdr.msg_namelen = sizeof sources[index];
    }
    PRINT_PORTABLE(recvmmsg(receiver, messages, 3, 0, NULL));
    CHECK(getsockname(sender, address->ai_addr, &address->ai_addrlen) == 0);
    for (int index = 0; index < 3; index++) {
        CHECK(memcmp(&sources[index], address->ai_addr, address->ai_addrlen) == 0);
        dprintf(1, "%u %d %s\n", messages[index].msg_len, messages[index].msg_hdr.msg_flags, payloads[index]);
    }
    CHECK_ERRNO(recv(receiver, payloads, 1, MSG_DONTWAIT), EAGAIN);
}
