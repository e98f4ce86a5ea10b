// A UDP server of 30 Hz whose tick runs ROUNDS rounds, beside a receiver thread and a timer thread. Each update holds
// the tick number and the result of the tick, which depends only on ROUNDS. The first datagram starts the ticks.
//
//   busy_ticks ROUNDS PORT
#include <netinet/in.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <map>
#include <string>
#include <thread>
#include <vector>

using namespace std::chrono_literals;

static long run_round(int round) {
    std::map<int, std::vector<int>> cells;
    for (int index = 0; index < 1000; index++) cells[(index * 7919 + round) % 97].push_back(index * 31 % 1009);
    long total = 0;
    for (auto &[cell, members] : cells) {
        std::sort(members.begin(), members.end());
        total += cell * members.front() + std::to_string(members.back()).size();
    }
    return total;
}

int main(int, char **arguments) {
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0), round_count = std::stoi(arguments[1]);
    sockaddr_in address{AF_INET, htons(std::stoi(arguments[2])), {htonl(INADDR_LOOPBACK)}, {}}, player{};
    auto *player_address = reinterpret_cast<sockaddr *>(&player);
    if (bind(descriptor, reinterpret_cast<sockaddr *>(&address), sizeof address) != 0) return 1;
    char input;
    socklen_t address_bytes = sizeof player;
    recvfrom(descriptor, &input, 1, 0, player_address, &address_bytes);
    std::atomic<long> event_count = 0;
    std::thread receiver([&] { while (recv(descriptor, &input, 1, 0) >= 0) event_count++; });
    std::thread timer([&] { for (;; event_count++) std::this_thread::sleep_for(10ms); });
    auto tick_time = std::chrono::steady_clock::now();
    for (long tick = 0;; tick++) {
        tick_time = std::max(tick_time + 1'000'000'000ns / 30, std::chrono::steady_clock::now());
        std::this_thread::sleep_until(tick_time);
        long total = 0;
        for (int round = 0; round < round_count; round++) total += run_round(round);
        std::string update = std::to_string(tick) + " " + std::to_string(total);
        sendto(descriptor, update.data(), update.size(), 0, player_address, sizeof player);
    }
}
