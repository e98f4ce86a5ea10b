// Runs 30 ticks at 30 Hz beside two threads that pass jobs of argv[1] iterations to each other and read no clock.
// With a further argument before that, each job runs on a new thread.
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t semaphores[2];
static long iteration_count;
static volatile unsigned long checksum;
static int uses_new_threads;

static void *run_job(void *argument) {
    for (long iteration = 0; iteration < iteration_count; iteration++) checksum = checksum * 31 + 1;
    return argument;
}

static void *run_jobs(void *argument) {
    long index = (long)argument;
    for (long total_count = 0; total_count < 5000000000; total_count += iteration_count) {
        sem_wait(&semaphores[index]);
        pthread_t thread;
        if (!uses_new_threads) run_job(NULL);
        else if (!pthread_create(&thread, NULL, run_job, NULL)) pthread_join(thread, NULL);
        sem_post(&semaphores[1 - index]);
    }
    return NULL;
}

int main(int argc, char **argv) {
    uses_new_threads = argc > 2;
    iteration_count = atol(argv[argc - 1]);
    pthread_t thread;
    for (int index = 0; index < 2; index++) sem_init(&semaphores[index], 0, index);
    for (long index = 0; index < 2; index++) pthread_create(&thread, NULL, run_jobs, (void *)index);
    for (int tick = 0; tick < 30; tick++) usleep(33333);
}
