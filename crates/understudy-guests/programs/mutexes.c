// Mutexes that store the thread id exclude, time out and report a dead owner, across restores.
#include "check.h"

static pthread_mutex_t mutex;
static pthread_barrier_t barrier;
static int counter;

static void *increment_counter(void *) {
    pthread_barrier_wait(&barrier);
    CHECK(pthread_mutex_lock(&mutex) == 0 && pthread_mutex_trylock(&mutex) != 0);
    int value = counter;
    end_step();
    counter = value + 1;
    CHECK(pthread_mutex_unlock(&mutex) == 0);
    return NULL;
}

static void *exit_as_owner(void *) {
    CHECK(pthread_mutex_lock(&mutex) == 0);
    pthread_barrier_wait(&barrier);
    struct timespec deadline = convert_nanoseconds(read_clock(CLOCK_REALTIME) + 3 * MILLISECOND);
    pthread_mutex_t plain_mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    pthread_mutex_lock(&plain_mutex);
    CHECK(pthread_cond_timedwait(&condition, &plain_mutex, &deadline) == ETIMEDOUT);
    return NULL;
}

int main(void) {
    const int protocols[] = {PTHREAD_PRIO_NONE, PTHREAD_PRIO_INHERIT};
    pthread_barrier_init(&barrier, NULL, 2);
    for (size_t index = 0; index < COUNT_ELEMENTS(protocols); index++) {
        pthread_mutexattr_t attributes;
        pthread_mutexattr_init(&attributes);
        pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
        pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
        pthread_mutexattr_setprotocol(&attributes, protocols[index]);
        CHECK(pthread_mutex_init(&mutex, &attributes) == 0);
        pthread_t threads[4];
        for (int thread = 0; thread < 4; thread++) threads[thread] = start_thread(increment_counter, NULL);
        for (int thread = 0; thread < 4; thread++) join_thread(threads[thread]);
        PRINT_PORTABLE(counter);

        pthread_t owner = start_thread(exit_as_owner, NULL);
        pthread_barrier_wait(&barrier);
        CHECK(pthread_mutex_lock(&mutex) == EOWNERDEAD && pthread_mutex_consistent(&mutex) == 0);
        CHECK(pthread_mutex_unlock(&mutex) == 0 && pthread_mutex_destroy(&mutex) == 0);
        join_thread(owner);
    }
}
