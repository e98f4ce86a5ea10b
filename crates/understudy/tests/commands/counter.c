// A server for the tests of the commands. It prints consecutive numbers, one for each 5 ms tick.
//
// Usage: counter MODE
//   handling   on SIGTERM, writes result.txt and exits with code 7
//   ignoring   ignores SIGTERM
//   reporting  prints a line for each SIGTERM and SIGUSR1, and continues
//   failing    prints a message and exits with code 3 before it listens
// It first prints $PADDING_BYTES spaces, if that is set. It listens after $LISTEN_DELAY_SECONDS.
// Each tick counts to $WORK_COUNT. It exits after $TICK_COUNT ticks.
// On SIGUSR2 it reads $OPEN_PATH. With $DRIFTS, the numbers differ between its processes.
// With $REMOVES_PERMISSIONS, its saved file and directory are unreadable.
// With $SAVED_BYTES, it also writes a file of that size.
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile sig_atomic_t is_terminating;

static void handle_termination(int signal_number) {
    (void)signal_number;
    is_terminating = 1;
}

static void report_signal(int signal_number) {
    if (write(STDOUT_FILENO, signal_number == SIGTERM ? "SIGTERM\n" : "SIGUSR1\n", 8) != 8) abort();
}

static void read_file(int signal_number) {
    (void)signal_number;
    char byte;
    if (read(open(getenv("OPEN_PATH"), O_RDONLY), &byte, 1) != 1) abort();
}

static void write_file(const char *path, const char *text) {
    FILE *file = fopen(path, "w");
    if (!file || fputs(text, file) < 0 || fclose(file) != 0) abort();
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2) return 2;
    if (strcmp(arguments[1], "failing") == 0) {
        fputs("the map is missing\n", stderr);
        return 3;
    }
    signal(SIGTERM, strcmp(arguments[1], "ignoring") == 0 ? SIG_IGN : handle_termination);
    if (strcmp(arguments[1], "reporting") == 0) {
        signal(SIGTERM, report_signal);
        signal(SIGUSR1, report_signal);
    }
    if (getenv("OPEN_PATH")) signal(SIGUSR2, read_file);
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (getenv("PADDING_BYTES")) printf("%*s", atoi(getenv("PADDING_BYTES")), "");
    mkdir("saves", 0755);
    write_file("saves/greeting.txt", getenv("GREETING") ? getenv("GREETING") : "none");
    if (getenv("REMOVES_PERMISSIONS") && (chmod("saves/greeting.txt", 0200) || chmod("saves", 0100)))
        abort();
    if (getenv("SAVED_BYTES")) {
        char *text = calloc((size_t)atol(getenv("SAVED_BYTES")) + 1, 1);
        if (!text) abort();
        write_file("large.txt", memset(text, 'x', (size_t)atol(getenv("SAVED_BYTES"))));
        free(text);
    }
    if (getenv("LISTEN_DELAY_SECONDS")) sleep((unsigned)atoi(getenv("LISTEN_DELAY_SECONDS")));

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    struct pollfd descriptor = {.fd = socket(AF_INET, SOCK_DGRAM, 0), .events = POLLIN};
    if (bind(descriptor.fd, (struct sockaddr *)&address, sizeof address) != 0) abort();
    long work_count = getenv("WORK_COUNT") ? atol(getenv("WORK_COUNT")) : 0;
    for (unsigned long tick = 0; !is_terminating; tick++) {
        for (volatile long count = 0; count < work_count; count++) continue;
        unsigned long number = tick;
        if (getenv("DRIFTS")) __asm__ volatile("rdrand %0" : "=r"(number) : : "cc");
        printf("%lu\n", number);
        if (getenv("TICK_COUNT") && tick == strtoul(getenv("TICK_COUNT"), NULL, 10)) break;
        poll(&descriptor, 1, 5);
    }
    write_file("result.txt", "finished");
    puts("end");
    return 7;
}
