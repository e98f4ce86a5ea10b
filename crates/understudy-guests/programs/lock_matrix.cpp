// Pollers keep taking a lock that the main thread needs for each tick. Exits with 1 if the main thread starves.
// Usage: lock_matrix LOCK WAITER POLLER POLLER_COUNT
#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <semaphore.h>
#include <shared_mutex>
#include <string>
#include <thread>
#include <unistd.h>
#include <vector>

constexpr int TICK_COUNT = 24, MAX_SLEEP_COUNT = 2000;

static std::atomic<int> word, permit_count{1}, reader_bias{64}, owner_count, finished_job_count;
static std::atomic<bool> is_locked, is_available{true};
static std::mutex mutex;
static std::shared_mutex shared_mutex;
static std::condition_variable condition;
static pthread_spinlock_t spinlock;
static sem_t semaphore, job_semaphore;
static thread_local int thread_number = 1;
static volatile long retry_count;
static volatile bool is_stopped;
static auto shared_flag = std::make_shared<std::atomic<bool>>();

static bool try_shared_word() {
    int value = word;
    return value >= 0 && word.compare_exchange_strong(value, value + 1);
}
static bool try_replace_word(int expected, int desired) { return word.compare_exchange_strong(expected, desired); }
static bool try_subtract(std::atomic<int> &counter, int amount, int minimum = 0) {
    if (counter.fetch_sub(amount) >= minimum + amount) return true;
    counter += amount;
    return false;
}

struct Lock {
    const char *name;
    bool (*try_acquire)();
    void (*release)();
    // The pollers use these if the lock has a shared mode.
    bool (*try_acquire_shared)() = nullptr;
    void (*release_shared)() = nullptr;
};

static const Lock LOCKS[] = {
    {"exchange", [] { return !is_locked.exchange(true); }, [] { is_locked = false; }},
    {"inverted", [] { return is_available.exchange(false); }, [] { is_available = true; }},
    {"tested", [] { return is_available && is_available.exchange(false); }, [] { is_available = true; }},
    {"bit", [] { return !(word.fetch_or(1) & 1); }, [] { word = 0; }},
    {"inverted_bit", [] { return bool(permit_count.fetch_and(~1) & 1); }, [] { permit_count |= 1; }},
    {"permits", [] { return try_subtract(permit_count, 1); }, [] { permit_count++; }},
    {"entries", [] { return word++ == 0 || (word--, false); }, [] { word--; }},
    {"owner", [] { return try_replace_word(0, thread_number); }, [] { try_replace_word(thread_number, 0); }},
    {"checked", [] { return is_available.exchange(false); }, [] { if (is_available.exchange(true)) abort(); }},
    {"spinlock", [] { return !pthread_spin_trylock(&spinlock); }, [] { pthread_spin_unlock(&spinlock); }},
    {"trywait", [] { return !sem_trywait(&semaphore); }, [] { sem_post(&semaphore); }},
    {"trylock", [] { return mutex.try_lock(); }, [] { mutex.unlock(); }},
    {"readers", [] { return try_replace_word(0, -1); }, [] { word = 0; }, try_shared_word, [] { word--; }},
    {"additive", [] { return try_replace_word(0, -64); }, [] { word += 64; },
     [] { return word++ >= 0 || (word--, false); }, [] { word--; }},
    {"biased", [] { return try_subtract(reader_bias, 64); }, [] { reader_bias += 64; },
     [] { return try_subtract(reader_bias, 1); }, [] { reader_bias++; }},
    // With -O0, only a trial shows which value is free.
    {"negative", [] { return try_subtract(reader_bias, 128, -64); }, [] { reader_bias += 128; },
     [] { return try_subtract(reader_bias, 1, -64); }, [] { reader_bias++; }},
    {"try_rwlock", [] { return shared_mutex.try_lock(); }, [] { shared_mutex.unlock(); },
     [] { return shared_mutex.try_lock_shared(); }, [] { shared_mutex.unlock_shared(); }},
    {"mutex", [] { return mutex.lock(), true; }, [] { mutex.unlock(); }},
    {"semaphore", [] { return !sem_wait(&semaphore); }, [] { sem_post(&semaphore); }},
    {"rwlock", [] { return shared_mutex.lock(), true; }, [] { shared_mutex.unlock(); }},
    {"condition",
     [] {
         std::unique_lock guard(mutex);
         condition.wait(guard, [] { return !is_locked; });
         return is_locked = true;
     },
     [] {
         std::lock_guard{mutex}, is_locked = false;
         condition.notify_one();
     }},
};

