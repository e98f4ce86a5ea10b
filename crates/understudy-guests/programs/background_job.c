// A UDP server of 30 Hz with a worker thread, which looks for a job every 10 ms. Any datagram makes its sender the
// player, and "job" starts a job of ROUNDS rounds. Each tick sends the number of finished jobs and the latest result.
// After "query" it has no tick, and answers each datagram with that update and the bytes that jobs have processed.
//
//   background_job sort|sum|copy|scan|flags|table|mapped_table|late_table|read|random|map ROUNDS PORT
#include "check.h"

#include <netinet/in.h>
#include <stdatomic.h>
#include <sys/random.h>

static const char *job_kind;
static long round_count;
static uint32_t values[20000];
static char *table;
static _Atomic long requested_count, finished_count, result;
static volatile long processed_bytes;

static int compare_values(const void *left, const void *right) {
    uint32_t first = *(const uint32_t *)left, second = *(const uint32_t *)right;
    processed_bytes += sizeof first;
    return (first > second) - (first < second);
}

static long run_compute_job(bool is_sorting) {
    uint32_t state = 1;
    for (long round = 0; round < round_count; round++) {
        for (size_t index = 0; index < COUNT_ELEMENTS(values); index++)
            values[index] = state = state * 1664525 + 1013904223;
        if (is_sorting) qsort(values, COUNT_ELEMENTS(values), sizeof *values, compare_values);
        state += hash_bytes(values, sizeof values);
        processed_bytes += sizeof values;
    }
    return state;
}

// Spends its time in long `rep` instructions. Each round also fills a page of code, so that they fault in a
// replica which has translated it.
static long run_copy_job(void) {
    enum { BUFFER_BYTES = 16 << 20 };
    uint8_t *source = mmap(NULL, 2 * BUFFER_BYTES, PROT_READ | PROT_WRITE | PROT_EXEC,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(source != MAP_FAILED);
    uint8_t *target = source + BUFFER_BYTES, *code = target + BUFFER_BYTES / 2;
    uint64_t sum = 0;
    for (long round = 0; round < round_count; round++) {
        uint8_t *from = source, *to = source;
        size_t count = BUFFER_BYTES / 8;
        __asm__ volatile("rep stosq" : "+D"(to), "+c"(count) : "a"(0x0101010101010101 * (round % 256)) : "memory");
        processed_bytes += BUFFER_BYTES;
        count = BUFFER_BYTES - round % 3;
        __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(count) : : "memory");
        CHECK(count == 0 && to - from == BUFFER_BYTES && target[round * 4099] == round % 256);
        processed_bytes += BUFFER_BYTES;
        sum += hash_bytes(target + BUFFER_BYTES - 8, 8);
        *code = 0xc3; // ret
        ((void (*)(void))code)();
    }
    CHECK(munmap(source, 2 * BUFFER_BYTES) == 0);
    return sum >> 1;
}

// Spends its time in syscalls, with few branches between them.
static long run_syscall_job(void) {
    enum { BUFFER_BYTES = 1 << 20 };
    static char buffer[BUFFER_BYTES];
    int descriptor = open("/dev/urandom", O_RDONLY);
    for (long round = 0; round < round_count; round++) {
        if (strcmp(job_kind, "read") == 0) {
            CHECK(read(descriptor, buffer, BUFFER_BYTES) == BUFFER_BYTES);
        } else if (strcmp(job_kind, "random") == 0) {
            CHECK(getrandom(buffer, BUFFER_BYTES, 0) == BUFFER_BYTES);
        } else {
            char *pages = map_pages(BUFFER_BYTES / PAGE_BYTES, PROT_READ | PROT_WRITE);
            for (size_t offset = 0; offset < BUFFER_BYTES; offset += PAGE_BYTES) pages[offset] = 1;
            CHECK(munmap(pages, BUFFER_BYTES) == 0);
        }
        processed_bytes += BUFFER_BYTES;
    }
    CHECK(close(descriptor) == 0);
    return round_count;
}

// Spends its time in instructions that have no branch: long scans, or `popf`, which is single-stepped.
static long run_instruction_job(bool is_scanning) {
    for (long round = 0; round < round_count; round++) {
        void *position = values;
        size_t count = sizeof values;
        if (is_scanning) __asm__ volatile("repe scasb" : "+D"(position), "+c"(count) : "a"(0) : "cc");
        else __asm__ volatile("sub $128, %rsp; pushf; popf; add $128, %rsp");
        processed_bytes += is_scanning ? sizeof values : sizeof(long);
    }
    return round_count;
}

// Spends its time in page faults: it writes one byte to each of ROUNDS new pages. Without a `table` from the start of
// the server, it first computes, and then maps them. "late_table" computes although it has one.
static long run_table_job(void) {
    long computed_count = strcmp(job_kind, "mapped_table") == 0 ? 0 : 5000000;
    for (long index = 0; index < computed_count; index++) __asm__ volatile("");
    volatile char *pages = table ? table : map_pages(round_count, PROT_READ | PROT_WRITE);
    for (long index = 0; index < round_count; index++, processed_bytes += PAGE_BYTES) pages[index * PAGE_BYTES] = 1;
    CHECK(table || munmap((void *)pages, round_count * PAGE_BYTES) == 0);
    return round_count;
}

static long run_job(void) {
    if (strstr(job_kind, "table")) return run_table_job();
    bool is_scanning = strcmp(job_kind, "scan") == 0;
    if (is_scanning || strcmp(job_kind, "flags") == 0) return run_instruction_job(is_scanning);
    bool is_sorting = strcmp(job_kind, "sort") == 0;
    if (is_sorting || strcmp(job_kind, "sum") == 0) return run_compute_job(is_sorting);
    return strcmp(job_kind, "copy") == 0 ? run_copy_job() : run_syscall_job();
}

static void *run_worker(void *) {
    for (;; usleep(10000)) {
        if (finished_count == requested_count) continue;
        result = run_job();
        finished_count++;
    }
    return NULL;
}

int main(int, char **arguments) {
    job_kind = arguments[1];
    round_count = atol(arguments[2]);
    if (strstr(job_kind, "_table")) table = map_pages(round_count, PROT_READ | PROT_WRITE);
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[3])), {htonl(INADDR_LOOPBACK)}, {0}}, player = {0};
    CHECK(bind(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
    start_thread(run_worker, NULL);
    bool has_tick = true;
    for (int64_t tick_time = read_clock(CLOCK_MONOTONIC);;) {
        struct timespec deadline = convert_nanoseconds(tick_time += 1000 * MILLISECOND / 30);
        if (has_tick) CHECK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == 0);
        char text[64];
        socklen_t address_bytes = sizeof player;
        int flags = has_tick ? MSG_DONTWAIT : 0;
        for (ssize_t length; (length = recvfrom(descriptor, text, sizeof text, flags, (struct sockaddr *)&player, &address_bytes)) >= 0; flags = MSG_DONTWAIT) {
            requested_count += length == 3 && memcmp(text, "job", 3) == 0;
            has_tick &= length != 5 || memcmp(text, "query", 5) != 0;
        }
        long job_count = finished_count;
        int length = sprintf(text, "%ld %ld", job_count, result);
        if (!has_tick) length += sprintf(text + length, " %ld", processed_bytes);
        if (player.sin_port) sendto(descriptor, text, length, 0, (struct sockaddr *)&player, sizeof player);
    }
}
