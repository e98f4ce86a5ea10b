// A server that listens on UDP port 7000, and then prints 256 KiB every 5 ms.
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) != 0) return 1;
    for (;;) {
        printf("%*s", 1 << 18, "");
        usleep(5000);
    }
}
