// A fork beyond a limit fails with an errno and has no effect. It runs only under the runtime, with 256 MiB of memory.
#include "children.h"
#include <netinet/in.h>

#define MEBIBYTE_PAGE_COUNT 256

static void check_fork_succeeds(void) {
    pid_t child = fork_child();
    if (child == 0) _exit(0);
    CHECK_EXIT(child, 0);
}

static void run_fork_bomb(void) {
    CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
    Pipe failures = create_pipe();
    pid_t group = fork_child();
    if (group == 0) {
        CHECK(setpgid(0, 0) == 0);
        while (fork() >= 0) {}
        send_value(failures, errno);
        pause_forever();
    }
    CHECK(receive_value(failures) == EAGAIN && kill(-group, SIGKILL) == 0);
    int child_count = 0;
    while (wait(NULL) > 0) child_count++;
    CHECK(child_count == 255);
}

int main(void) {
    run_fork_bomb();
    char *pages = map_pages(150 * MEBIBYTE_PAGE_COUNT, PROT_READ | PROT_WRITE);
    CHECK_ERRNO(fork(), ENOMEM);
    CHECK(munmap(pages + (70 << 20), 80 << 20) == 0);
    memset(pages, 1, 70 << 20);
    check_fork_succeeds();
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    CHECK(bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) == 0);
    CHECK_ERRNO(fork(), ENOMEM);
    CHECK(system("exit 3") == W_EXITCODE(3, 0));
    // Pages of zeros are resident only on some replicas, so they do not count.
    memset(pages, 0, 10 << 20);
    check_fork_succeeds();
}
