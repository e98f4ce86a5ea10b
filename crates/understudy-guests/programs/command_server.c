// A TCP server for the cluster tests. The first line of a connection names what its thread does.
#include "check.h"
#include <netinet/in.h>

static volatile bool is_flag_set;

static void write_bytes(int connection, const char *bytes, ssize_t length) {
    CHECK(write(connection, bytes, length) == length);
}

// Reads to the end of the stream, echoes it if `is_echoed`, and returns its length.
static long read_stream(int connection, bool is_echoed) {
    char bytes[1 << 16];
    long total_length = 0;
    for (ssize_t length; (length = read(connection, bytes, sizeof bytes)) != 0; total_length += length) {
        CHECK(length > 0);
        if (is_echoed) write_bytes(connection, bytes, length);
    }
    return total_length;
}

static void *set_flag(void *) {
    usleep(10000);
    is_flag_set = true;
    return NULL;
}

// Returns how often it looked at the flag. The count keeps the loop from being a repeating spin.
static long count_until_flag(void) {
    volatile long count = 0;
    while (!is_flag_set) count++;
    return count;
}

static void *count_forever(void *count) {
    for (;; getppid())
        for (int index = 0; index < 100000000; index++) ++*(volatile long *)count;
    return NULL;
}

// Answers each byte with the count of a thread that never blocks, and so with the point of its preemption.
static void report_races(int connection) {
    static long count;
    start_thread(count_forever, &count);
    for (char byte = '\n'; byte == '\n' && dprintf(connection, "%ld\n", *(volatile long *)&count) > 0;)
        CHECK(read(connection, &byte, 1) == 1);
}

// After SIGUSR1, nearly fills the largest send buffer with numbered lines.
static void send_backlog(int connection) {
    enum { LINE_BYTES = 16, LINE_COUNT = 61440 };
    static char text[LINE_BYTES * LINE_COUNT + 1];
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    int buffer_bytes = 1 << 20;
    CHECK(setsockopt(connection, SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes) == 0);
    dprintf(connection, "waiting\n");
    CHECK(pthread_mutex_lock(&mutex) == 0);
    if (!text[0]) {
        sigset_t set = block_signal(SIGUSR1);
        CHECK(sigwaitinfo(&set, NULL) == SIGUSR1);
        for (int index = 0; index < LINE_COUNT; index++) sprintf(text + LINE_BYTES * index, "%15d\n", index);
    }
    CHECK(pthread_mutex_unlock(&mutex) == 0);
    write_bytes(connection, text, sizeof text - 1);
    dprintf(1, "sent\n");
}

static void *run_command(void *argument) {
    int connection = (intptr_t)argument;
    char command[32] = {0};
    for (size_t length = 0; length < sizeof command - 1 && !strchr(command, '\n'); length++)
        CHECK(read(connection, command + length, 1) == 1);
    dprintf(1, "command %s", command);

    if (strcmp(command, "echo\n") == 0) {
        long length = read_stream(connection, true);
        dprintf(1, "end of input\n");
        sigset_t set = block_signal(SIGUSR1);
        CHECK(sigwaitinfo(&set, NULL) == SIGUSR1);
        dprintf(connection, "%ld", length);
    } else if (strcmp(command, "discard\n") == 0) {
        CHECK(shutdown(connection, SHUT_WR) == 0);
        dprintf(1, "discarded %ld bytes\n", read_stream(connection, false));
    } else if (strcmp(command, "backlog\n") == 0) {
        send_backlog(connection);
    } else if (strcmp(command, "spin\n") == 0) {
        pthread_t thread = start_thread(set_flag, NULL);
        while (!is_flag_set) {}
        join_thread(thread);
        is_flag_set = false;
        dprintf(connection, "done\n");
    } else if (strcmp(command, "background\n") == 0) {
        report_races(connection);
    } else if (strcmp(command, "count\n") == 0 || strcmp(command, "native count\n") == 0) {
        // After that many short ticks, a thread gets no time slices. Each sends a leading zero of the count.
        for (int index = 0; command[0] == 'n' && index < 210; index++) {
            usleep(50000);
            dprintf(connection, "0");
        }
        pthread_t thread = start_thread(set_flag, NULL);
        dprintf(connection, "%ld\n", count_until_flag());
        join_thread(thread);
        is_flag_set = false;
    } else if (strcmp(command, "hang\n") == 0) {
        count_until_flag();
    } else if (strcmp(command, "crash\n") == 0) {
        dprintf(connection, "crashing at %ld\n", read_clock(CLOCK_REALTIME));
        dprintf(1, "crashing at %ld\n", read_clock(CLOCK_REALTIME));
        *(volatile char *)map_pages(1, PROT_NONE) = 1;
    } else if (strcmp(command, "exit\n") == 0) {
        for (int index = 0; index < 50000; index++) dprintf(connection, "%d\n", index);
        exit(3);
    }
    close(connection);
    return NULL;
}

int main(int, char **arguments) {
    block_signal(SIGUSR1);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {0}};
    CHECK(bind(listener, (struct sockaddr *)&address, sizeof address) == 0 && listen(listener, 16) == 0);
    for (intptr_t connection; (connection = accept(listener, NULL, NULL)) >= 0;)
        pthread_detach(start_thread(run_command, (void *)connection));
    return 1;
}
