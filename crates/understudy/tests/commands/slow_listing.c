// A preloaded library that delays each directory entry whose name starts with "slow-" by 100 ms.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <string.h>
#include <time.h>

struct dirent64 *readdir64(DIR *directory) {
    struct dirent64 *(*read_entry)(DIR *) = dlsym(RTLD_NEXT, "readdir64");
    struct dirent64 *entry = read_entry(directory);
    if (entry && strncmp(entry->d_name, "slow-", 5) == 0) {
        struct timespec delay = {.tv_nsec = 100000000};
        while (nanosleep(&delay, &delay) != 0) continue;
    }
    return entry;
}
