// Executes `rdrand` or `lsl` without asking cpuid, and prints the result three sleeps later.
#include "check.h"

// The selector of the segment whose limit Linux sets to the CPU number.
#define CPU_NUMBER_SELECTOR 0x7b

int main(int, char **arguments) {
    static volatile uint64_t stored_value;
    uint64_t value;
    dprintf(1, "before\n");
    end_step();
    if (strcmp(arguments[1], "rdrand") == 0)
        __asm__ volatile("1: rdrand %0; jnc 1b" : "=r"(value));
    else
        __asm__ volatile("lsl %k1, %k0" : "=r"(value) : "r"(CPU_NUMBER_SELECTOR));
    stored_value = value;
    for (int index = 0; index < 3; index++) end_step();
    PRINT_HOST_SPECIFIC(stored_value);
    end_step();
}
