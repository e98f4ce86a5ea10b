// A server of 30 Hz that computes in each of 90 ticks. It prints the microseconds that it has measured.
//
//   timed_work budget CLOCK ROUNDS   runs jobs of ROUNDS rounds until 5 ms have elapsed on CLOCK
//   timed_work fixed CLOCK ROUNDS    runs one job, between two reads of CLOCK
//   timed_work worker CLOCK ROUNDS   the same, with the job in another thread
//   timed_work beside CLOCK ROUNDS   does nothing, while another thread runs jobs and reads CLOCK forever
//
// CLOCK is monotonic, wall, thread or rdtsc. It runs only under the runtime, where rdtsc counts nanoseconds.
#include "check.h"

#include <semaphore.h>
#include <x86intrin.h>

static const char *clock_name;
static long round_count;
static sem_t job_start, job_end;

static int64_t read_selected_clock(void) {
    if (strcmp(clock_name, "rdtsc") == 0) return __rdtsc();
    if (strcmp(clock_name, "thread") == 0) return read_clock(CLOCK_THREAD_CPUTIME_ID);
    return read_clock(strcmp(clock_name, "wall") == 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC);
}

// A round takes about a nanosecond. Three million of them fit in one time slice.
static void run_job(void) {
    uint64_t state = 1;
#pragma GCC unroll 16
    for (long index = 0; index < round_count; index++) __asm__ volatile("imul %0, %0" : "+r"(state));
}

static void *run_worker(void *) {
    for (;;) {
        CHECK(sem_wait(&job_start) == 0);
        run_job();
        CHECK(sem_post(&job_end) == 0);
    }
    return NULL;
}

static void *run_background_jobs(void *) {
    for (;; read_selected_clock()) run_job();
    return NULL;
}

int main(int, char **arguments) {
    const char *mode = arguments[1];
    clock_name = arguments[2];
    round_count = atol(arguments[3]);
    if (strcmp(mode, "worker") == 0) {
        CHECK(sem_init(&job_start, 0, 0) == 0 && sem_init(&job_end, 0, 0) == 0);
        start_thread(run_worker, NULL);
    }
    if (strcmp(mode, "beside") == 0) start_thread(run_background_jobs, NULL);
    int64_t tick_time = read_clock(CLOCK_MONOTONIC), measured = 0;
    for (int tick = 0; tick < 90; tick++) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0);
        int64_t start = read_selected_clock();
        if (strcmp(mode, "budget") == 0) {
            while (read_selected_clock() - start < 5 * MILLISECOND) run_job();
        } else if (strcmp(mode, "fixed") == 0) {
            run_job();
        } else if (strcmp(mode, "worker") == 0) {
            CHECK(sem_post(&job_start) == 0 && sem_wait(&job_end) == 0);
        }
        measured += read_selected_clock() - start;
    }
    dprintf(1, "%" PRId64, measured / 1000);
}
