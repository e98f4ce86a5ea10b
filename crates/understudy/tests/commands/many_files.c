// A server that writes the empty files 0 to 9999, whose export takes a while, and listens on UDP port 7000.
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (int index = 0; index < 10000; index++) {
        char name[16];
        snprintf(name, sizeof name, "%d", index);
        if (close(creat(name, 0600)) != 0) return 1;
    }
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) != 0) return 1;
    for (;;) usleep(5000);
}
