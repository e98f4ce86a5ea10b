// Syscalls without a C library. The results go to the standard output, which a replay compares.
#include <sys/syscall.h>

static char bytes[4096];

static long call_kernel(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
    register long r10 asm("r10") = fourth, r8 asm("r8") = fifth, r9 asm("r9") = sixth;
    asm volatile("syscall"
                 : "+a"(number)
                 : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9)
                 : "rcx", "r11", "memory");
    return number;
}

#define CALL_PADDED(number, a, b, c, d, e, f, ...) \
    call_kernel(number, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))
#define CALL(...) CALL_PADDED(__VA_ARGS__, 0, 0, 0, 0, 0, 0)

static long print_result(long result) {
    CALL(SYS_write, 1, &result, sizeof result);
    return result;
}

static void print_bytes(long count) {
    if (print_result(count) > 0) CALL(SYS_write, 1, bytes, count);
}

// Prints the result of a syscall.
#define PRINT(...) print_result(CALL(__VA_ARGS__))
// Prints the result of a syscall and that many of `bytes`.
#define PRINT_BYTES(...) print_bytes(CALL(__VA_ARGS__))
