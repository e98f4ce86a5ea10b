/* Echoes UDP datagrams and TCP streams on port 4000. At the end of a stream it appends "end" and
 * closes the connection. Its send buffers are small, so that back-pressure reaches it early. */
#include <netinet/in.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static int bind_socket(int type) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(4000)};
    int descriptor = socket(AF_INET, type, 0);
    if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) exit(1);
    return descriptor;
}

static void *echo_datagrams(void *argument) {
    static char buffer[65536];
    for (int descriptor = bind_socket(SOCK_DGRAM);;) {
        struct sockaddr_in source;
        socklen_t source_length = sizeof source;
        ssize_t length = recvfrom(descriptor, buffer, sizeof buffer, 0, (struct sockaddr *)&source, &source_length);
        if (length >= 0) sendto(descriptor, buffer, length, 0, (struct sockaddr *)&source, source_length);
    }
    return argument;
}

static void *echo_stream(void *argument) {
    int descriptor = (intptr_t)argument, send_buffer_bytes = 4096;
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &send_buffer_bytes, sizeof send_buffer_bytes);
    char buffer[30000];
    ssize_t length;
    while ((length = read(descriptor, buffer, sizeof buffer)) > 0) {
        if (send(descriptor, buffer, length, MSG_NOSIGNAL) != length) break;
    }
    send(descriptor, "end", 3, MSG_NOSIGNAL);
    close(descriptor);
    return NULL;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, echo_datagrams, NULL);
    int listener = bind_socket(SOCK_STREAM);
    listen(listener, 128);
    for (;;) {
        intptr_t descriptor = accept(listener, NULL, NULL);
        if (descriptor >= 0 && pthread_create(&thread, NULL, echo_stream, (void *)descriptor) == 0) {
            pthread_detach(thread);
        }
    }
}
