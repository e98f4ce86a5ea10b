// argv[2] threads poll a flag under a lock of the kind argv[1], which the main thread takes to set the flag.
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static enum { SPINLOCK, YIELDING_SPINLOCK, MUTEX, YIELD_UNDER_MUTEX, SLEEP_UNDER_MUTEX, CONDITION, INVERTED, PERMITS, TRYWAIT, SEMAPHORE } lock_kind;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_spinlock_t spinlock;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static sem_t semaphore;
static volatile int is_locked, is_set, permit_count = 1;

static void acquire_lock(void) {
    if (lock_kind == SPINLOCK) pthread_spin_lock(&spinlock);
    if (lock_kind >= MUTEX && lock_kind <= CONDITION) pthread_mutex_lock(&mutex);
    if (lock_kind == CONDITION) {
        while (is_locked) pthread_cond_wait(&condition, &mutex);
        static int acquisition_count;
        if (++acquisition_count == 1000) exit(1);
        is_locked = 1;
        pthread_mutex_unlock(&mutex);
    }
    if (lock_kind == SLEEP_UNDER_MUTEX || lock_kind == CONDITION) usleep(1000);
    if (lock_kind == YIELD_UNDER_MUTEX) sched_yield();
    if (lock_kind == SEMAPHORE) sem_wait(&semaphore);
    while (lock_kind == INVERTED && !__atomic_exchange_n(&permit_count, 0, __ATOMIC_SEQ_CST)) {}
    while (lock_kind == PERMITS && __atomic_fetch_sub(&permit_count, 1, __ATOMIC_SEQ_CST) <= 0)
        __atomic_fetch_add(&permit_count, 1, __ATOMIC_SEQ_CST);
    for (int attempt = 0; lock_kind == TRYWAIT && sem_trywait(&semaphore); attempt++)
        if (usleep(1000) || attempt == 100) exit(1);
    while (lock_kind == YIELDING_SPINLOCK && __atomic_exchange_n(&is_locked, 1, __ATOMIC_SEQ_CST)) sched_yield();
}

static void release_lock(void) {
    if (lock_kind == SPINLOCK) pthread_spin_unlock(&spinlock);
    if (lock_kind == CONDITION) {
        pthread_mutex_lock(&mutex);
        is_locked = 0;
        pthread_cond_signal(&condition);
    }
    if (lock_kind >= MUTEX && lock_kind <= CONDITION) pthread_mutex_unlock(&mutex);
    if (lock_kind == INVERTED) __atomic_store_n(&permit_count, 1, __ATOMIC_SEQ_CST);
    if (lock_kind == PERMITS) __atomic_fetch_add(&permit_count, 1, __ATOMIC_SEQ_CST);
    if (lock_kind >= TRYWAIT) sem_post(&semaphore);
    if (lock_kind == YIELDING_SPINLOCK) __atomic_store_n(&is_locked, 0, __ATOMIC_SEQ_CST);
}

static void *poll_flag(void *argument) {
    for (int has_seen_flag = 0; !has_seen_flag;) {
        acquire_lock();
        has_seen_flag = is_set;
        release_lock();
    }
    return argument;
}

int main(int argc, char **argv) {
    const char *names[] = {"spinlock", "yielding_spinlock", "mutex", "yield_under_mutex",
                           "sleep_under_mutex", "condition", "inverted", "permits", "trywait", "semaphore"};
    while (lock_kind < SEMAPHORE && strcmp(argv[1], names[lock_kind]) != 0) lock_kind++;
    pthread_spin_init(&spinlock, 0);
    sem_init(&semaphore, 0, 1);
    int thread_count = atoi(argv[argc - 1]);
    pthread_t threads[thread_count];
    for (int index = 0; index < thread_count; index++) pthread_create(&threads[index], NULL, poll_flag, NULL);
    for (int round = 0; round < 4; round++) {
        usleep(1000);
        acquire_lock();
        is_set = round == 3;
        release_lock();
    }
    for (int index = 0; index < thread_count; index++) pthread_join(threads[index], NULL);
}
