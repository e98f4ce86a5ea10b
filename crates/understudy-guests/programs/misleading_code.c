// Bytes that look like `mov eax, imm32`, `syscall`, `cpuid` or `rdtsc` are part of other instructions
// or of a table among the code, and keep their meaning when the sites around them are patched.
#include "check.h"

extern const uint32_t table_in_code[2];
__asm__(".pushsection .text; table_in_code: .long 0x310fa20f, 0x050f050f; .popsection");

int main(void) {
    uint64_t sum = 0;
    for (int iteration = 0; iteration < 500; iteration++) {
        long result = SYS_getpid, tail;
        uint32_t operand;
        // The five bytes before the syscall read as `mov eax, SYS_gettid`.
        __asm__ volatile("movabs $0x000000bab8030201, %1; syscall; mov $0xa20f310f, %2"
                         : "+a"(result), "=&d"(tail), "=b"(operand)
                         :
                         : "rcx", "r11", "memory");
        CHECK(result == getpid());
        sum += tail + operand + table_in_code[iteration % 2];
        if (iteration % 100 == 0) end_step();
    }
    PRINT_PORTABLE(sum);
}
