// A 30 Hz game server on UDP and TCP port 7000 whose outputs expose any rollback, fork or lost input.
//
// Each tick mixes randomness, three clocks, all inputs and its memory into a hash chain. The server
// does not deduplicate or reorder inputs. record.py decodes the messages.
//
// Usage: game ARENA_MIB DRIFT_INTERVAL_TICKS (0 disables the untrappable rdrand)
//
// GAME_LOOP selects a UDP-only loop with an exact tick rate and no replies: `collect` reads inputs
// as they arrive, and `drain` sleeps and reads them once per tick. game_backend.h and game_files.h
// describe the other variables.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

enum { PORT = 7000, MAX_PLAYERS = 256, PAGE_WORDS = 512, MAX_PADDING = 4096, EXIT_CODE = 7 };
enum { KIND_TICK, KIND_REPLY, KIND_FINAL, KIND_CORRUPT_MEMORY };
enum { REPLY_INTERVAL = 8, PAGES_PER_TICK = 16, TICK_NS = 33333333, SCRATCH_PAGES = 128 };

struct input {
    uint64_t player_id, sequence, value, is_exit_request;
};

struct update {
    uint64_t padding_length, kind, instance_id, index, tick, chain, entropy, monotonic_ns,
        realtime_ns, player_id, applied_count, input_digest;
};

struct player {
    int is_active;
    int tcp_socket;  // -1 for a UDP player
    struct sockaddr_in address;
    uint64_t id, update_count, applied_count, input_digest;
    struct input partial_input;
    size_t partial_length;
    char *output;  // Unbounded: a scenario produces a few MiB at most.
    size_t output_length;
};

static struct player players[MAX_PLAYERS];
static size_t player_count, page_count;
static struct update state;
static uint64_t world_digest, *arena, *page_sums;
static uint64_t *scratch, scratch_values[SCRATCH_PAGES];
static int udp_socket;
static const char *fixed_loop;  // The value of GAME_LOOP, or NULL.
static volatile sig_atomic_t is_exiting, signal_count;
// A scenario finds this page by its marker, and changes `value` in one replica. With the highest
// bit set, each later tick reports the damage to the players.
static volatile struct {
    uint64_t marker[2], value;
} drift_source __attribute__((aligned(4096)));

static void require_success(int is_successful, const char *operation) {
    if (!is_successful) {
        perror(operation);
        exit(1);
    }
}

static uint64_t mix_hash(uint64_t hash, uint64_t value) {
    hash = (hash ^ value) * 0x9e3779b97f4a7c15u + 1;
    return hash ^ (hash >> 29);
}

#include "game_backend.h"
#include "game_files.h"

static uint64_t read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (uint64_t)time.tv_sec * 1000000000u + (uint64_t)time.tv_nsec;
}

static uint64_t read_random(void) {
    uint64_t value;
    require_success(getrandom(&value, sizeof value, 0) == sizeof value, "getrandom");
    return value;
}

static uint64_t sum_page(size_t page) {
    uint64_t sum = 0;
    for (size_t word = 0; word < PAGE_WORDS; word++) sum += arena[page * PAGE_WORDS + word];
    return sum;
}

static void *map_pages(void *address, size_t count) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | (address != NULL ? MAP_FIXED : 0);
    void *pages = mmap(address, count * PAGE_WORDS * 8, PROT_READ | PROT_WRITE, flags, -1, 0);
    require_success(pages != MAP_FAILED, "mmap");
    return pages;
}

// Writes, zeroes, discards or remaps one page, so that an old copy has pages that must be cleared.
static void change_scratch_page(uint64_t entropy) {
    size_t index = entropy % SCRATCH_PAGES;
    uint64_t *page = scratch + index * PAGE_WORDS;
    scratch_values[index] = 0;
    switch (entropy / SCRATCH_PAGES % 6) {
        case 0: *page = 0; break;
        case 1: require_success(madvise(page, PAGE_WORDS * 8, MADV_DONTNEED) == 0, "madvise"); break;
        case 2: map_pages(page, 1); break;
        default: *page = scratch_values[index] = entropy;
    }
}

// Checks every scratch page, and with `is_arena_included` every page of the arena.
static int is_memory_intact(int is_arena_included) {
    for (size_t index = 0; index < SCRATCH_PAGES; index++)
        if (scratch[index * PAGE_WORDS] != scratch_values[index]) return 0;
    for (size_t page = 0; is_arena_included && page < page_count; page++)
        if (sum_page(page) != page_sums[page]) return 0;
    return 1;
}

static void flush_output(struct player *player) {
    ssize_t length = send(player->tcp_socket, player->output, player->output_length, MSG_NOSIGNAL);
    if (length <= 0) return;
    player->output_length -= (size_t)length;
    memmove(player->output, player->output + length, player->output_length);
}

