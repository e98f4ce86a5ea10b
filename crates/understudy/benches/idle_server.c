// Binds UDP port 7000 and discards whatever arrives.
#include <netinet/in.h>
#include <sys/socket.h>

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) return 1;
    for (char byte; recv(descriptor, &byte, 1, 0) >= 0;) {}
    return 1;
}
