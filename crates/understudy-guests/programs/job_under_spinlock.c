// A worker polls for a job under a spinlock that counts its retries. The tick publishes one, then takes the lock.
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

static atomic_bool is_locked;
static atomic_int published_tick;
static volatile long retry_count, checksum;

static void acquire_lock(void) {
    while (atomic_exchange(&is_locked, 1)) retry_count++;
}

static void *run_jobs(void *argument) {
    for (int seen_tick = 0; seen_tick >= 0; is_locked = 0) {
        acquire_lock();
        if (published_tick == seen_tick) continue;
        seen_tick = published_tick;
        for (int index = 0; index < 10000; index++) checksum++;
    }
    return argument;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, run_jobs, NULL);
    for (int tick = 1; tick <= 60; tick++) {
        usleep(33333);
        published_tick = tick;
        acquire_lock();
        is_locked = 0;
    }
}
