// A UDP server of 30 Hz whose tick takes many time slices. Any datagram makes its sender the player.
//
//   heavy_tick late|timer|spinning|once|scheduler PORT
//
// late: a second thread is idle, and the tick never sleeps. timer: that thread wakes every millisecond.
// spinning: the tick then awaits the next wake-up of that thread in a loop that counts its rounds.
// once: only tick 100 does that.
// scheduler: like late, but it handles SIGURG, as Go does.
#include "check.h"

#include <netinet/in.h>

static volatile long wake_count;

static void *count_wakes(void *is_idle) {
    for (;; wake_count++) is_idle ? pause() : usleep(1000);
    return NULL;
}

static void ignore_signal(int, siginfo_t *, void *) {}

int main(int, char **arguments) {
    bool is_scheduler = strcmp(arguments[1], "scheduler") == 0;
    if (is_scheduler) install_handler(SIGURG, ignore_signal, 0);
    bool is_late = is_scheduler || strcmp(arguments[1], "late") == 0, is_spinning = strcmp(arguments[1], "spinning") == 0;
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}, {0}};
    CHECK(bind(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
    start_thread(count_wakes, (void *)(long)is_late);
    recvfrom(descriptor, &(char){0}, 1, 0, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    for (long tick = 0;; tick++) {
        if (strcmp(arguments[1], "once") == 0) is_spinning = tick == 100;
        for (long index = 0; index < 4000000; index++) __asm__ volatile("");
        for (volatile long count = wake_count, round_count = 0; is_spinning && count == wake_count;) round_count++;
        sendto(descriptor, "0 0", 3, 0, (struct sockaddr *)&address, sizeof address);
        if (is_late) read_clock(CLOCK_MONOTONIC);
        else usleep(30000);
    }
}
