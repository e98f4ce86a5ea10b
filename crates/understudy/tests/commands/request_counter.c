// Answers each datagram on UDP port 7000 with the number of datagrams so far.
#include <netinet/in.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) abort();
    for (uint32_t count = 1;; count++) {
        char request;
        socklen_t length = sizeof address;
        if (recvfrom(descriptor, &request, 1, 0, (struct sockaddr *)&address, &length) < 0) abort();
        sendto(descriptor, &count, sizeof count, 0, (struct sockaddr *)&address, length);
    }
}
