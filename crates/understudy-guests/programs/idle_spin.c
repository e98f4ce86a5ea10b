// A UDP server whose worker polls 256 empty queues without a syscall. Any datagram makes its sender the player.
//
//   idle_spin waiting|late|counting PORT
//
// waiting: the main thread waits for datagrams. counting: the worker also counts its rounds, and so computes for ever.
// late: like counting, but the main thread sends updates and never blocks.
#include "check.h"

#include <netinet/in.h>

static volatile struct { long head, tail; } queues[256];
static volatile long round_count;

static void *poll_queues(void *is_counting) {
    for (;;) {
        for (size_t index = 0; index < COUNT_ELEMENTS(queues); index++)
            if (queues[index].head != queues[index].tail) queues[index].tail++;
        if (is_counting) round_count++;
    }
    return NULL;
}

int main(int, char **arguments) {
    bool is_late = strcmp(arguments[1], "late") == 0;
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}, {0}};
    CHECK(bind(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
    start_thread(poll_queues, (void *)(long)(is_late || strcmp(arguments[1], "counting") == 0));
    for (;;) {
        char byte;
        recvfrom(descriptor, &byte, 1, 0, (struct sockaddr *)&address, &(socklen_t){sizeof address});
        while (is_late) {
            for (volatile int index = 0; index < 2000000; index++) {}
            sendto(descriptor, "0 0", 3, 0, (struct sockaddr *)&address, sizeof address);
        }
    }
}
