// flock and record locks conflict between open files, and a waiter gets the lock on release.
#include "check.h"
#include <sys/file.h>

static int holder, waiter;

static void *wait_for_locks(void *) {
    CHECK(flock(waiter, LOCK_EX) == 0 && fcntl(waiter, F_OFD_SETLKW, &(struct flock){.l_type = F_WRLCK}) == 0);
    return NULL;
}

int main(void) {
    holder = open("lock", O_RDWR | O_CREAT, 0600);
    waiter = open("lock", O_RDWR);
    CHECK(flock(holder, LOCK_SH) == 0);
    CHECK(fcntl(holder, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 10, .l_len = 5}) == 0);
    end_step();
    CHECK_ERRNO(flock(waiter, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    struct flock conflict = {.l_type = F_RDLCK};
    CHECK(fcntl(waiter, F_OFD_GETLK, &conflict) == 0 && conflict.l_pid == getpid());
    dprintf(1, "%d %ld %ld\n", conflict.l_type, conflict.l_start, conflict.l_len);
    pthread_t thread = start_thread(wait_for_locks, NULL);
    end_step();
    close(holder);
    join_thread(thread);
}
