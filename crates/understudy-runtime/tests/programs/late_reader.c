// Accepts argv[1] connections, and only then reads and checks 240,000 bytes of each.
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static unsigned char buffer[240000];
    int connection_count = atoi(argv[argc - 1]), listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7777)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1) || write(1, ".", 1) != 1) return 1;
    for (int index = 0; index < connection_count; index++)
        if (accept(listener, NULL, NULL) != listener + 1 + index) return 2;
    for (int index = 0; index < connection_count; index++) {
        if (recv(listener + 1 + index, buffer, sizeof buffer, MSG_WAITALL) != sizeof buffer) return 3;
        for (size_t offset = 0; offset < sizeof buffer; offset++)
            if (buffer[offset] != index % 256) return 4;
    }
}
