// What all guest programs share.
//
// A program prints to standard output what must equal a native run, and to standard error what
// depends on the host natively but must be equal in every run under the runtime.
#pragma once
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define PAGE_BYTES 4096
#define MILLISECOND 1000000L
#define COUNT_ELEMENTS(array) (sizeof(array) / sizeof((array)[0]))

#define CHECK(condition)                                                                           \
    do {                                                                                           \
        if (!(condition)) {                                                                        \
            dprintf(2, "%s:%d: %s is false (errno %d)\n", __FILE__, __LINE__, #condition, errno);  \
            _exit(1);                                                                              \
        }                                                                                          \
    } while (0)

#define CHECK_ERRNO(call, expected) CHECK((long)(call) == -1 && errno == (expected))
#define PRINT_PORTABLE(value) dprintf(1, "%s = %ld\n", #value, (long)(value))
#define PRINT_HOST_SPECIFIC(value) dprintf(2, "%s = %#lx\n", #value, (unsigned long)(value))

static inline int64_t read_clock(clockid_t clock) {
    struct timespec time;
    CHECK(clock_gettime(clock, &time) == 0);
    return time.tv_sec * 1000 * MILLISECOND + time.tv_nsec;
}

static inline struct timespec convert_nanoseconds(int64_t nanoseconds) {
    return (struct timespec){nanoseconds / (1000 * MILLISECOND), nanoseconds % (1000 * MILLISECOND)};
}

// Sleeps long enough to end the step, so that a snapshot is taken at this point.
static inline void end_step(void) {
    struct timespec remaining = {0, 2 * MILLISECOND};
    while (nanosleep(&remaining, &remaining) != 0) CHECK(errno == EINTR);
}

static inline pthread_t start_thread(void *(*function)(void *), void *argument) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, function, argument) == 0);
    return thread;
}

static inline void *join_thread(pthread_t thread) {
    void *result;
    CHECK(pthread_join(thread, &result) == 0);
    return result;
}

static inline void install_handler(int number, void (*handler)(int, siginfo_t *, void *), int flags) {
    struct sigaction action;
    memset(&action, 0, sizeof action);
    action.sa_sigaction = handler;
    action.sa_flags = SA_SIGINFO | flags;
    CHECK(sigaction(number, &action, NULL) == 0);
}

// Blocks the signal `number`, and returns the set that contains only it.
static inline sigset_t block_signal(int number) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, number);
    CHECK(pthread_sigmask(SIG_BLOCK, &set, NULL) == 0);
    return set;
}

static inline char *map_pages(size_t page_count, int protection) {
    void *pages = mmap(NULL, page_count * PAGE_BYTES, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(pages != MAP_FAILED);
    return (char *)pages;
}

// Returns the content of `path` as a string that is valid until the next call.
static inline char *read_text(const char *path) {
    static char text[1 << 16];
    int descriptor = open(path, O_RDONLY);
    CHECK(descriptor >= 0);
    size_t length = 0;
    for (ssize_t count; (count = read(descriptor, text + length, sizeof text - 1 - length)) != 0; length += count)
        CHECK(count > 0);
    close(descriptor);
    text[length] = 0;
    return text;
}

static inline uint64_t hash_bytes(const void *bytes, size_t length) {
    uint64_t hash = 0xcbf29ce484222325;
    for (size_t index = 0; index < length; index++)
        hash = (hash ^ ((const unsigned char *)bytes)[index]) * 0x100000001b3;
    return hash;
}
