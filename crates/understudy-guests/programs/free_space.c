// The free space of the file system falls by the size of a written file. It runs only under the runtime.
#include "check.h"

#include <sys/statfs.h>

static long count_free_bytes(void) {
    struct statfs status;
    CHECK(statfs("/tmp", &status) == 0 && status.f_bavail == status.f_bfree);
    return status.f_bfree * status.f_bsize;
}

int main(void) {
    static char bytes[1 << 20];
    memset(bytes, 1, sizeof bytes);
    long initial_bytes = count_free_bytes();
    int file = open("/tmp/file", O_CREAT | O_WRONLY, 0600);
    CHECK(write(file, bytes, sizeof bytes) == sizeof bytes);
    CHECK(initial_bytes - count_free_bytes() == sizeof bytes);
    CHECK(ftruncate(file, 0) == 0 && count_free_bytes() == initial_bytes);
}