struct Waiter {
    const char *name;
    void (*back_off)(int &sleep_count);
};

static const Waiter WAITERS[] = {
    {"spin", [](int &) {}},
    {"pause", [](int &) { __builtin_ia32_pause(); }},
    {"count", [](int &) { retry_count = retry_count + 1; }},
    {"yield", [](int &) { sched_yield(); }},
    {"clock", [](int &) { std::chrono::steady_clock::now(); }},
    {"sleep", [](int &sleep_count) { if (usleep(500) || ++sleep_count == MAX_SLEEP_COUNT) _exit(1); }},
};

static Lock lock;
static Waiter waiter;

template <typename Entry, size_t COUNT> static Entry find_entry(const Entry (&entries)[COUNT], std::string name) {
    auto entry = std::find_if(entries, entries + COUNT, [&](auto &entry) { return name == entry.name; });
    if (entry == entries + COUNT) _exit(2);
    return *entry;
}

static void acquire_lock(bool (*try_acquire)()) {
    for (int sleep_count = 0; !try_acquire();) waiter.back_off(sleep_count);
}

struct Poller {
    const char *name;
    void (*run_under_lock)();
    void (*run_after_release)();
};

static const Poller POLLERS[] = {
    {"plain", [] {}, [] {}},
    {"delay", [] {}, [] { for (int index = 0; index < 8; index++) __builtin_ia32_pause(); }},
    {"reference", [] { std::shared_ptr(shared_flag)->load(); }, [] {}},
    {"nested", [] { static std::mutex inner_mutex; std::lock_guard guard(inner_mutex); }, [] {}},
    {"sleep", [] { usleep(1000); }, [] {}},
    {"long_sleep", [] { static int count; if (usleep(20000) || ++count == MAX_SLEEP_COUNT) _exit(1); }, [] {}},
    {"dispatch", [] { usleep(1000); }, [] { sem_post(&job_semaphore); }},
};

int main(int, char **argv) {
    lock = find_entry(LOCKS, argv[1]), waiter = find_entry(WAITERS, argv[2]);
    Poller poller = find_entry(POLLERS, argv[3]);
    pthread_spin_init(&spinlock, 0), sem_init(&semaphore, 0, 1), sem_init(&job_semaphore, 0, 0);
    std::thread([] { while (!sem_wait(&job_semaphore)) {} }).detach();
    std::vector<std::thread> threads;
    for (int index = 0; index < atoi(argv[4]); index++)
        threads.emplace_back([=] {
            thread_number = 2 + index;
            for (bool is_done = false; !is_done; poller.run_after_release()) {
                acquire_lock(lock.try_acquire_shared ? lock.try_acquire_shared : lock.try_acquire);
                if (owner_count != 0) _exit(3);
                poller.run_under_lock();
                is_done = is_stopped;
                (lock.release_shared ? lock.release_shared : lock.release)();
            }
        });
    for (int tick = 1; tick <= TICK_COUNT; tick++) {
        usleep(10000);
        // A spin that has no relation to the lock.
        if (tick == TICK_COUNT / 2) {
            std::thread([] { finished_job_count++; }).detach();
            while (finished_job_count == 0) {}
        }
        acquire_lock(lock.try_acquire);
        owner_count++;
        is_stopped = tick == TICK_COUNT;
        owner_count--;
        lock.release();
    }
    for (auto &thread : threads) thread.join();
}
