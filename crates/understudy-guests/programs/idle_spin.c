// A UDP server whose worker polls 256 empty queues without a syscall. Any datagram makes its sender the player.
//
//   idle_spin waiting|counting|late|stuck PORT
//
// waiting: the main thread waits for datagrams. counting: the worker also counts its rounds, and so computes for ever.
// late: like counting, but the main thread sends updates and never blocks.
// stuck: the worker only sleeps, and the main thread enters that loop after a few ticks.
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

static void *sleep_forever(void *) {
    for (;;) sleep(1);
    return NULL;
}

int main(int, char **arguments) {
    bool is_late = strcmp(arguments[1], "late") == 0, is_stuck = strcmp(arguments[1], "stuck") == 0;
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}, {0}};
    CHECK(bind(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
    start_thread(is_stuck ? sleep_forever : poll_queues, (void *)(long)(is_late || strcmp(arguments[1], "counting") == 0));
    for (;;) {
        char byte;
        recvfrom(descriptor, &byte, 1, 0, (struct sockaddr *)&address, &(socklen_t){sizeof address});
        for (long tick = 0; is_late || is_stuck; tick++) {
            for (volatile int index = 0; index < 2000000; index++) {}
            sendto(descriptor, "0 0", 3, 0, (struct sockaddr *)&address, sizeof address);
            if (is_stuck) usleep(10000);
            if (is_stuck && tick == 5) poll_queues(NULL);
        }
    }
}
