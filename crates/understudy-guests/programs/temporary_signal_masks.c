// A wait with a signal mask delivers a blocked signal atomically, and restores the mask.
#include "check.h"
#include <sys/epoll.h>

static volatile sig_atomic_t signal_count;

static void count_signal(int, siginfo_t *, void *) {
    end_step();
    signal_count++;
}

static void *send_signal(void *thread) {
    end_step();
    CHECK(pthread_kill((pthread_t)thread, SIGUSR1) == 0);
    return NULL;
}

static int wait_with_mask(int kind, const sigset_t *mask) {
    struct epoll_event event;
    switch (kind) {
    case 0: return ppoll(NULL, 0, NULL, mask);
    case 1: return pselect(0, NULL, NULL, NULL, NULL, mask);
    case 2: return epoll_pwait(epoll_create(1), &event, 1, -1, mask);
    default: return sigsuspend(mask);
    }
}

int main(void) {
    install_handler(SIGUSR1, count_signal, SA_RESTART);
    block_signal(SIGUSR1);
    sigset_t empty_mask, mask;
    sigemptyset(&empty_mask);
    for (int kind = 0; kind < 4; kind++) {
        raise(SIGUSR1);
        CHECK_ERRNO(wait_with_mask(kind, &empty_mask), EINTR);
        pthread_t sender = start_thread(send_signal, (void *)pthread_self());
        CHECK_ERRNO(wait_with_mask(kind, &empty_mask), EINTR);
        join_thread(sender);
        CHECK(sigprocmask(SIG_BLOCK, NULL, &mask) == 0 && sigismember(&mask, SIGUSR1));
        PRINT_PORTABLE(signal_count);
    }
}
