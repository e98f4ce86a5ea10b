// A loop that waits for another thread with an emulated instruction lets that thread run.
// The arguments are the instruction, and `endless` for a loop that nothing ends.
#include "check.h"

static volatile bool is_ready;

static void *set_flag(void *) {
    end_step();
    is_ready = true;
    return NULL;
}

int main(int argument_count, char **arguments) {
    bool uses_cpuid = strcmp(arguments[1], "cpuid") == 0;
    if (argument_count == 2) start_thread(set_flag, NULL);
    while (!is_ready) {
        unsigned leaf = 0;
        char environment[28];
        if (uses_cpuid) asm volatile("cpuid" : "+a"(leaf) : : "ebx", "ecx", "edx");
        else asm volatile("fnstenv %0" : "=m"(environment));
    }
}
