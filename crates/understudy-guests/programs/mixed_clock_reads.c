// A server of 30 Hz whose ticks hold a loop of bare clock reads and a loop of jobs with a time budget.
//
//   mixed_clock_reads ORDER READ_COUNT BUDGET_PERIOD TICK_COUNT
//
// ORDER is reads_first, budget_first, one_site, in which both loops are in one function, or one_stack, in which
// they also have one call stack, as in an interpreter. The jobs run in every BUDGET_PERIOD-th tick, or never for 0.
// For each tick it prints the job count, and the microseconds that it has measured for the bare reads.
#include "check.h"

// A job takes about 0.25 ms.
static void run_job(void) {
    uint64_t state = 1;
    for (long index = 0; index < 250000; index++) __asm__ volatile("imul %0, %0" : "+r"(state));
}

__attribute__((noinline)) static int64_t read_time(void) { return read_clock(CLOCK_MONOTONIC); }

// Runs jobs for `budget` nanoseconds and returns their count, or for a `budget` of 0 returns the microseconds
// of `read_count` reads.
__attribute__((always_inline)) static inline long run_loop(long read_count, int64_t budget) {
    int64_t start = read_time();
    for (long index = 0;; index++) {
        int64_t elapsed = read_time() - start;
        __asm__ volatile("" : "+r"(budget));
        if (budget == 0 && index >= read_count) return elapsed / 1000;
        if (budget != 0 && elapsed >= budget) return index;
        if (budget != 0) run_job();
    }
}

__attribute__((noipa)) static long run_shared_loop(long read_count, int64_t budget) {
    return run_loop(read_count, budget);
}

int main(int, char **arguments) {
    const char *order = arguments[1];
    long read_count = atol(arguments[2]), budget_period = atol(arguments[3]);
    int64_t tick_time = read_time();
    for (long tick = 1; tick <= atol(arguments[4]); tick++) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0);
        bool has_jobs = budget_period != 0 && tick % budget_period == 0;
        long job_count = 0, microseconds;
        if (strcmp(order, "one_site") == 0) {
            microseconds = run_shared_loop(read_count, 0);
            if (has_jobs) job_count = run_shared_loop(0, 5 * MILLISECOND);
        } else if (strcmp(order, "one_stack") == 0) {
            long results[2] = {0};
            for (volatile int index = 0; index < (has_jobs ? 2 : 1); index++)
                results[index] = run_shared_loop(read_count, index * 5 * MILLISECOND);
            microseconds = results[0];
            job_count = results[1];
        } else {
            bool is_budget_first = strcmp(order, "budget_first") == 0;
            if (has_jobs && is_budget_first) job_count = run_loop(0, 5 * MILLISECOND);
            microseconds = run_loop(read_count + tick % 7 * 10, 0);
            if (has_jobs && !is_budget_first) job_count = run_loop(0, 5 * MILLISECOND);
        }
        dprintf(1, "%ld %ld\n", job_count, microseconds);
    }
}
