// Shared mappings, the futexes in them, open files and locks connect a parent and its child.
#include "children.h"
#include <semaphore.h>
#include <sys/file.h>

typedef struct {
    sem_t request, reply;
    pthread_mutex_t mutex;
    volatile long value;
} Shared;

static void *wait_for_reply(void *shared) {
    CHECK(sem_wait(&((Shared *)shared)->reply) == 0);
    return NULL;
}

static void share_mapping(int file) {
    Shared *shared = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
    CHECK(shared != MAP_FAILED && sem_init(&shared->request, 1, 0) == 0 && sem_init(&shared->reply, 1, 0) == 0);
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    CHECK(pthread_mutex_init(&shared->mutex, &attributes) == 0);
    pthread_t early_waiter = start_thread(wait_for_reply, shared);
    end_step();
    pid_t child = fork_child();
    if (child == 0) {
        CHECK(pthread_mutex_lock(&shared->mutex) == 0);
        for (;;) {
            CHECK(sem_post(&shared->reply) == 0 && sem_wait(&shared->request) == 0);
            shared->value *= 2;
        }
    }
    join_thread(early_waiter);
    for (int round = 0; round < 3; round++) {
        shared->value++;
        CHECK(sem_post(&shared->request) == 0 && sem_wait(&shared->reply) == 0);
        end_step();
    }
    CHECK(shared->value == 14 && kill(child, SIGKILL) == 0 && pthread_mutex_lock(&shared->mutex) == EOWNERDEAD);
    CHECK_KILLED(child, SIGKILL);
    CHECK(pthread_mutex_consistent(&shared->mutex) == 0 && pthread_mutex_unlock(&shared->mutex) == 0);
    long stored = 14;
    CHECK(file < 0 || pread(file, &stored, sizeof stored, (char *)&shared->value - (char *)shared) == sizeof stored);
    CHECK(stored == 14 && shared->value == 14 && munmap(shared, PAGE_BYTES) == 0);
}

static void share_files(void) {
    int file = open("locked", O_RDWR | O_CREAT, 0600);
    struct flock lock = {.l_type = F_WRLCK, .l_len = 1};
    CHECK(fcntl(file, F_SETLK, &lock) == 0 && flock(file, LOCK_EX) == 0 && mkdir("directory", 0700) == 0);
    Pipe progress = create_pipe();
    pid_t child = fork_child();
    if (child == 0) {
        struct flock held = lock;
        CHECK(fcntl(file, F_GETLK, &held) == 0 && held.l_type == F_WRLCK && held.l_pid == getppid());
        CHECK(flock(file, LOCK_EX | LOCK_NB) == 0 && write(file, "abc", 3) == 3 && chdir("directory") == 0);
        umask(0777);
        send_value(progress, 0);
        CHECK(fcntl(file, F_SETLKW, &lock) == 0 && close(file) == 0);
        _exit(0);
    }
    receive_value(progress);
    end_step();
    CHECK(waitpid(child, NULL, WNOHANG) == 0 && close(dup(file)) == 0);
    CHECK_EXIT(child, 0);
    CHECK(lseek(file, 0, SEEK_CUR) == 3 && access("locked", F_OK) == 0 && umask(022) != 0777);
    CHECK(fcntl(file, F_SETLK, &lock) == 0);
}

int main(void) {
    int named_file = open("shared", O_RDWR | O_CREAT, 0600), memory_file = memfd_create("shared", 0);
    CHECK(ftruncate(named_file, PAGE_BYTES) == 0 && ftruncate(memory_file, PAGE_BYTES) == 0);
    share_mapping(-1);
    share_mapping(named_file);
    share_mapping(memory_file);
    share_files();
}
