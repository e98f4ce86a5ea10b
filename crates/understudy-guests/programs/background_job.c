// A loop of 30 Hz beside a thread that runs a job ROUNDS times. It prints the result of the job, and to standard
// error the microseconds of the job and of the longest gap between ticks.
//
//   background_job sort|sum|copy ROUNDS
#include "check.h"

#include <stdatomic.h>
#include <sys/mman.h>

static bool is_sorting;
static long round_count;
static uint32_t values[20000];
static _Atomic int64_t job_nanoseconds;

static int compare_values(const void *left, const void *right) {
    uint32_t first = *(const uint32_t *)left, second = *(const uint32_t *)right;
    return (first > second) - (first < second);
}

static void *run_job(void *) {
    int64_t start = read_clock(CLOCK_MONOTONIC);
    uint32_t state = 1;
    for (long round = 0; round < round_count; round++) {
        for (size_t index = 0; index < COUNT_ELEMENTS(values); index++)
            values[index] = state = state * 1664525 + 1013904223;
        if (is_sorting) qsort(values, COUNT_ELEMENTS(values), sizeof *values, compare_values);
        state += hash_bytes(values, sizeof values);
    }
    PRINT_PORTABLE(state);
    job_nanoseconds = read_clock(CLOCK_MONOTONIC) - start + 1;
    return NULL;
}

// Spends its time in long `rep` instructions. Each round also fills a page of code, so that they fault in a
// replica which has translated it.
static void *run_copy_job(void *) {
    enum { BUFFER_BYTES = 16 << 20 };
    uint8_t *source = mmap(NULL, 2 * BUFFER_BYTES, PROT_READ | PROT_WRITE | PROT_EXEC,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(source != MAP_FAILED);
    uint8_t *target = source + BUFFER_BYTES, *code = target + BUFFER_BYTES / 2;
    int64_t start = read_clock(CLOCK_MONOTONIC);
    uint64_t sum = 0;
    for (long round = 0; round < round_count; round++) {
        uint8_t *from = source, *to = source;
        size_t count = BUFFER_BYTES / 8;
        __asm__ volatile("rep stosq" : "+D"(to), "+c"(count) : "a"(0x0101010101010101 * (round % 256)) : "memory");
        count = BUFFER_BYTES - round % 3;
        __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count) : : "memory");
        CHECK(count == 0 && to - from == BUFFER_BYTES && target[round * 4099] == round % 256);
        sum += hash_bytes(target + BUFFER_BYTES - 8, 8);
        *code = 0xc3; // ret
        ((void (*)(void))code)();
    }
    PRINT_PORTABLE(sum);
    job_nanoseconds = read_clock(CLOCK_MONOTONIC) - start + 1;
    return NULL;
}

int main(int, char **arguments) {
    is_sorting = strcmp(arguments[1], "sort") == 0;
    round_count = atol(arguments[2]);
    int64_t tick_time = read_clock(CLOCK_MONOTONIC), previous_time = tick_time, longest_gap = 0;
    start_thread(strcmp(arguments[1], "copy") == 0 ? run_copy_job : run_job, NULL);
    while (job_nanoseconds == 0) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0);
        int64_t now = read_clock(CLOCK_MONOTONIC);
        if (now - previous_time > longest_gap) longest_gap = now - previous_time;
        previous_time = now;
    }
    dprintf(2, "%" PRId64 " %" PRId64, job_nanoseconds / 1000, longest_gap / 1000);
}
