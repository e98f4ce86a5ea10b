// Like background_job.c, with a job that searches paths over terrain with virtual costs.
//
//   background_job ROUNDS PORT
#include <netinet/in.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <memory>
#include <queue>
#include <string>
#include <string_view>
#include <thread>
#include <unordered_map>
#include <vector>

using namespace std::chrono_literals;

constexpr int GRID_SIZE = 100;

struct Terrain {
    virtual ~Terrain() = default;
    virtual int get_cost(int x, int y) const = 0;
};

struct Road : Terrain {
    int get_cost(int, int) const override { return 1; }
};

struct Hill : Terrain {
    int get_cost(int x, int y) const override { return 4 + std::lround(3 * std::sin(x * 0.3 + y)); }
};

static long find_path_cost(unsigned seed) {
    std::vector<std::unique_ptr<Terrain>> cells;
    for (int index = 0; index < GRID_SIZE * GRID_SIZE; index++) {
        seed = seed * 1664525 + 1013904223;
        if (seed >> 30 == 0) cells.push_back(std::make_unique<Road>());
        else cells.push_back(std::make_unique<Hill>());
    }
    using Entry = std::pair<int, int>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    std::unordered_map<int, int> costs{{0, 0}};
    for (queue.emplace(0, 0); !queue.empty();) {
        auto [cost, index] = queue.top();
        queue.pop();
        for (auto [dx, dy] : {Entry{1, 0}, {-1, 0}, {0, 1}, {0, -1}}) {
            int x = index % GRID_SIZE + dx, y = index / GRID_SIZE + dy, next_index = y * GRID_SIZE + x;
            if (x < 0 || y < 0 || x >= GRID_SIZE || y >= GRID_SIZE) continue;
            int next_cost = cost + cells[next_index]->get_cost(x, y);
            auto [entry, is_new] = costs.try_emplace(next_index, next_cost);
            if (is_new || next_cost < entry->second) queue.emplace(entry->second = next_cost, next_index);
        }
    }
    std::vector<std::string> names;
    for (int index = 0; index < 4000; index++) names.push_back("entity" + std::to_string(index * 7919 % 4000));
    std::sort(names.begin(), names.end());
    return costs[GRID_SIZE * GRID_SIZE - 1] + names[77].size();
}

int main(int, char **arguments) {
    std::atomic<long> requested_count = 0, finished_count = 0, result = 0;
    int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
    sockaddr_in address{AF_INET, htons(std::stoi(arguments[2])), {htonl(INADDR_LOOPBACK)}, {}}, player{};
    if (bind(descriptor, reinterpret_cast<sockaddr *>(&address), sizeof address) != 0) return 1;
    std::thread worker([&, round_count = std::stoi(arguments[1])] {
        for (;; std::this_thread::sleep_for(10ms)) {
            if (finished_count == requested_count) continue;
            long total = 0;
            for (int round = 0; round < round_count; round++) total += find_path_cost(round);
            result = total;
            finished_count++;
        }
    });
    auto *player_address = reinterpret_cast<sockaddr *>(&player);
    for (auto tick_time = std::chrono::steady_clock::now();;) {
        std::this_thread::sleep_until(tick_time += 1'000'000'000ns / 30);
        char input[64];
        socklen_t address_bytes = sizeof player;
        for (ssize_t length; (length = recvfrom(descriptor, input, sizeof input, 0, player_address, &address_bytes)) >= 0;)
            requested_count += std::string_view(input, length) == "job";
        long job_count = finished_count;
        std::string update = std::to_string(job_count) + " " + std::to_string(result);
        if (player.sin_port) sendto(descriptor, update.data(), update.size(), 0, player_address, sizeof player);
    }
}
