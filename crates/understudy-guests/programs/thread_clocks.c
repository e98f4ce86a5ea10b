// The CPU clock of a thread counts only that thread, through every interface, and a computation that
// happens once shows on it.
#include "check.h"

#include <semaphore.h>
#include <sys/resource.h>

static sem_t work_end, exit_request;
static pid_t worker_id;

static int64_t read_thread_usage(void) {
    struct rusage usage;
    CHECK(getrusage(RUSAGE_THREAD, &usage) == 0);
    return usage.ru_utime.tv_sec * 1000 * MILLISECOND + usage.ru_utime.tv_usec * 1000;
}

static int64_t read_task_time(pid_t id) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/task/%d/stat", id);
    const char *text = read_text(path);
    long tick_count;
    CHECK(atoi(text) == id);
    CHECK(sscanf(strrchr(text, ')'), ") %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %ld", &tick_count) == 1);
    return tick_count * 10 * MILLISECOND;
}

static void *run_worker(void *) {
    worker_id = gettid();
    int64_t start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    // No CPU runs these dependent multiplications in less than 100 ms.
    uint64_t state = 1;
    for (long index = 0; index < 220000000; index++) __asm__ volatile("imul %0, %0" : "+r"(state));
    CHECK(read_clock(CLOCK_THREAD_CPUTIME_ID) - start > 100 * MILLISECOND);
    CHECK(read_thread_usage() > 50 * MILLISECOND);
    CHECK(sem_post(&work_end) == 0 && sem_wait(&exit_request) == 0);
    return NULL;
}

int main(void) {
    CHECK(sem_init(&work_end, 0, 0) == 0 && sem_init(&exit_request, 0, 0) == 0);
    int64_t start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    pthread_t worker = start_thread(run_worker, NULL);
    CHECK(sem_wait(&work_end) == 0);
    clockid_t worker_clock;
    CHECK(pthread_getcpuclockid(worker, &worker_clock) == 0);
    int64_t worker_time = read_clock(worker_clock);
    CHECK(worker_time > 100 * MILLISECOND && read_clock(CLOCK_PROCESS_CPUTIME_ID) >= worker_time);
    CHECK(read_clock(CLOCK_THREAD_CPUTIME_ID) - start < worker_time / 2);
    CHECK(read_thread_usage() - start < worker_time / 2);
    CHECK(read_task_time(worker_id) > worker_time / 2 && read_task_time(getpid()) - start < worker_time / 2);
    CHECK(sem_post(&exit_request) == 0);
    join_thread(worker);
    end_step();
    struct timespec time;
    while (clock_gettime(worker_clock, &time) == 0) end_step();
    CHECK(errno == EINVAL);
}
