// A main thread in `sigwait` gets SIGTERM, although the thread that sends it does not block it.
#include "check.h"

static void *send_termination(void *) {
    sleep(1);
    kill(getpid(), SIGTERM);
    for (;;) pause();
    return NULL;
}

int main(void) {
    start_thread(send_termination, NULL);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
    return sigwaitinfo(&signals, NULL) != SIGTERM;
}