// Blocks until each TCP socket has accepted its pending output or has failed.
static void drain_outputs(void) {
    for (struct player *player = players; player < players + player_count; player++) {
        struct pollfd socket = {player->tcp_socket, POLLOUT, 0};
        while (player->is_active && player->output_length > 0 &&
               (poll(&socket, 1, -1) < 0 || socket.revents == POLLOUT))
            flush_output(player);
    }
}

static void send_update(struct player *player, uint64_t kind) {
    char message[sizeof(struct update) + MAX_PADDING];
    struct update update = state;
    update.kind = kind;
    update.index = ++player->update_count;
    update.player_id = player->id;
    update.applied_count = player->applied_count;
    update.input_digest = player->input_digest;
    update.padding_length = state.chain % (state.tick % 16 == 0 ? MAX_PADDING : 400);
    memcpy(message, &update, sizeof update);
    memset(message + sizeof update, (int)(state.chain >> 56), update.padding_length);
    size_t length = sizeof update + update.padding_length;
    if (player->tcp_socket < 0) {
        sendto(udp_socket, message, length, 0, (struct sockaddr *)&player->address,
               sizeof player->address);
        return;
    }
    player->output = realloc(player->output, player->output_length + length);
    require_success(player->output != NULL, "realloc");
    memcpy(player->output + player->output_length, message, length);
    player->output_length += length;
    flush_output(player);
}

static void apply_input(struct player *player, const struct input *input) {
    player->id = input->player_id;
    player->applied_count++;
    player->input_digest = mix_hash(mix_hash(player->input_digest, input->sequence), input->value);
    world_digest = mix_hash(world_digest, player->input_digest);
    if (input->is_exit_request) is_exiting = 1;
    if (!fixed_loop && input->sequence % REPLY_INTERVAL == 0) send_update(player, KIND_REPLY);
}

static struct player *add_player(int tcp_socket, struct sockaddr_in address) {
    require_success(player_count < MAX_PLAYERS, "MAX_PLAYERS exceeded");
    players[player_count] =
        (struct player){.is_active = 1, .tcp_socket = tcp_socket, .address = address};
    return &players[player_count++];
}

static struct player *find_udp_player(struct sockaddr_in address) {
    for (struct player *player = players; player < players + player_count; player++)
        if (player->tcp_socket < 0 && player->address.sin_port == address.sin_port &&
            player->address.sin_addr.s_addr == address.sin_addr.s_addr)
            return player;
    return add_player(-1, address);
}

static void receive_datagrams(void) {
    struct input input;
    struct sockaddr_in address;
    socklen_t length = sizeof address;
    while (recvfrom(udp_socket, &input, sizeof input, 0, (struct sockaddr *)&address, &length) > 0)
        apply_input(find_udp_player(address), &input);
}

static void receive_stream(struct player *player) {
    ssize_t length;
    while ((length = read(player->tcp_socket,
                          (char *)&player->partial_input + player->partial_length,
                          sizeof(struct input) - player->partial_length)) > 0) {
        player->partial_length = (player->partial_length + (size_t)length) % sizeof(struct input);
        if (player->partial_length == 0) apply_input(player, &player->partial_input);
    }
    if (length == 0 || errno != EAGAIN) {
        close(player->tcp_socket);
        player->is_active = 0;
    }
}

__attribute__((target("rdrnd"))) static uint64_t read_hardware_random(void) {
    unsigned long long value = 0;
    _rdrand64_step(&value);
    return value;
}

static void run_tick(uint64_t kind, uint64_t drift_interval, FILE *tick_file) {
    state.tick++;
    state.monotonic_ns = read_clock(CLOCK_MONOTONIC);
    state.realtime_ns = read_clock(CLOCK_REALTIME);
    uint64_t entropy = mix_hash(mix_hash(world_digest, read_random()), __rdtsc());
    entropy ^= drift_source.value;
    if (drift_source.value >> 63) kind = KIND_CORRUPT_MEMORY;
    if (drift_interval != 0 && state.tick % drift_interval == 0) entropy ^= read_hardware_random();
    for (int count = 0; count < PAGES_PER_TICK; count++) {
        size_t page = entropy % page_count;
        if (sum_page(page) != page_sums[page]) kind = KIND_CORRUPT_MEMORY;
        entropy = mix_hash(entropy, page_sums[page]);
        arena[page * PAGE_WORDS + entropy % PAGE_WORDS] += entropy;
        page_sums[page] += entropy;
    }
    if (!is_memory_intact(kind == KIND_FINAL) || !are_files_intact()) kind = KIND_CORRUPT_MEMORY;
    change_scratch_page(entropy);
    state.entropy = entropy;
    state.chain = mix_hash(mix_hash(state.chain, entropy), state.monotonic_ns ^ state.realtime_ns);
    printf("%lu %lu\n", state.tick, state.chain);
    fprintf(tick_file, "%lu %lu\n", state.tick, state.chain);
    fflush(NULL);
    exchange_backend_messages();
    for (struct player *player = players; player < players + player_count; player++)
        if (player->is_active && player->applied_count > 0) send_update(player, kind);
}

