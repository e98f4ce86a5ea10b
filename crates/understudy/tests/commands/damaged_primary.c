// Prints the address of a flag that the program never sets, and then its state in each tick.
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

static volatile char is_damaged;

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) != 0) {
        return 1;
    }
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%ju\n", (uintmax_t)(uintptr_t)&is_damaged);
    for (;;) {
        puts(is_damaged ? "damaged" : "intact");
        usleep(30000);
    }
}
