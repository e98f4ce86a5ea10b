// Written files keep their content, offsets, holes and names, also while unlinked.
#include "check.h"
#include <dirent.h>

int main(void) {
    umask(027);
    CHECK(mkdir("saves", 0777) == 0 && chdir("saves") == 0);
    int file = open("state.tmp", O_RDWR | O_CREAT | O_EXCL, 0666), duplicate = dup(file);
    CHECK(write(file, "hello ", 6) == 6);
    end_step();
    CHECK(write(duplicate, "world", 5) == 5 && pwrite(file, "end", 3, 1 << 20) == 3);
    CHECK(fchown(file, getuid(), getgid()) == 0 && fsync(file) == 0 && fdatasync(file) == 0);
    CHECK(rename("state.tmp", "state") == 0 && symlink("state", "latest") == 0 && link("state", "copy") == 0);
    end_step();
    dprintf(1, "%s\n", read_text("latest"));
    struct statx status;
    CHECK(statx(AT_FDCWD, "latest", 0, STATX_BASIC_STATS, &status) == 0);
    dprintf(1, "%o %u %llu\n", status.stx_mode, status.stx_nlink, status.stx_size);
    PRINT_HOST_SPECIFIC(hash_bytes(&status, sizeof status));

    struct dirent **entries;
    for (int count = scandir(".", &entries, NULL, alphasort); count-- > 0;)
        dprintf(1, "%s %d\n", entries[count]->d_name, entries[count]->d_type);
    CHECK(unlink("state") == 0 && unlink("copy") == 0);
    CHECK_ERRNO(access("latest", R_OK), ENOENT);
    end_step();
    char tail[8];
    CHECK(pread(file, tail, sizeof tail, (1 << 20) - 1) == 4 && memcmp(tail, "\0end", 4) == 0);
    PRINT_PORTABLE(lseek(file, 0, SEEK_CUR));
}
