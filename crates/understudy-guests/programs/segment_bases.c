// Each thread keeps its own gs base and rounding mode, although no syscall sets them.
#include "check.h"
#include <fenv.h>

static void *check_thread_state(void *rounding_mode) {
    long value = (long)rounding_mode + 1, loaded;
    __asm__ volatile("wrgsbase %0" : : "r"(&value) : "memory");
    CHECK(fesetround((long)rounding_mode) == 0);
    for (int index = 0; index < 3; index++) {
        end_step();
        __asm__ volatile("mov %%gs:0, %0" : "=r"(loaded));
        CHECK(loaded == value && fegetround() == (long)rounding_mode);
    }
    return NULL;
}

int main(void) {
    pthread_t thread = start_thread(check_thread_state, (void *)FE_UPWARD);
    check_thread_state((void *)FE_TOWARDZERO);
    join_thread(thread);
}
