// The tick server in C, with one thread, edge-triggered epoll and a timerfd.
//
// The environment variable RDRAND selects a defect: `output` puts the result of that instruction in
// the updates from each SIGUSR1 until the next one, and `memory` only stores it.
#include "../programs/check.h"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#define MODULUS 1000000007
#define TICK_NANOSECONDS (1000 * MILLISECOND / 30)
// Players beyond this count are ignored.
#define MAX_PLAYER_COUNT 1024

struct player {
    int descriptor;
    // The address of a UDP player, or zeros.
    struct sockaddr_in address;
    uint64_t partial_value, input_count, input_digest;
};

static struct player players[MAX_PLAYER_COUNT];
static int player_count, epoll, udp_socket, listener, timer;
static uint64_t tick, state;
static volatile sig_atomic_t uses_rdrand;

static void toggle_rdrand(int, siginfo_t *, void *) { uses_rdrand = !uses_rdrand; }

static void watch_descriptor(int descriptor, void *source) {
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN | EPOLLET, {source}}) == 0);
}

static int bind_socket(int type, int port) {
    int descriptor = socket(AF_INET, type | SOCK_NONBLOCK, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CHECK(bind(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
    return descriptor;
}

static void apply_inputs(struct player *player, const char *bytes, ssize_t length) {
    for (ssize_t index = 0; index < length; index++) {
        if (bytes[index] != '\n') {
            player->partial_value = player->partial_value * 10 + bytes[index] - '0';
            continue;
        }
        player->input_count++;
        player->input_digest = (player->input_digest * 31 + player->partial_value) % MODULUS;
        player->partial_value = 0;
    }
}

static void receive_datagrams(void) {
    char bytes[64];
    struct sockaddr_in address;
    socklen_t address_length = sizeof address;
    ssize_t length;
    while ((length = recvfrom(udp_socket, bytes, sizeof bytes, 0, (struct sockaddr *)&address, &address_length)) >= 0) {
        int index = 0;
        while (index < player_count && memcmp(&players[index].address, &address, sizeof address) != 0) index++;
        if (index == MAX_PLAYER_COUNT) continue;
        if (index == player_count) players[player_count++] = (struct player){.descriptor = udp_socket, .address = address};
        apply_inputs(&players[index], bytes, length);
    }
}

static void accept_connections(void) {
    int descriptor;
    while (player_count < MAX_PLAYER_COUNT && (descriptor = accept4(listener, NULL, NULL, SOCK_NONBLOCK)) >= 0) {
        setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        players[player_count].descriptor = descriptor;
        watch_descriptor(descriptor, &players[player_count++]);
    }
}

static void receive_stream(struct player *player) {
    char bytes[4096];
    ssize_t length;
    while ((length = read(player->descriptor, bytes, sizeof bytes)) > 0) apply_inputs(player, bytes, length);
    if (length == 0 || errno != EAGAIN) {
        close(player->descriptor);
        player->input_count = 0;
    }
}

static uint64_t create_noise(void) {
    static volatile uint64_t hardware_value;
    uint64_t noise;
    CHECK(getrandom(&noise, sizeof noise, 0) == sizeof noise);
    if (uses_rdrand) {
        __asm__ volatile("1: rdrand %0; jnc 1b" : "=r"(hardware_value));
        if (strcmp(getenv("RDRAND"), "output") == 0) noise += hardware_value;
    }
    return (noise + read_clock(CLOCK_REALTIME) + __builtin_ia32_rdtsc() + (uintptr_t)&noise) % MODULUS;
}

static void run_tick(void) {
    uint64_t expiration_count, noise = create_noise();
    CHECK(read(timer, &expiration_count, sizeof expiration_count) > 0);
    tick++;
    state = (state * 31 + noise) % MODULUS;
    for (struct player *player = players; player < players + player_count; player++) {
        if (player->input_count == 0) continue;
        char line[128];
        int length = sprintf(line, "%lu %lu %lu %lu %lu\n", tick, noise, state, player->input_count, player->input_digest);
        socklen_t address_length = player->descriptor == udp_socket ? sizeof player->address : 0;
        sendto(player->descriptor, line, length, MSG_NOSIGNAL, (struct sockaddr *)&player->address, address_length);
    }
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    if (getenv("RDRAND")) install_handler(SIGUSR1, toggle_rdrand, 0);
    epoll = epoll_create1(0);
    udp_socket = bind_socket(SOCK_DGRAM, atoi(arguments[1]));
    listener = bind_socket(SOCK_STREAM, atoi(arguments[1]));
    timer = timerfd_create(CLOCK_MONOTONIC, 0);
    CHECK(listen(listener, SOMAXCONN) == 0);
    CHECK(timerfd_settime(timer, 0, &(struct itimerspec){{0, TICK_NANOSECONDS}, {0, TICK_NANOSECONDS}}, NULL) == 0);
    watch_descriptor(udp_socket, &udp_socket);
    watch_descriptor(listener, &listener);
    watch_descriptor(timer, &timer);
    dprintf(1, "ready\n");
    for (;;) {
        struct epoll_event events[64];
        int event_count = epoll_wait(epoll, events, COUNT_ELEMENTS(events), -1);
        for (int index = 0; index < event_count; index++) {
            void *source = events[index].data.ptr;
            if (source == &udp_socket) receive_datagrams();
            else if (source == &listener) accept_connections();
            else if (source == &timer) run_tick();
            else receive_stream(source);
        }
    }
}
