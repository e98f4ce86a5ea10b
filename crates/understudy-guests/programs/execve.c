// execve of a written script ends other threads, closes marked descriptors and resets handlers.
#include "check.h"

static void ignore_signal(int, siginfo_t *, void *) {}

static void *sleep_forever(void *) {
    for (;;) end_step();
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count > 1) {
        end_step();
        dprintf(1, "%s %s\n", arguments[1], getenv("STAGE"));
        CHECK(signal(SIGUSR1, SIG_DFL) == SIG_DFL && signal(SIGUSR2, SIG_DFL) == SIG_IGN);
        CHECK(fcntl(20, F_GETFD) == 0);
        CHECK_ERRNO(fcntl(21, F_GETFD), EBADF);
        return 3;
    }
    int script = open("start.sh", O_WRONLY | O_CREAT, 0700);
    CHECK(dprintf(script, "#!/bin/sh\nexec '%s' \"$1\"\n", arguments[0]) > 0 && close(script) == 0);
    CHECK(dup2(1, 20) == 20 && dup3(1, 21, O_CLOEXEC) == 21);
    install_handler(SIGUSR1, ignore_signal, 0);
    signal(SIGUSR2, SIG_IGN);
    start_thread(sleep_forever, NULL);
    CHECK_ERRNO(execl("missing", "missing", NULL), ENOENT);
    execle("./start.sh", "start.sh", "argument", NULL, (char *[]){"STAGE=second", NULL});
    return 1;
}
