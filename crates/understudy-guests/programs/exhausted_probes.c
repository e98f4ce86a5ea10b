// Each tick causes argv[1] handoffs, and then wakes another worker under a spinlock that counts its retries.
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t contended_semaphore, job_semaphore;
static atomic_bool world_lock;
static volatile long retry_count, checksum;

static void *update_checksums(void *argument) {
    while (!sem_wait(&contended_semaphore)) {
        for (int index = 0; index < 1000; index++) checksum++;
        // With a syscall, only the other worker appears to starve.
        getppid();
    }
    return argument;
}

static void *run_jobs(void *argument) {
    while (!sem_wait(&job_semaphore)) {
        while (atomic_exchange(&world_lock, 1)) retry_count++;
        world_lock = 0;
    }
    return argument;
}

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    pthread_t thread;
    sem_init(&contended_semaphore, 0, 0);
    sem_init(&job_semaphore, 0, 0);
    pthread_create(&thread, NULL, update_checksums, NULL);
    pthread_create(&thread, NULL, run_jobs, NULL);
    for (int tick = 0; tick < 200; tick++) {
        usleep(1000);
        for (int index = 0; index < atoi(argv[1]); index++) {
            sem_post(&contended_semaphore);
            sem_trywait(&contended_semaphore);
            sched_yield();
            sem_post(&contended_semaphore);
            sched_yield();
        }
        while (atomic_exchange(&world_lock, 1)) retry_count++;
        sem_post(&job_semaphore);
        world_lock = 0;
    }
}
