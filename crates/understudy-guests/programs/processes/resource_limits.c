// The limits of file sizes and of CPU time, which children inherit.
#include "children.h"

static volatile sig_atomic_t signal_count;

static void count_signal(int, siginfo_t *, void *) { signal_count++; }

static void check_file_size_limit(void) {
    int descriptor = memfd_create("limited", 0);
    CHECK(ftruncate(descriptor, 20) == 0);
    CHECK(setrlimit(RLIMIT_FSIZE, &(struct rlimit){10, 10}) == 0);
    pid_t child = fork_child();
    if (child == 0) _exit(pwrite(descriptor, "a", 1, 10));
    CHECK_KILLED(child, SIGXFSZ);
    install_handler(SIGXFSZ, count_signal, 0);
    CHECK(write(descriptor, "0123456789ab", 12) == 10 && signal_count == 0);
    CHECK(write(descriptor, "a", 1) == -1 && errno == EFBIG && signal_count == 1);
    CHECK(ftruncate(descriptor, 15) == 0);
    CHECK(ftruncate(descriptor, 16) == -1 && errno == EFBIG && signal_count == 2);
    CHECK(fallocate(descriptor, 0, 0, 16) == -1 && errno == EFBIG && signal_count == 3);
}

static void check_cpu_limit(void) {
    Pipe pipe = create_pipe();
    install_handler(SIGXCPU, count_signal, 0);
    CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 2}) == 0);
    pid_t child = fork_child();
    while (child == 0 && signal_count == 0) sched_yield();
    if (child == 0) send_value(pipe, read_clock(CLOCK_PROCESS_CPUTIME_ID));
    while (child == 0) sched_yield();
    CHECK(receive_value(pipe) >= 500 * MILLISECOND);
    CHECK_KILLED(child, SIGKILL);
}

int main(void) {
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
    for (int index = 0; index < 2; index++) {
        pid_t child = fork_child();
        if (child == 0) index ? check_cpu_limit() : check_file_size_limit();
        if (child == 0) _exit(0);
        CHECK_EXIT(child, 0);
    }
}
