// Prints the CPU time of a round trip between two processes, in which each sleeps and wakes once.
// The letters of the argument: x for two cores instead of one, t for a wait with a timeout.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUND_TRIP_COUNT = 20000 };

static void require_success(int is_successful, const char *operation) {
    if (!is_successful) {
        perror(operation);
        exit(1);
    }
}

static void pin_process(int core) {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(core, &cores);
    require_success(sched_setaffinity(0, sizeof cores, &cores) == 0, "sched_setaffinity");
}

static double measure_microseconds(int subject) {
    struct rusage usage;
    getrusage(subject, &usage);
    double seconds = usage.ru_utime.tv_sec + usage.ru_stime.tv_sec;
    return (seconds * 1e6 + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / ROUND_TRIP_COUNT;
}

int main(int argument_count, char **arguments) {
    const char *options = argument_count > 1 ? arguments[1] : "";
    int requests[2], replies[2], core = sched_getcpu();
    char byte = 0;
    require_success(pipe(requests) == 0 && pipe(replies) == 0, "pipe");
    pin_process(core);
    if (fork() == 0) {
        if (strchr(options, 'x')) pin_process((core + 1) % sysconf(_SC_NPROCESSORS_ONLN));
        for (int index = 0; index < ROUND_TRIP_COUNT; index++) {
            require_success(read(requests[0], &byte, 1) == 1, "read");
            require_success(write(replies[1], &byte, 1) == 1, "write");
        }
        return 0;
    }
    close(replies[1]);
    int epoll = epoll_create1(0);
    struct epoll_event event = {.events = EPOLLIN};
    require_success(epoll_ctl(epoll, EPOLL_CTL_ADD, replies[0], &event) == 0, "epoll_ctl");
    prctl(PR_SET_TIMERSLACK, 1);
    const struct timespec *timeout = strchr(options, 't') ? &(struct timespec){0, 500000} : NULL;
    for (int index = 0; index < ROUND_TRIP_COUNT; index++) {
        require_success(write(requests[1], &byte, 1) == 1, "write");
        long event_count = 0;
        while (event_count == 0)
            event_count = syscall(SYS_epoll_pwait2, epoll, &event, 1, timeout, NULL, 8);
        require_success(event_count == 1 && read(replies[0], &byte, 1) == 1, "wait for the reply");
    }
    wait(NULL);
    printf("parent %.1f us, child %.1f us\n", measure_microseconds(RUSAGE_SELF),
           measure_microseconds(RUSAGE_CHILDREN));
}
