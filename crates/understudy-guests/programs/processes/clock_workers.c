// Two forked workers that read the clock, poll or yield in each round rarely take turns. Only the runtime has one core.
#include "children.h"

#include <poll.h>
#include <sched.h>

enum { ROUND_COUNT = 20000 };

int main(void) {
    volatile struct { pid_t last_id; long switch_count; } *shared =
        mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int kind = 0; kind < 3; kind++) {
        shared->switch_count = 0;
        int64_t start = read_clock(CLOCK_MONOTONIC);
        pid_t child = fork_child();
        for (long round = 0; round < (kind ? ROUND_COUNT / 10 : ROUND_COUNT); round++) {
            if (kind == 0) read_clock(CLOCK_MONOTONIC);
            else kind == 1 ? poll(NULL, 0, 0) : sched_yield();
            shared->switch_count += shared->last_id != child;
            shared->last_id = child;
        }
        if (child == 0) _exit(0);
        CHECK_EXIT(child, 0);
        CHECK(shared->switch_count <= 4 + (read_clock(CLOCK_MONOTONIC) - start) / MILLISECOND);
    }
}
