// Counts in memory until another thread says stop. With `alone` there is no other thread. With `native` the
// main thread first sends so many ticks to the player of UDP port 7000 that it gets no more time slices.
#include <netinet/in.h>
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

static void send_ticks(void) {
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(7000), {INADDR_ANY}, {0}};
    socklen_t length = sizeof address;
    bind(descriptor, (struct sockaddr *)&address, length);
    recvfrom(descriptor, NULL, 0, 0, (struct sockaddr *)&address, &length);
    for (int index = 0; index < sleep_count; index++) {
        usleep(99000);
        sendto(descriptor, "", 1, 0, (struct sockaddr *)&address, length);
    }
}

int main(int argument_count, char **arguments) {
    const char *mode = argument_count > 1 ? arguments[1] : "";
    sleep_count = strcmp(mode, "native") == 0 ? 150 : 0;
    pthread_t thread;
    if (strcmp(mode, "alone") != 0) pthread_create(&thread, NULL, stop_later, NULL);
    if (sleep_count > 0) send_ticks();
    // The registers and flags repeat; only memory shows that the loop makes progress.
    while (!is_stopped) asm volatile("xor %%eax, %%eax; movq %0, %%rax; lea 1(%%rax), %%rax; movq %%rax, %0; xor %%eax, %%eax" : "+m"(count) : : "rax");
    printf("%lu\n", count);
}
