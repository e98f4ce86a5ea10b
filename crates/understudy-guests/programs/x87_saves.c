// `fnstenv`, `fnsave` and `fxsave`, which the runtime emulates, store and change what the hardware does.
// The fields about the last x87 instruction depend on the host natively.
#include "check.h"

static void print_words(const uint16_t *words, size_t word_count) {
    for (size_t index = 0; index < word_count; index++) dprintf(1, "%x ", words[index]);
    dprintf(1, "\n");
}

static bool has_nonzero_word(const uint16_t *words, size_t word_count) {
    return word_count > 0 && (words[0] != 0 || has_nonzero_word(words + 1, word_count - 1));
}

int main(void) {
    static uint16_t environment[15], state[55], area[256] __attribute__((aligned(64))), extended[512] __attribute__((aligned(64)));
    uint16_t unmasked_control = 0x37b, masked_control = 0, reset_control = 0;
    long double value = 0;
    environment[14] = state[54] = area[255] = 0x5555;
    asm volatile("fldcw %[unmasked]; fldpi; fld1; fadd %%st(1), %%st;"
                 "fnstenv (%%rcx); fnstcw %[masked];"
                 "fld1; fstp %%st; fxsave64 %[area]; fld1; fstp %%st; xsave64 %[extended];"
                 "fld1; fstp %%st; fnsave %[state]; fnstcw %[reset];"
                 "frstor %[state]; fstpt %[value]; fninit"
                 : [masked] "=m"(masked_control), [reset] "=m"(reset_control), [value] "=m"(value),
                   [area] "+m"(area), [state] "+m"(state), [extended] "+m"(extended)
                 : [unmasked] "m"(unmasked_control), "c"(environment), "a"(1), "d"(0)
                 : "memory");
    CHECK(masked_control == 0x37f && reset_control == 0x37f && value > 4.14L && value < 4.15L);
    CHECK(environment[14] == 0x5555 && state[54] == 0x5555 && area[255] == 0x5555);
    print_words(environment, 6);
    print_words(state, 6);
    print_words(state + 14, 10);
    print_words(area, 3);
    print_words(area + 16, 5);
    PRINT_HOST_SPECIFIC(has_nonzero_word(environment + 6, 7));
    PRINT_HOST_SPECIFIC(has_nonzero_word(state + 6, 7));
    PRINT_HOST_SPECIFIC(has_nonzero_word(area + 3, 9));
    PRINT_HOST_SPECIFIC(has_nonzero_word(extended + 3, 9));
}