static int bind_socket(int type) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    int descriptor = socket(AF_INET, type | SOCK_NONBLOCK, 0);
    require_success(bind(descriptor, (struct sockaddr *)&address, sizeof address) == 0, "bind");
    return descriptor;
}

static void request_exit(int signal_number) { is_exiting = signal_number; }

static void count_signal(int signal_number) { signal_count += signal_number == SIGUSR1; }

static void write_signal_count(void) {
    FILE *file = fopen("signal_count", "w");
    require_success(file != NULL, "fopen signal_count");
    fprintf(file, "%d\n", signal_count);
    fclose(file);
}

static void allocate_arena(size_t mebibytes) {
    page_count = mebibytes * 256;
    arena = malloc(mebibytes << 20);
    page_sums = malloc(page_count * sizeof *page_sums);
    require_success(arena != NULL && page_sums != NULL, "malloc");
    scratch = map_pages(NULL, SCRATCH_PAGES);
    uint64_t seed = read_random();
    for (size_t word = 0; word < page_count * PAGE_WORDS; word++) arena[word] = mix_hash(seed, word);
    for (size_t page = 0; page < page_count; page++) page_sums[page] = sum_page(page);
}

static void run_fixed_loop(uint64_t drift_interval, FILE *tick_file) {
    uint64_t deadline_ns = read_clock(CLOCK_MONOTONIC);
    while (!is_exiting) {
        receive_datagrams();
        uint64_t now_ns = read_clock(CLOCK_MONOTONIC);
        if (now_ns >= deadline_ns) {
            run_tick(KIND_TICK, drift_interval, tick_file);
            deadline_ns += TICK_NS;
        } else if (strcmp(fixed_loop, "drain") == 0) {
            struct timespec deadline = {deadline_ns / 1000000000, deadline_ns % 1000000000};
            clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
        } else {
            struct timespec timeout = {0, deadline_ns - now_ns};
            ppoll(&(struct pollfd){udp_socket, POLLIN, 0}, 1, &timeout, NULL);
        }
    }
}

static void run_replying_loop(uint64_t drift_interval, FILE *tick_file) {
    int listener = bind_socket(SOCK_STREAM);
    require_success(listen(listener, 64) == 0, "listen");

    uint64_t deadline_ns = read_clock(CLOCK_MONOTONIC);
    while (!is_exiting) {
        uint64_t now_ns = read_clock(CLOCK_MONOTONIC);
        if (now_ns >= deadline_ns) {
            run_tick(KIND_TICK, drift_interval, tick_file);
            deadline_ns = now_ns + TICK_NS;
        }
        struct pollfd sockets[2 + MAX_PLAYERS] = {{udp_socket, POLLIN, 0}, {listener, POLLIN, 0}};
        size_t polled_count = player_count;
        for (size_t index = 0; index < polled_count; index++) {
            struct player *player = &players[index];
            sockets[2 + index].fd = player->is_active ? player->tcp_socket : -1;
            sockets[2 + index].events = POLLIN | (player->output_length > 0 ? POLLOUT : 0);
        }
        if (poll(sockets, 2 + polled_count, (int)((deadline_ns - now_ns) / 1000000 + 1)) <= 0)
            continue;
        if (sockets[0].revents) receive_datagrams();
        if (sockets[1].revents) {
            int connection = accept4(listener, NULL, NULL, SOCK_NONBLOCK);
            if (connection >= 0) add_player(connection, (struct sockaddr_in){0});
        }
        for (size_t index = 0; index < polled_count; index++) {
            if (sockets[2 + index].revents & POLLOUT) flush_output(&players[index]);
            if (sockets[2 + index].revents & ~POLLOUT) receive_stream(&players[index]);
        }
    }
}

int main(int argument_count, char **arguments) {
    require_success(argument_count == 3, "usage: game ARENA_MIB DRIFT_INTERVAL_TICKS");
    allocate_arena(strtoul(arguments[1], NULL, 10));
    uint64_t drift_interval = strtoul(arguments[2], NULL, 10);
    state.instance_id = read_random();
    drift_source.marker[0] = mix_hash(1, 2);
    drift_source.marker[1] = mix_hash(3, 4);
    signal(SIGTERM, request_exit);
    signal(SIGUSR1, count_signal);
    FILE *tick_file = fopen("ticks.log", "w");
    require_success(tick_file != NULL, "fopen ticks.log");
    udp_socket = bind_socket(SOCK_DGRAM);
    fixed_loop = getenv("GAME_LOOP");
    (fixed_loop ? run_fixed_loop : run_replying_loop)(drift_interval, tick_file);
    run_tick(KIND_FINAL, 0, tick_file);
    drain_outputs();
    write_signal_count();
    return EXIT_CODE;
}
