// Counts in memory until another thread says stop. With `alone` there is no other thread. With `native` the
// main thread first has so many short runs that it gets no more time slices.
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static volatile int is_stopped;
static unsigned long count;
static int sleep_count;

static void *stop_later(void *unused) {
    (void)unused;
    usleep(sleep_count * 100000 + 10000);
    is_stopped = 1;
    return NULL;
}

int main(int argument_count, char **arguments) {
    const char *mode = argument_count > 1 ? arguments[1] : "";
    sleep_count = strcmp(mode, "native") == 0 ? 150 : 0;
    pthread_t thread;
    if (strcmp(mode, "alone") != 0) pthread_create(&thread, NULL, stop_later, NULL);
    for (int index = 0; index < sleep_count; index++) usleep(99000);
    // The registers and flags repeat; only memory shows that the loop makes progress.
    while (!is_stopped) asm volatile("xor %%eax, %%eax; movq %0, %%rax; lea 1(%%rax), %%rax; movq %%rax, %0; xor %%eax, %%eax" : "+m"(count) : : "rax");
    printf("%lu\n", count);
}
