// Files in /proc stay open after their process or thread is gone, while other entries are renamed and removed.
#include "children.h"

static void *open_own_status(void *) {
    char path[64];
    sprintf(path, "/proc/self/task/%d/stat", gettid());
    CHECK(open(path, O_RDONLY) >= 0);
    return NULL;
}

int main(void) {
    pid_t child = fork_child();
    if (child == 0) pause_forever();
    const char *formats[] = {"/proc/%d", "/proc/%d/stat", "/proc/%d/task", "/proc/%1$d/task/%1$d/stat"};
    CHECK(open("log", O_WRONLY | O_CREAT, 0600) >= 0 && mkdir("directory", 0700) == 0);
    for (size_t index = COUNT_ELEMENTS(formats); index-- > 0;) {
        char path[64];
        sprintf(path, formats[index], child);
        int descriptor = open(path, O_RDONLY);
        CHECK(descriptor >= 0);
        // Without a descriptor of its own, the directory is freed with the process.
        if (index == 0) close(descriptor);
    }
    join_thread(start_thread(open_own_status, NULL));
    CHECK(kill(child, SIGKILL) == 0);
    CHECK_KILLED(child, SIGKILL);
    CHECK(access("/proc/self/task/1", F_OK) != 0 || getpid() == 1);
    CHECK(rename("log", "old_log") == 0 && unlink("old_log") == 0 && rmdir("directory") == 0);
}
