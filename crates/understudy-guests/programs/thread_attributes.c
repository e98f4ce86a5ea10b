// A nice value belongs to one thread, the personality can be read back, and the signal of a CPU timer
// goes to the thread that was running.
#include "check.h"

#include <sys/personality.h>
#include <sys/resource.h>

static volatile pid_t profiled_thread;

static void record_thread(int) { profiled_thread = gettid(); }

static void *run_worker(void *) {
    CHECK(setpriority(PRIO_PROCESS, 0, 19) == 0 && getpriority(PRIO_PROCESS, gettid()) == 19);
    CHECK(setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = 20000}, NULL) == 0);
    while (profiled_thread == 0) read_clock(CLOCK_MONOTONIC);
    CHECK(profiled_thread == gettid());
    return NULL;
}

int main(void) {
    int nice_value = getpriority(PRIO_PROCESS, 0);
    signal(SIGPROF, record_thread);
    CHECK(pthread_join(start_thread(run_worker, NULL), NULL) == 0);
    CHECK(getpriority(PRIO_PROCESS, 0) == nice_value);
    CHECK_ERRNO(syscall(SYS_getpriority, 7, 0), EINVAL);
    CHECK(personality(ADDR_NO_RANDOMIZE) != -1 && personality(0xffffffff) == ADDR_NO_RANDOMIZE);
}
