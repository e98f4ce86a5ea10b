// The program ends by the signal that the argument selects, after its output.
#include "check.h"

static void *end_process(void *cause) {
    end_step();
    dprintf(1, "ending by %s\n", (char *)cause);
    if (strcmp(cause, "abort") == 0) abort();
    if (strcmp(cause, "fault") == 0) {
        block_signal(SIGSEGV);
        *(volatile char *)map_pages(1, PROT_NONE) = 1;
    }
    kill(getpid(), SIGTERM);
    return NULL;
}

int main(int, char **arguments) {
    start_thread(end_process, arguments[1]);
    for (;;) pause();
}
