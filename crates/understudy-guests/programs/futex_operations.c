// Requeue moves waiters between futexes, a bitset selects waiters, and a wait times out.
#include "check.h"
#include <linux/futex.h>

static uint32_t source, target;

static long call_futex(uint32_t *word, int operation, long value, long argument, uint32_t *other_word, long last) {
    return syscall(SYS_futex, word, operation | FUTEX_PRIVATE_FLAG, value, argument, other_word, last);
}

static void *wait_on_source(void *bits) {
    CHECK(call_futex(&source, FUTEX_WAIT_BITSET, 0, 0, NULL, (long)bits) == 0);
    return NULL;
}

int main(void) {
    pthread_t threads[4];
    for (long index = 0; index < 4; index++) threads[index] = start_thread(wait_on_source, (void *)(1L << index));
    for (long moved_count = 0; moved_count < 4; end_step())
        moved_count += call_futex(&source, FUTEX_CMP_REQUEUE, 0, 4, &target, 0);
    CHECK_ERRNO(call_futex(&source, FUTEX_CMP_REQUEUE, 0, 4, &target, 1), EAGAIN);
    PRINT_PORTABLE(call_futex(&source, FUTEX_WAKE, 4, 0, NULL, 0));
    PRINT_PORTABLE(call_futex(&target, FUTEX_WAKE_BITSET, 4, 0, NULL, 1 << 2));
    join_thread(threads[2]);
    PRINT_PORTABLE(call_futex(&source, FUTEX_WAKE_OP, 1, 4, &target, FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_EQ, 0)));
    PRINT_PORTABLE(target);
    CHECK_ERRNO(call_futex(&source, FUTEX_WAIT, 0, (long)&(struct timespec){0, 3 * MILLISECOND}, NULL, 0), ETIMEDOUT);
    CHECK_ERRNO(call_futex(&source, FUTEX_WAIT, 1, 0, NULL, 0), EAGAIN);
}
