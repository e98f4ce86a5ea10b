// A server of 30 Hz that times a fixed job in each tick, works until a budget is used, and prints what its
// clocks showed. After SIGUSR1 a thread computes for over 100 ms. It also listens on the undeclared port 9100.
#include "check.h"

#include <netinet/in.h>

static volatile sig_atomic_t is_save_requested;

static void request_save(int, siginfo_t *, void *) { is_save_requested = 1; }

// A round takes at least half a nanosecond.
static void run_job(long round_count) {
    uint64_t state = 1;
    for (long index = 0; index < round_count; index++) __asm__ volatile("imul %0, %0" : "+r"(state));
}

static void *save_world(void *) {
    CHECK(pthread_setname_np(pthread_self(), "saver") == 0);
    // The loop begins a time slice, and has too few branches for the shortest one.
    CHECK(usleep(1000) == 0);
    uint64_t state = 1;
    for (long index = 0; index < 400; index++) __asm__ volatile(".rept 550000\nimul %0, %0\n.endr" : "+r"(state));
    pause();
    return NULL;
}

static void listen_on_port(int port) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, (struct sockaddr *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
}

int main(int, char **arguments) {
    install_handler(SIGUSR1, request_save, 0);
    listen_on_port(9100);
    listen_on_port(atoi(arguments[1]));
    for (int64_t tick_time = read_clock(CLOCK_MONOTONIC);;) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) != 0) {}
        int64_t start = read_clock(CLOCK_MONOTONIC), job_count = 0;
        run_job(3000000);
        int64_t end = read_clock(CLOCK_MONOTONIC);
        for (; read_clock(CLOCK_MONOTONIC) - end < 2 * MILLISECOND; job_count++) run_job(100000);
        bool is_plausible = end - start > MILLISECOND && job_count < 50;
        dprintf(1, "%s: %" PRId64 " ns, %" PRId64 " jobs, %" PRId64 " ns of CPU\n", is_plausible ? "plausible" : "wrong",
                end - start, job_count, read_clock(CLOCK_THREAD_CPUTIME_ID));
        if (is_save_requested) start_thread(save_world, NULL);
        is_save_requested = 0;
    }
}
