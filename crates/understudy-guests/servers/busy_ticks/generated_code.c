// Like busy_ticks.cpp, but the rounds call 20,000 generated functions with 4 MB of code in turn, and each tick generates one
// of them again, as a JIT compiler does. Usage: generated_code ROUNDS PORT
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { FUNCTION_COUNT = 20000, FUNCTION_BYTES = 208, STATEMENT_COUNT = 12, CALLS_PER_ROUND = 200 };

static int descriptor;
static char *code;

static void generate_function(int index) {
    char *position = code + index * FUNCTION_BYTES;
    unsigned constant = index;
    for (int statement = 0; statement < STATEMENT_COUNT; statement++, position += 17) {
        constant = constant * 1103515245 + 12345;
        unsigned mask = 256u << (constant >> 8) % 23;
        // test edi, mask; je +2; not edi; lea edi, [rdi * 5 + constant]
        memcpy(position, "\xf7\xc7mask\x74\x02\xf7\xd7\x8d\xbc\xbf", 13);
        memcpy(position + 2, &mask, sizeof mask);
        memcpy(position + 13, &constant, sizeof constant);
    }
    memcpy(position, "\x89\xf8\xc3", 3); // mov eax, edi; ret
}

static void *wait_for_events(void *is_timer) {
    for (char input;;) is_timer ? usleep(10000) : recv(descriptor, &input, 1, 0);
    return NULL;
}

int main(int, char **arguments) {
    code = mmap(NULL, FUNCTION_COUNT * FUNCTION_BYTES, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int index = 0; index < FUNCTION_COUNT; index++) generate_function(index);
    descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}, {0}};
    if (bind(descriptor, (struct sockaddr *)&address, sizeof address) != 0) return 1;
    char text[64];
    recvfrom(descriptor, text, sizeof text, 0, (struct sockaddr *)&address, &(socklen_t){sizeof address});
    for (long is_timer = 0; is_timer < 2; is_timer++) pthread_create(&(pthread_t){0}, NULL, wait_for_events, (void *)is_timer);
    int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){{0, 33333333}, {0, 33333333}}, NULL);
    for (long tick = 0, call_count = atol(arguments[1]) * CALLS_PER_ROUND; read(timer, text, 8) == 8; tick++) {
        generate_function(tick * 7919 % FUNCTION_COUNT);
        unsigned state = 1;
        for (long index = 0; index < call_count; index++)
            state = ((unsigned (*)(unsigned))(code + index % FUNCTION_COUNT * FUNCTION_BYTES))(state);
        sendto(descriptor, text, sprintf(text, "%ld %u", tick, state), 0, (struct sockaddr *)&address, sizeof address);
    }
}
