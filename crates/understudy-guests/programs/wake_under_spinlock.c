// Wakes a worker while it holds a spinlock, and fails if the worker often finds that lock taken.
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t semaphore;
static pthread_spinlock_t spinlock;
static volatile long retry_count;

static void *run_jobs(void *argument) {
    for (int conflict_count = 0; !sem_wait(&semaphore); pthread_spin_unlock(&spinlock)) {
        if (pthread_spin_trylock(&spinlock) == 0) continue;
        if (++conflict_count > 8) exit(1);
        while (pthread_spin_trylock(&spinlock) != 0) retry_count++;
    }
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
