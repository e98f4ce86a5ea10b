// A thread writes and reads 24 MiB in single calls, while the main thread wakes every 0.1 ms. The calls stay whole
// beside signals, appends and the close of their descriptor. With an argument, the main thread must also see parts.
#include "check.h"

#include <stdatomic.h>
#include <sys/uio.h>

enum { TRANSFER_BYTES = (24 << 20) + 5, HALF_BYTES = TRANSFER_BYTES / 2 };

static char *source, *target;
static int file, closed_file;
static _Atomic int phase;

static void ignore_signal(int, siginfo_t *, void *) {}

static void *run_transfers(void *) {
    usleep(1000);
    phase = 1;
    struct iovec vectors[] = {{source, HALF_BYTES}, {source + HALF_BYTES, TRANSFER_BYTES - HALF_BYTES}};
    CHECK(writev(file, vectors, 2) == TRANSFER_BYTES);
    phase = 2;
    CHECK(pread(closed_file, target, 2 * TRANSFER_BYTES, 0) >= TRANSFER_BYTES);
    phase = 3;
    return NULL;
}

int main(int argument_count, char **) {
    install_handler(SIGUSR1, ignore_signal, 0);
    source = malloc(TRANSFER_BYTES), target = calloc(2, TRANSFER_BYTES);
    for (long index = 0; index < TRANSFER_BYTES; index++) source[index] = 1 + index % 251;
    file = open("transfers", O_RDWR | O_CREAT | O_TRUNC | O_APPEND, 0600);
    closed_file = open("transfers", O_RDONLY);
    int other_file = open("transfers", O_WRONLY | O_APPEND), partial_counts[2] = {0};
    CHECK(unlink("transfers") == 0);
    pthread_t thread = start_thread(run_transfers, NULL);
    for (; phase < 3; usleep(100)) {
        pthread_kill(thread, SIGUSR1);
        struct stat status;
        CHECK(fstat(file, &status) == 0);
        if (status.st_size > 0 && status.st_size < TRANSFER_BYTES && ++partial_counts[0] == 5) CHECK(write(other_file, "end", 3) == 3);
        volatile char *bytes = target;
        if (bytes[0] && !bytes[TRANSFER_BYTES - 1] && ++partial_counts[1] == 5) CHECK(close(closed_file) == 0);
    }
    join_thread(thread);
    CHECK(memcmp(source, target, TRANSFER_BYTES) == 0);
    CHECK(partial_counts[0] < 5 || (pread(file, target, 4, TRANSFER_BYTES) == 3 && memcmp(target, "end", 3) == 0));
    CHECK(argument_count == 1 || (partial_counts[0] == 5 && partial_counts[1] >= 20));
}
