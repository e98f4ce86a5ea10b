// Two threads take turns by spinning on memory, and wait for a third that sleeps.
#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int turn, lock = 1;

static __attribute__((noinline)) int load_turn(void) {
    return __atomic_load_n(&turn, __ATOMIC_ACQUIRE);
}

// The runtime single-steps the first instructions after a spin, which must not show.
static __attribute__((noinline)) void check_flags_and_syscall(void) {
    long flags, result = SYS_getppid;
    asm volatile("sub $128, %%rsp; pushfq; pop %1; add $128, %%rsp; syscall; cmp $4096, %%rax"
                 : "+a"(result), "=&r"(flags) : : "rcx", "r11");
    assert(!(flags & 0x100) && result == 1);
}

static void *take_turns(void *parity) {
    for (int value = (long)parity; value < 6; value += 2) {
        while (load_turn() != value) asm volatile(".rept 30; pause; .endr");
        check_flags_and_syscall();
        __atomic_store_n(&turn, value + 1, __ATOMIC_RELEASE);
    }
    return NULL;
}

static void *release_lock(void *unused) {
    (void)unused;
    for (int round = 0; round < 20; round++) usleep(5000);
    __atomic_store_n(&lock, 0, __ATOMIC_RELEASE);
    return NULL;
}

int main(void) {
    pthread_t partner, sleeper;
    for (int round = 0; round < 50; round++) check_flags_and_syscall();
    pthread_create(&partner, NULL, take_turns, (void *)1);
    take_turns(0);
    pthread_join(partner, NULL);
    pthread_create(&sleeper, NULL, release_lock, NULL);
    while (__atomic_exchange_n(&lock, 1, __ATOMIC_ACQUIRE)) {}
    printf("%d\n", turn);
}
