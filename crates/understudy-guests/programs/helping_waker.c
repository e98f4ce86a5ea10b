// Posts jobs under a spinlock that counts its retries, and takes one of them itself.
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <unistd.h>

static sem_t semaphore;
static atomic_bool is_locked;
static volatile long retry_count;

static void acquire_lock(void) {
    while (atomic_exchange(&is_locked, 1)) retry_count++;
}

static void *run_jobs(void *argument) {
    while (!sem_wait(&semaphore)) acquire_lock(), is_locked = 0;
    return argument;
}

int main(void) {
    pthread_t thread;
    sem_init(&semaphore, 0, 0);
    for (int index = 0; index < 2; index++) pthread_create(&thread, NULL, run_jobs, NULL);
    for (int tick = 0; tick < 10; tick++) {
        usleep(33333);
        for (int index = 0; index < 2; index++) acquire_lock(), sem_post(&semaphore), is_locked = 0;
        sem_trywait(&semaphore);
    }
}
