// vfork, posix_spawn, system and popen start programs, also this one, which then has the same addresses if they are fixed.
#include "children.h"
#include <sched.h>
#include <spawn.h>

static volatile long total;

static int echo_totals(void) {
    for (long value; (value = receive_value((Pipe){.reader = 0})) != 0;) send_value((Pipe){.writer = 1}, total += value);
    return 9;
}

static void spawn_self(void) {
    Pipe input = create_pipe(), output = create_pipe();
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, input.reader, 0);
    posix_spawn_file_actions_adddup2(&actions, output.writer, 1);
    pid_t child;
    CHECK(posix_spawn(&child, "/proc/self/exe", &actions, NULL, (char *[]){"echo", "totals", NULL}, environ) == 0);
    for (long value = 1; value <= 40; value++) {
        send_value(input, value);
        total -= value;
        CHECK(receive_value(output) == -total);
        if (value % 10 == 0) end_step();
    }
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/cmdline", child);
    CHECK(memcmp(read_text(path), "echo\0totals", 12) == 0);
    send_value(input, 0);
    CHECK_EXIT(child, 9);
}

static void count_signal(int number, siginfo_t *information, void *context) {
    (void)number, (void)information, (void)context;
    total++;
}

static int signal_parent(void *unused) {
    (void)unused;
    total = 100;
    CHECK(kill(getppid(), SIGUSR1) == 0);
    end_step();
    CHECK(total == 100);
    return 3;
}

static void suspend_parent(void) {
    install_handler(SIGUSR1, count_signal, 0);
    char *stack = map_pages(16, PROT_READ | PROT_WRITE);
    pid_t child = clone(signal_parent, stack + 16 * PAGE_BYTES, CLONE_VM | CLONE_VFORK, NULL);
    CHECK(child > 0 && total == 101);
    CHECK_ERRNO(waitpid(child, NULL, 0), ECHILD);
    CHECK(wait_for_status(child, __WALL) == W_EXITCODE(3, 0));
    if ((child = vfork()) == 0) {
        execl("/bin/sh", "sh", "-c", "exit 4", NULL);
        _exit(1);
    }
    CHECK_EXIT(child, 4);
}

static void *replace_program(void *unused) {
    execl("/bin/sh", "sh", "-c", "exit 6", NULL);
    return unused;
}

int main(int argument_count, char **arguments) {
    (void)arguments;
    if (argument_count > 1) return echo_totals();
    spawn_self();
    suspend_parent();
    pid_t child;
    CHECK(posix_spawn(&child, "/missing", NULL, NULL, (char *[]){"missing", NULL}, environ) == ENOENT);
    if ((child = fork_child()) == 0) join_thread(start_thread(replace_program, NULL));
    CHECK_EXIT(child, 6);
    PRINT_PORTABLE(system("echo from the shell; exit 7"));
    char line[16];
    FILE *output = popen("echo abc | /usr/bin/tr a-c A-C", "r");
    CHECK(output != NULL && fgets(line, sizeof line, output) && strcmp(line, "ABC\n") == 0 && pclose(output) == 0);
    CHECK_ERRNO(wait(NULL), ECHILD);
}
