// The main thread and a worker share a spinlock that counts its retries. argv[1] selects the job of the worker:
// `integrate` runs a floating-point loop under the lock, `late` computes before it takes the lock that its waker
// holds, and `nested` takes the lock while it polls under another.
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

static sem_t semaphore;
static atomic_bool queue_lock, world_lock;
static atomic_int published_tick;
static volatile long retry_count, checksum;
static volatile double position;

static void acquire_lock(atomic_bool *lock) {
    while (atomic_exchange(lock, 1)) retry_count++;
}

static void update_checksum(void) {
    for (int index = 0; index < 1000; index++) checksum++;
}

static void *integrate_position(void *argument) {
    while (!sem_wait(&semaphore)) {
        acquire_lock(&world_lock);
        position = 0;
        while (position < 1) position += 0.01;
        world_lock = 0;
    }
    return argument;
}

static void *run_late_jobs(void *argument) {
    while (!sem_wait(&semaphore)) update_checksum(), acquire_lock(&world_lock), world_lock = 0;
    return argument;
}

static void *poll_ticks(void *argument) {
    for (int seen_tick = 0; seen_tick >= 0; queue_lock = 0) {
        acquire_lock(&queue_lock);
        if (published_tick == seen_tick) continue;
        seen_tick = published_tick;
        update_checksum(), acquire_lock(&world_lock), world_lock = 0;
    }
    return argument;
}

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    int is_late = !strcmp(argv[1], "late"), is_nested = !strcmp(argv[1], "nested");
    void *(*run_jobs)(void *) = is_late ? run_late_jobs : integrate_position;
    pthread_t thread;
    sem_init(&semaphore, 0, 0);
    pthread_create(&thread, NULL, is_nested ? poll_ticks : run_jobs, NULL);
    for (int tick = 1; tick <= 100; tick++) {
        usleep(is_nested ? 33333 : 2000);
        published_tick = tick;
        if (!is_late) sem_post(&semaphore);
        acquire_lock(&world_lock);
        if (is_late) sem_post(&semaphore);
        update_checksum();
        world_lock = 0;
    }
}
