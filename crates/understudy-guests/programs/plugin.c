// The library that dynamic_loading.c opens.
#include "check.h"
#include <x86intrin.h>

static __thread long call_count;

static __attribute__((constructor)) void initialize_plugin(void) { call_count = 10; }

long count_call(void) {
    PRINT_HOST_SPECIFIC(__rdtsc());
    return ++call_count;
}

// These bytes read as `cpuid`, so the page of the constructor gets a guard.
__asm__(".pushsection .text; .long 0xa20f; .popsection");
