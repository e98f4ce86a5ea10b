// The program ends by the signal that the argument selects, after its output.
#include "check.h"

static pthread_t main_thread;

static void *end_process(void *cause) {
    end_step();
    dprintf(1, "ending by %s\n", (char *)cause);
    if (strcmp(cause, "abort") == 0) abort();
    if (strcmp(cause, "fault") == 0) {
        block_signal(SIGSEGV);
        *(volatile char *)map_pages(1, PROT_NONE) = 1;
    }
    if (strncmp(cause, "sigkill", 7) == 0) {
        if (strcmp(cause, "sigkill_thread") == 0) pthread_kill(main_thread, SIGKILL);
        if (strcmp(cause, "sigkill_process") == 0) kill(getpid(), SIGKILL);
        _exit(1);
    }
    kill(getpid(), SIGTERM);
    if (strcmp(cause, "sigterm") == 0) _exit(1);
    return NULL;
}

int main(int, char **arguments) {
    main_thread = pthread_self();
    start_thread(end_process, arguments[1]);
    for (;;) pause();
}
