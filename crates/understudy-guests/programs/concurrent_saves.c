// A thread writes 24 MiB in one call. Once that has begun, the main thread truncates the file by path and writes 5 bytes.
// Linux orders the truncation after the whole write, so only those 5 bytes remain.
#include "check.h"

enum { STATE_BYTES = 24 << 20 };

static char state[STATE_BYTES];

static void write_file(int flags, const char *bytes, long length) {
    int file = open("save", O_WRONLY | O_CREAT | flags, 0600);
    CHECK(write(file, bytes, length) == length && close(file) == 0);
}

static void *save_state(void *) {
    usleep(1000);
    write_file(O_TRUNC, state, STATE_BYTES);
    return NULL;
}

int main(void) {
    for (int uses_truncate = 0; uses_truncate < 2; uses_truncate++) {
        pthread_t thread = start_thread(save_state, NULL);
        struct stat status;
        while (stat("save", &status) != 0 || status.st_size == 0) usleep(100);
        if (uses_truncate) CHECK(truncate("save", 0) == 0);
        write_file(uses_truncate ? 0 : O_TRUNC, "final", 5);
        join_thread(thread);
        CHECK(stat("save", &status) == 0 && status.st_size == 5);
        CHECK(unlink("save") == 0);
    }
}
