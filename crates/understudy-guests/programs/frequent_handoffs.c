// Causes thousands of handoffs without a sleep. A probe takes the delay loop of the worker for a wait loop, so the
// main thread can count the probes. Exits with 1 if there are too few handoffs, and with 2 if too many have probes.
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>

static sem_t semaphore;
static atomic_int started_count, finished_count;

static void *run_jobs(void *argument) {
    while (!sem_wait(&semaphore)) {
        started_count++;
        for (volatile int index = 0; index < 200; index++) __builtin_ia32_pause();
        finished_count++;
    }
    return argument;
}

int main(void) {
    pthread_t thread;
    int handoff_count = 0, probed_count = 0;
    sem_init(&semaphore, 0, 0);
    pthread_create(&thread, NULL, run_jobs, NULL);
    for (int index = 0; index < 2000; index++) {
        sched_yield();
        sem_post(&semaphore);
        sem_trywait(&semaphore);
        sched_yield();
        int previous_count = started_count;
        sem_post(&semaphore);
        handoff_count += started_count != previous_count;
        probed_count += started_count != finished_count;
    }
    printf("handoff_count=%d probed_count=%d\n", handoff_count, probed_count);
    if (handoff_count < 1000) return 1;
    return probed_count > handoff_count / 4 ? 2 : 0;
}
