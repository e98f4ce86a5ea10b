// A preloaded library that blocks each write to the results of a match while $HANG_MARKER_PATH exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(int descriptor) {
    const char *marker_path = getenv("HANG_MARKER_PATH");
    if (!marker_path || access(marker_path, F_OK) != 0) return;
    char link_path[64], path[4096] = "";
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) < 0 || !strstr(path, "/state/matches/")) return;
    while (access(marker_path, F_OK) == 0) usleep(20000);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    wait_for_disk(descriptor);
    return syscall(SYS_write, descriptor, bytes, length);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    wait_for_disk(descriptor);
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
