// Prints what it sees of written files and of mappings on machine version 2, including the results
// that differ from Linux.
//
// `files_recording` was written with `check --record` by the last build with that machine version.
// It names `files` by its hash, so that is checked in. `files` was built with:
// gcc -Os -static -nostdlib -fno-stack-protector -fno-asynchronous-unwind-tables -s -Wl,-n,--build-id=none
#include <dirent.h>
#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "calls.h"

enum { PAGE = 4096, MAY_MOVE = 1 };

static void print_file(const char *path) {
    long descriptor = CALL(SYS_open, path, O_RDONLY);
    PRINT_BYTES(SYS_read, descriptor, bytes, sizeof bytes);
    CALL(SYS_close, descriptor);
}

static volatile char *map_file(long descriptor, long length, int protection, int flags) {
    return (char *)PRINT(SYS_mmap, 0, length, protection, flags, descriptor, 0);
}

static void use_mappings(void) {
    long file = CALL(SYS_open, "data", O_CREAT | O_RDWR, 0600);
    volatile char *empty = map_file(file, 8 * PAGE, PROT_READ, MAP_SHARED);
    for (int page = 0; page < 4; page++) PRINT(SYS_pwrite64, file, "abcd" + page, 1, page * PAGE);
    volatile char *copy = map_file(file, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    copy[0] = 'x';
    PRINT(SYS_madvise, copy, PAGE, MADV_DONTNEED);
    copy = (char *)PRINT(SYS_mremap, copy, PAGE, 4 * PAGE, MAY_MOVE);
    volatile char *first = map_file(file, 8 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED);
    volatile char *second = map_file(file, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED);
    first[1] = 1;
    PRINT(SYS_msync, first, PAGE, MS_SYNC);
    const long values[] = {empty[0], empty[1], empty[PAGE], copy[0], copy[PAGE], second[1], first[6 * PAGE]};
    CALL(SYS_write, 1, values, sizeof values);
    second[1] = 0;
    print_file("/proc/self/maps");
    print_file("/proc/self/status");
    PRINT(SYS_munmap, first, 8 * PAGE);
    PRINT(SYS_munmap, second, 2 * PAGE);
    PRINT_BYTES(SYS_pread64, file, bytes, 8, 0);

    PRINT(SYS_pwrite64, file, "far", 3, 100 << 20);
    PRINT(SYS_ftruncate, file, 2 * PAGE + 1);
    PRINT(SYS_fallocate, file, 0, 0, 1 << 20);
    PRINT(SYS_lseek, file, 0, 4);
    print_file("/proc/self/statm");
    print_file("/proc/meminfo");

    volatile char *memory = map_file(-1, 16 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    PRINT(SYS_munmap, memory + 4 * PAGE, 4 * PAGE);
    PRINT(SYS_mprotect, memory, PAGE, PROT_NONE);
    map_file(-1, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
    PRINT(SYS_brk, PRINT(SYS_brk, 0) + 3 * PAGE);
    print_file("/proc/self/smaps");
}

static void use_directories(void) {
    PRINT(SYS_mkdir, "saves", 0700);
    long watcher = CALL(SYS_inotify_init1, IN_NONBLOCK);
    PRINT(SYS_inotify_add_watch, watcher, "saves", IN_ALL_EVENTS);
    long file = PRINT(SYS_open, "saves/b", O_CREAT | O_WRONLY, 0640);
    PRINT(SYS_inotify_add_watch, watcher, "saves/b", IN_ALL_EVENTS);
    PRINT(SYS_write, file, "save", 4);
    PRINT(SYS_nanosleep, ((long[]){0, 20000000}), 0);
    PRINT(SYS_link, "saves/b", "saves/c");
    PRINT(SYS_symlink, "b", "saves/a");
    PRINT(SYS_rename, "saves/b", "saves/d");
    PRINT(SYS_fchmod, file, 0600);
    PRINT(SYS_write, file, "more", 4);
    PRINT(SYS_fstat, file, bytes);
    CALL(SYS_write, 1, bytes, sizeof(struct stat));
    PRINT_BYTES(SYS_readlink, "/proc/self/fd/5", bytes, sizeof bytes);
    long directory = CALL(SYS_open, "saves", O_RDONLY);
    PRINT_BYTES(SYS_getdents64, directory, bytes, 72);
    PRINT(SYS_unlink, "saves/a");
    PRINT(SYS_lseek, directory, 3, 0);
    PRINT_BYTES(SYS_getdents64, directory, bytes, sizeof bytes);
    PRINT_BYTES(SYS_read, watcher, bytes, sizeof bytes);
    PRINT(SYS_mknod, "fifo", S_IFIFO | 0600, 0);
    PRINT(SYS_open, "fifo", O_RDONLY);
}

__attribute__((force_align_arg_pointer)) void _start(void) {
    use_mappings();
    use_directories();
    CALL(SYS_exit_group, 0);
}
