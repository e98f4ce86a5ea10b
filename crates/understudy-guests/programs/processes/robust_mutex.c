// An `execve` and an exit release a robust mutex in a file, which the parent maps before or only afterwards.
#include "children.h"

static pthread_mutex_t *map_mutex(int file) {
    pthread_mutex_t *mutex = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(mutex != MAP_FAILED);
    return mutex;
}

int main(void) {
    for (int index = 0; index < 4; index++) {
        int file = memfd_create("mutex", 0);
        CHECK(ftruncate(file, PAGE_BYTES) == 0);
        pthread_mutex_t *mutex = index & 1 ? map_mutex(file) : NULL;
        pid_t child = fork_child();
        if (child == 0) {
            pthread_mutexattr_t attributes;
            pthread_mutexattr_init(&attributes);
            pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
            pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
            mutex = mutex ? mutex : map_mutex(file);
            CHECK(pthread_mutex_init(mutex, &attributes) == 0 && pthread_mutex_lock(mutex) == 0);
            _exit(index & 2 ? execl("/bin/true", "true", NULL) : 0);
        }
        CHECK_EXIT(child, 0);
        mutex = mutex ? mutex : map_mutex(file);
        CHECK(pthread_mutex_trylock(mutex) == EOWNERDEAD);
        CHECK(pthread_mutex_consistent(mutex) == 0 && pthread_mutex_unlock(mutex) == 0);
        CHECK(munmap(mutex, PAGE_BYTES) == 0);
    }
}
