// wait4, waitid and SIGCHLD report exits, stops and continuations, and orphans go to a subreaper.
#include "children.h"
#include <sys/signalfd.h>

static pid_t start_paused_child(void) {
    pid_t child = fork_child();
    if (child == 0) pause_forever();
    return child;
}

static void report_exit(void) {
    sigset_t set = block_signal(SIGCHLD);
    int descriptor = signalfd(-1, &set, 0);
    pid_t child = fork_child();
    if (child == 0) end_step(), _exit(42);
    struct signalfd_siginfo record;
    CHECK(read(descriptor, &record, sizeof record) == sizeof record && record.ssi_pid == (uint32_t)child);
    CHECK(record.ssi_code == CLD_EXITED && record.ssi_status == 42 && record.ssi_uid == getuid());
    siginfo_t information;
    CHECK(waitid(P_PID, child, &information, WEXITED | WNOWAIT) == 0 && information.si_status == 42);
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/stat", child);
    end_step();
    CHECK(kill(child, SIGTERM) == 0 && strstr(read_text(path), "(waiting) Z "));
    CHECK_EXIT(child, 42);
    CHECK_ERRNO(kill(child, 0), ESRCH);
    CHECK_ERRNO(access(path, F_OK), ENOENT);
    CHECK_ERRNO(waitpid(-1, NULL, WNOHANG), ECHILD);
    if ((child = fork_child()) == 0) __builtin_trap();
    CHECK_KILLED(child, SIGILL);
}

static void stop_and_continue(void) {
    Pipe input = create_pipe(), output = create_pipe();
    pid_t child = fork_child();
    while (child == 0) send_value(output, receive_value(input));
    CHECK(kill(child, SIGSTOP) == 0 && wait_for_status(child, WUNTRACED) == W_STOPCODE(SIGSTOP));
    send_value(input, 8);
    CHECK(poll(&(struct pollfd){output.reader, POLLIN, 0}, 1, 20) == 0 && waitpid(child, NULL, WNOHANG | WUNTRACED) == 0);
    CHECK(kill(child, SIGCONT) == 0 && WIFCONTINUED(wait_for_status(child, WCONTINUED)) && receive_value(output) == 8);
    CHECK(setpgid(child, child) == 0 && kill(child, SIGTSTP) == 0);
    CHECK(wait_for_status(child, WUNTRACED) == W_STOPCODE(SIGTSTP) && kill(child, SIGKILL) == 0);
    CHECK_KILLED(child, SIGKILL);
}

static void ignore_signal(int number, siginfo_t *information, void *context) { (void)number, (void)information, (void)context; }

static void interrupt_wait(void) {
    install_handler(SIGALRM, ignore_signal, 0);
    pid_t child = start_paused_child();
    ualarm(5000, 5000);
    CHECK_ERRNO(waitpid(child, NULL, 0), EINTR);
    ualarm(0, 0);
    CHECK(kill(child, SIGTERM) == 0);
    CHECK_KILLED(child, SIGTERM);
    signal(SIGALRM, SIG_DFL);
    if ((child = fork_child()) == 0) ualarm(5000, 0), pause_forever();
    CHECK_KILLED(child, SIGALRM);
    signal(SIGCHLD, SIG_IGN);
    if (fork_child() == 0) end_step(), _exit(0);
    CHECK_ERRNO(wait(NULL), ECHILD);
    signal(SIGCHLD, SIG_DFL);
}

static void signal_groups(void) {
    pid_t leader = start_paused_child(), member = start_paused_child(), other = start_paused_child();
    CHECK(setpgid(leader, 0) == 0 && setpgid(member, leader) == 0 && getpgid(member) == leader);
    CHECK(getpgid(other) == getpgrp() && getsid(member) == getsid(0) && kill(-leader, SIGTERM) == 0);
    CHECK(waitpid(-leader, NULL, 0) > 0 && waitpid(-leader, NULL, 0) > 0);
    CHECK_ERRNO(waitpid(-leader, NULL, 0), ECHILD);
    CHECK_ERRNO(setpgid(other, leader), EPERM);
    CHECK(kill(other, SIGKILL) == 0);
    CHECK_KILLED(other, SIGKILL);
    if ((leader = fork_child()) == 0) {
        CHECK(setsid() == getpid() && getpgrp() == getpid());
        CHECK_ERRNO(setsid(), EPERM);
        kill(0, SIGHUP);
        _exit(1);
    }
    CHECK_KILLED(leader, SIGHUP);
}

static void adopt_orphans(void) {
    CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
    Pipe ids = create_pipe(), release = create_pipe();
    pid_t reaper = getpid(), child = fork_child();
    if (child == 0) {
        if (fork_child() == 0) {
            CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
            send_value(ids, getpid());
            if (fork_child() == 0) {
                send_value(ids, getpid());
                receive_value(release);
                _exit(getppid() == reaper ? 11 : 1);
            }
            pause_forever();
        }
        pause_forever();
    }
    pid_t grandchild = receive_value(ids), great_grandchild = receive_value(ids);
    CHECK(kill(child, SIGKILL) == 0);
    CHECK_KILLED(child, SIGKILL);
    CHECK_KILLED(grandchild, SIGKILL);
    send_value(release, 0);
    CHECK_EXIT(great_grandchild, 11);
}

static void count_cpu_time(void) {
    int64_t start = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    pid_t child = fork_child();
    if (child == 0) {
        while (read_clock(CLOCK_PROCESS_CPUTIME_ID) < 30 * MILLISECOND) getppid();
        _exit(0);
    }
    struct rusage usage;
    CHECK(wait4(child, NULL, 0, &usage) == child && usage.ru_utime.tv_usec + usage.ru_stime.tv_usec >= 20000);
    CHECK(getrusage(RUSAGE_CHILDREN, &usage) == 0 && usage.ru_utime.tv_usec + usage.ru_stime.tv_usec >= 20000);
    CHECK(read_clock(CLOCK_PROCESS_CPUTIME_ID) - start < 20 * MILLISECOND);
}

int main(void) {
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
    report_exit();
    stop_and_continue();
    interrupt_wait();
    signal_groups();
    adopt_orphans();
    count_cpu_time();
}
