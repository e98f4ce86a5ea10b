// Accepts a request, an upload and a control connection, and touches the first two only on a command of the third.
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(4000)};
    if (bind(listener, (void *)&address, sizeof address) != 0 || listen(listener, 3) != 0) return 1;
    int request = accept(listener, NULL, NULL), upload = accept(listener, NULL, NULL), control = accept(listener, NULL, NULL);
    for (char command; read(control, &command, 1) == 1;) {
        if (command == 'w') {
            while (send(upload, "update", 6, MSG_NOSIGNAL) == 6) usleep(10000);
            dprintf(control, "%s\n", errno == EPIPE ? "EPIPE" : "another error");
        } else if (command == 'r') {
            static unsigned char bytes[1 << 16];
            long count, total_count = 0, sum = 0;
            while ((count = read(upload, bytes, sizeof bytes)) > 0)
                for (long index = 0; index < count; index++) sum += bytes[index] * (++total_count % 251);
            dprintf(control, "%ld %ld %ld\n", total_count, sum, count);
        } else if (command == 'a') {
            dprintf(request, "answer");
            close(request);
        } else {
            dprintf(control, "ready\n");
        }
    }
}
