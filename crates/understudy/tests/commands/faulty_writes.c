// A preloaded library for writes to the results of a match. They block while $HANG_MARKER_PATH exists,
// and fail with ENOSPC while $FULL_MARKER_PATH exists. Its directory cannot be created while
// $MKDIR_MARKER_PATH exists. While $SYNC_MARKER_PATH exists, the first sync of a file fails and loses
// its data, and later ones succeed, as after a failed writeback in Linux.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool has_fault(int descriptor, const char *variable) {
    const char *marker_path = getenv(variable);
    if (!marker_path || access(marker_path, F_OK) != 0) return false;
    char link_path[64], path[4096] = "";
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "/state/results/");
}

// Returns whether the write may proceed, and otherwise sets errno.
static bool wait_for_disk(int descriptor) {
    int original_errno = errno;
    while (has_fault(descriptor, "HANG_MARKER_PATH")) usleep(20000);
    bool is_full = has_fault(descriptor, "FULL_MARKER_PATH");
    errno = is_full ? ENOSPC : original_errno;
    return !is_full;
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    return wait_for_disk(descriptor) ? syscall(SYS_write, descriptor, bytes, length) : -1;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return wait_for_disk(descriptor) ? syscall(SYS_pwrite64, descriptor, bytes, length, offset) : -1;
}

int fdatasync(int descriptor) {
    struct stat status;
    if (has_fault(descriptor, "SYNC_MARKER_PATH") && fstat(descriptor, &status) == 0 &&
        !(status.st_mode & S_IXUSR)) {
        char path[64];
        snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
        if (chmod(path, status.st_mode | S_IXUSR) || truncate(path, 0) ||
            truncate(path, status.st_size))
            abort();
        errno = EIO;
        return -1;
    }
    return (int)syscall(SYS_fdatasync, descriptor);
}

int mkdir(const char *path, mode_t mode) {
    const char *marker_path = getenv("MKDIR_MARKER_PATH");
    if (marker_path && strstr(path, "/state/results/") && access(marker_path, F_OK) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return mkdirat(AT_FDCWD, path, mode);
}
