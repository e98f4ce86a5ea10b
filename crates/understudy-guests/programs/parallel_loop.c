// A server of 30 Hz that times a parallel loop in each of TICKS ticks, and prints the microseconds of each.
// Like those of rayon, its workers yield for a while before they sleep.
//
//   parallel_loop WORKERS ROUNDS TICKS
#include "check.h"

#include <semaphore.h>
#include <stdatomic.h>

enum { CHUNK_COUNT = 16, IDLE_YIELD_COUNT = 32 };

static long round_count;
static sem_t loop_start, loop_end;
static atomic_int next_chunk = CHUNK_COUNT, finished_chunk_count;

// A round takes about a nanosecond.
static void run_chunk(void) {
    uint64_t state = 1;
#pragma GCC unroll 64
    for (long index = 0; index < round_count / CHUNK_COUNT; index++) __asm__ volatile("imul %0, %0" : "+r"(state));
}

static void *run_worker(void *) {
    for (;;) {
        for (int yield_count = 0; yield_count < IDLE_YIELD_COUNT; yield_count++) {
            for (; next_chunk++ < CHUNK_COUNT; yield_count = 0) {
                run_chunk();
                if (++finished_chunk_count == CHUNK_COUNT) CHECK(sem_post(&loop_end) == 0);
            }
            sched_yield();
        }
        CHECK(sem_wait(&loop_start) == 0);
    }
    return NULL;
}

int main(int, char **arguments) {
    int worker_count = atoi(arguments[1]);
    round_count = atol(arguments[2]);
    CHECK(sem_init(&loop_start, 0, 0) == 0 && sem_init(&loop_end, 0, 0) == 0);
    for (int index = 0; index < worker_count; index++) start_thread(run_worker, NULL);
    int64_t tick_time = read_clock(CLOCK_MONOTONIC);
    for (int tick = atoi(arguments[3]); tick > 0; tick--) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0);
        int64_t start = read_clock(CLOCK_MONOTONIC);
        finished_chunk_count = 0;
        next_chunk = 0;
        for (int index = 0; index < worker_count; index++) CHECK(sem_post(&loop_start) == 0);
        CHECK(sem_wait(&loop_end) == 0);
        dprintf(1, "%" PRId64 "\n", (read_clock(CLOCK_MONOTONIC) - start) / 1000);
    }
}
