// Prints a number in each tick that differs between the replicas.
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) != 0) {
        return 1;
    }
    setvbuf(stdout, NULL, _IOLBF, 0);
    // The spares are created during this time.
    sleep(3);
    for (;;) {
        uint64_t value;
        __asm__ volatile("rdrand %0" : "=r"(value) : : "cc");
        printf("%ju\n", (uintmax_t)value);
        usleep(30000);
    }
}
