// Threads have their own storage and name, can be cancelled, and outlive the main thread.
#include "check.h"

static __thread long local_value = 5;

static void print_cleanup(void *) { PRINT_PORTABLE(local_value); }

static void *wait_for_cancellation(void *value) {
    local_value += (long)value;
    pthread_cleanup_push(print_cleanup, NULL);
    for (;;) pause();
    pthread_cleanup_pop(0);
    return NULL;
}

static void *outlive_main_thread(void *main_thread) {
    join_thread((pthread_t)main_thread);
    end_step();
    CHECK(gettid() != getpid());
    exit(7);
}

int main(void) {
    for (long index = 0; index < 3; index++) {
        pthread_t thread = start_thread(wait_for_cancellation, (void *)index);
        char name[16];
        CHECK(pthread_setname_np(thread, "worker") == 0);
        end_step();
        CHECK(pthread_getname_np(thread, name, sizeof name) == 0);
        dprintf(1, "%s\n", name);
        CHECK(pthread_cancel(thread) == 0 && join_thread(thread) == PTHREAD_CANCELED);
    }
    pthread_attr_t attributes;
    char *stack;
    size_t stack_bytes;
    CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
    CHECK(pthread_attr_getstack(&attributes, (void **)&stack, &stack_bytes) == 0);
    CHECK((size_t)((char *)&attributes - stack) < stack_bytes);
    start_thread(outlive_main_thread, (void *)pthread_self());
    pthread_exit(NULL);
}
