// Counts in memory until another thread says stop. With an argument there is no other thread.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static volatile int is_stopped;
static unsigned long count;

static void *stop_later(void *unused) {
    (void)unused;
    usleep(10000);
    is_stopped = 1;
    return NULL;
}

int main(int argument_count, char **arguments) {
    (void)arguments;
    pthread_t thread;
    if (argument_count == 1) pthread_create(&thread, NULL, stop_later, NULL);
    // The registers and flags repeat; only memory shows that the loop makes progress.
    while (!is_stopped) asm volatile("xor %%eax, %%eax; movq %0, %%rax; lea 1(%%rax), %%rax; movq %%rax, %0; xor %%eax, %%eax" : "+m"(count) : : "rax");
    printf("%lu\n", count);
}
