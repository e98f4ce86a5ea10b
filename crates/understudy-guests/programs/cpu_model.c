// Code that is selected by the vendor or the model of the CPU runs, and all descriptions of the CPU agree.
#include "check.h"
#include <cpuid.h>
#include <x86intrin.h>

static __attribute__((target("sse4a"), noinline)) uint64_t extract_with_sse4a(uint64_t word) {
    return _mm_cvtsi128_si64(_mm_extracti_si64(_mm_cvtsi64_si128(word), 12, 20));
}

static __attribute__((target("bmi2"), noinline)) uint64_t extract_with_bmi2(uint64_t word) {
    return _pext_u64(word, 0xfffUL << 20);
}

static void check_dispatch(void) {
    volatile uint64_t word = 0x1122334455667788;
    bool is_amd = __builtin_cpu_is("amd");
    CHECK(is_amd != !!__builtin_cpu_is("intel") && is_amd == !!__builtin_cpu_supports("sse4a"));
    CHECK(is_amd ? __builtin_cpu_is("amdfam17h") : __builtin_cpu_is("corei7"));
    if (is_amd) CHECK(extract_with_sse4a(word) == 0x556);
    if (is_amd || __builtin_cpu_is("haswell") || __builtin_cpu_is("broadwell")) {
        CHECK(__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2"));
        CHECK(extract_with_bmi2(word) == 0x556);
    }
}

static long read_cpuinfo_field(const char *name) {
    const char *line = strstr(read_text("/proc/cpuinfo"), name);
    CHECK(line);
    return atol(strchr(line, ':') + 1);
}

static void check_signature(void) {
    unsigned eax, ebx, ecx, edx;
    __cpuid(1, eax, ebx, ecx, edx);
    CHECK(read_cpuinfo_field("cpu family\t") == (eax >> 8 & 0xf) + (eax >> 20 & 0xff));
    CHECK(read_cpuinfo_field("model\t") == ((eax >> 12 & 0xf0) | (eax >> 4 & 0xf)));
    CHECK(!!strstr(read_text("/proc/cpuinfo"), " sse4a ") == !!__builtin_cpu_supports("sse4a"));
}

// The C library reads the leaves that the vendor defines.
static void check_caches(void) {
    const int names[] = {_SC_LEVEL1_DCACHE_SIZE, _SC_LEVEL1_ICACHE_SIZE, _SC_LEVEL2_CACHE_SIZE, _SC_LEVEL3_CACHE_SIZE};
    for (size_t index = 0; index < COUNT_ELEMENTS(names); index++) {
        char path[64];
        snprintf(path, sizeof path, "/sys/devices/system/cpu/cpu0/cache/index%zu/size", index);
        CHECK(sysconf(names[index]) == 1024 * atol(read_text(path)));
    }
    CHECK(sysconf(_SC_LEVEL1_DCACHE_LINESIZE) == 64 && sysconf(_SC_LEVEL1_DCACHE_ASSOC) == 8);
}

static __attribute__((target("xsave"))) void check_enabled_components(void) {
    unsigned eax, ebx, ecx, edx;
    __cpuid_count(0xd, 0, eax, ebx, ecx, edx);
    CHECK((uint64_t)_xgetbv(0) == ((uint64_t)edx << 32 | eax));
}

int main(void) {
    check_dispatch();
    check_signature();
    check_caches();
    check_enabled_components();
    end_step();
    check_dispatch();
}
