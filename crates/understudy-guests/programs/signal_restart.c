// SA_RESTART decides whether an interrupted read continues, and SA_RESETHAND applies once.
#include "check.h"

static int pipe_ends[2];
static volatile sig_atomic_t remaining_count;

static void write_after_three_signals(int, siginfo_t *, void *) {
    if (--remaining_count == 0) CHECK(write(pipe_ends[1], "x", 1) == 1);
}

int main(void) {
    char byte;
    CHECK(pipe(pipe_ends) == 0);
    install_handler(SIGALRM, write_after_three_signals, 0);
    ualarm(3000, 3000);
    CHECK_ERRNO(read(pipe_ends[0], &byte, 1), EINTR);
    install_handler(SIGALRM, write_after_three_signals, SA_RESTART);
    remaining_count = 3;
    PRINT_PORTABLE(read(pipe_ends[0], &byte, 1));
    ualarm(0, 0);

    install_handler(SIGPIPE, write_after_three_signals, SA_RESETHAND);
    close(pipe_ends[0]);
    CHECK_ERRNO(write(pipe_ends[1], "x", 1), EPIPE);
    CHECK(signal(SIGPIPE, SIG_IGN) == SIG_DFL);
}
