// The handler of a fault spawns a reporter and waits for it, and the fault then ends the program.
#include "children.h"

static void report_crash(int number, siginfo_t *information, void *context) {
    (void)number, (void)information, (void)context;
    pid_t reporter = _Fork();
    if (reporter == 0) execl("/bin/sh", "sh", "-c", "echo \"$(/bin/cat /proc/$PPID/comm) has crashed\"", NULL);
    CHECK_EXIT(reporter, 0);
}

static void *crash(void *address) { return *(void *volatile *)address; }

int main(void) {
    CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) == 0);
    install_handler(SIGSEGV, report_crash, SA_RESETHAND);
    join_thread(start_thread(crash, map_pages(1, PROT_NONE)));
}
