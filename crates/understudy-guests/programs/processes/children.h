// What the programs with child processes share.
#pragma once
#include "../check.h"
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

static inline pid_t fork_child(void) {
    pid_t child = fork();
    CHECK(child >= 0);
    return child;
}

static inline int wait_for_status(pid_t child, int options) {
    int status;
    CHECK(TEMP_FAILURE_RETRY(waitpid(child, &status, options)) == child);
    return status;
}

#define CHECK_EXIT(child, code) CHECK(wait_for_status(child, 0) == W_EXITCODE(code, 0))
#define CHECK_KILLED(child, signal) CHECK((wait_for_status(child, 0) & 0x7f) == (signal))

typedef struct {
    int reader, writer;
} Pipe;

static inline Pipe create_pipe(void) {
    int descriptors[2];
    CHECK(pipe(descriptors) == 0);
    return (Pipe){descriptors[0], descriptors[1]};
}

static inline void send_value(Pipe pipe, long value) { CHECK(write(pipe.writer, &value, sizeof value) == sizeof value); }

static inline long receive_value(Pipe pipe) {
    long value;
    CHECK(TEMP_FAILURE_RETRY(read(pipe.reader, &value, sizeof value)) == sizeof value);
    return value;
}

static inline _Noreturn void pause_forever(void) {
    for (;;) pause();
}
