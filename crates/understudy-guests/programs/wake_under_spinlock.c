// Wakes a worker while it holds a spinlock, and fails if the worker ever finds that lock taken.
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t semaphore;
static pthread_spinlock_t spinlock;

static void *run_jobs(void *argument) {
    while (!sem_wait(&semaphore))
        if (pthread_spin_trylock(&spinlock) || pthread_spin_unlock(&spinlock)) exit(1);
    return argument;
}

int main(void) {
    pthread_t thread;
    pthread_spin_init(&spinlock, 0);
    sem_init(&semaphore, 0, 0);
    pthread_create(&thread, NULL, run_jobs, NULL);
    for (int tick = 0; tick < 300; tick++) {
        usleep(33333);
        pthread_spin_lock(&spinlock);
        sem_post(&semaphore);
        pthread_spin_unlock(&spinlock);
    }
}
