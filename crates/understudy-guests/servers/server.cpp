// The tick server in C++, with a thread for each connection. All threads update one value without
// synchronisation, and that value is in every update.
#include "../programs/check.h"
#include <chrono>
#include <map>
#include <mutex>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <random>
#include <thread>

namespace {

constexpr uint64_t MODULUS = 1'000'000'007;

struct Player {
    sockaddr_in address;
    uint64_t input_count, input_digest;
};

std::mutex players_mutex;
// The key is the descriptor, and for a UDP player also its address.
std::map<std::pair<int, uint64_t>, Player> players;
volatile uint64_t racing_value;

void update_racing_value() {
    uint64_t value = racing_value;
    std::this_thread::yield();
    racing_value = value * 31 + std::hash<std::thread::id>()(std::this_thread::get_id());
}

int bind_socket(int type, int port) {
    int descriptor = socket(AF_INET, type, 0);
    sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    CHECK(bind(descriptor, reinterpret_cast<sockaddr *>(&address), sizeof address) == 0);
    return descriptor;
}

void apply_input(int descriptor, const sockaddr_in &address, const char *line) {
    update_racing_value();
    std::lock_guard lock(players_mutex);
    Player &player = players[{descriptor, uint64_t{address.sin_addr.s_addr} << 16 | address.sin_port}];
    player = {address, player.input_count + 1, (player.input_digest * 31 + atol(line)) % MODULUS};
}

void receive_datagrams(int descriptor) {
    for (;;) {
        char line[64] = {};
        sockaddr_in address;
        socklen_t length = sizeof address;
        if (recvfrom(descriptor, line, sizeof line - 1, 0, reinterpret_cast<sockaddr *>(&address), &length) > 0)
            apply_input(descriptor, address, line);
    }
}

void receive_stream(int descriptor) {
    int is_enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    FILE *stream = fdopen(descriptor, "r");
    for (char line[64]; fgets(line, sizeof line, stream);) apply_input(descriptor, {}, line);
    std::lock_guard lock(players_mutex);
    players.erase({descriptor, 0});
    fclose(stream);
}

void accept_connections(int listener) {
    for (int descriptor; (descriptor = accept(listener, nullptr, nullptr)) >= 0;)
        std::thread(receive_stream, descriptor).detach();
}

} // namespace

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    int listener = bind_socket(SOCK_STREAM, atoi(arguments[1]));
    CHECK(listen(listener, SOMAXCONN) == 0);
    std::thread(accept_connections, listener).detach();
    std::thread(receive_datagrams, bind_socket(SOCK_DGRAM, atoi(arguments[1]))).detach();
    dprintf(1, "ready\n");

    std::random_device random_device;
    auto deadline = std::chrono::steady_clock::now();
    for (uint64_t tick = 1, state = 0;; tick++) {
        std::this_thread::sleep_until(deadline += std::chrono::nanoseconds(1'000'000'000 / 30));
        std::thread workers[] = {std::thread(update_racing_value), std::thread(update_racing_value)};
        for (std::thread &worker : workers) worker.join();
        uint64_t noise = (racing_value + random_device()) % MODULUS;
        state = (state * 31 + noise) % MODULUS;
        std::lock_guard lock(players_mutex);
        for (const auto &[key, player] : players) {
            char line[128];
            int length = sprintf(line, "%lu %lu %lu %lu %lu\n", tick, noise, state, player.input_count, player.input_digest);
            sendto(key.first, line, length, MSG_NOSIGNAL, reinterpret_cast<const sockaddr *>(&player.address),
                   key.second ? sizeof player.address : 0);
        }
    }
}
