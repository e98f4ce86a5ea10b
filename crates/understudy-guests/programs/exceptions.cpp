// C++ exceptions unwind through a blocking call and across threads, and random_device works.
#include "check.h"
#include <execinfo.h>
#include <future>
#include <random>

static void check_backtrace(int, siginfo_t *, void *) {
    void *frames[16];
    // The unwinder must get through the signal frame to reach main and its callers.
    CHECK(backtrace(frames, 16) >= 5);
}

int main() {
    auto result = std::async(std::launch::async, [] {
        end_step();
        throw std::runtime_error("thrown in a thread");
    });
    while (result.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {}
    try {
        result.get();
    } catch (const std::exception &error) {
        dprintf(1, "%s\n", error.what());
    }
    PRINT_HOST_SPECIFIC(std::random_device()());
    install_handler(SIGUSR1, check_backtrace, 0);
    raise(SIGUSR1);
}
