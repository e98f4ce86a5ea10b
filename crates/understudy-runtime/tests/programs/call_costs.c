// Repeats the operation that the first argument names as often as the second says.
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long count;
static int turn;

static void *alternate_turns(void *parity) {
    for (long index = 0; index < count; index++) {
        while (turn != (long)parity) syscall(SYS_futex, &turn, FUTEX_WAIT, !parity, NULL);
        __atomic_store_n(&turn, !parity, __ATOMIC_SEQ_CST);
        syscall(SYS_futex, &turn, FUTEX_WAKE, 1);
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 2) return 2;
    const char *operation = arguments[1];
    struct timespec time;
    count = atol(arguments[2]);
    if (strcmp(operation, "syscall") == 0) {
        while (count--) syscall(SYS_getppid);
    } else if (strcmp(operation, "unpatched-syscall") == 0) {
        // A branch cannot be moved, so this site always traps.
        while (count--) {
            long number = SYS_getppid;
            asm volatile("syscall; jmp 1f; 1:" : "+a"(number) : : "rcx", "r11");
        }
    } else if (strcmp(operation, "write") == 0) {
        int descriptor = open("/dev/null", O_WRONLY);
        while (count--) write(descriptor, "x", 1);
    } else if (strcmp(operation, "clock") == 0) {
        while (count--) clock_gettime(CLOCK_MONOTONIC, &time);
    } else if (strcmp(operation, "clock-syscall") == 0) {
        while (count--) syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
    } else if (strcmp(operation, "futex-round-trip") == 0) {
        pthread_t thread;
        pthread_create(&thread, NULL, alternate_turns, (void *)1);
        alternate_turns(0);
    } else {
        // Generated code turns the hardware traps on.
        if (strcmp(operation, "step-with-traps") == 0) {
            mmap(NULL, 4096, PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        }
        while (count--) usleep(1000);
    }
}
