// Prints what a program can learn about its host and its own start. Arguments are directories to list.
#include "check.h"
#include <cpuid.h>
#include <dirent.h>
#include <ifaddrs.h>
#include <pwd.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

static __attribute__((noinline)) uint64_t hash_uninitialized_stack(void) {
    char *stack_pointer;
    __asm__("mov %%rsp, %0" : "=r"(stack_pointer));
    return hash_bytes(stack_pointer - 4 * PAGE_BYTES, 4 * PAGE_BYTES);
}

int main(int argument_count, char **arguments) {
    struct utsname names;
    struct ifaddrs *interfaces;
    struct sysinfo system;
    cpu_set_t processors;
    CHECK(uname(&names) == 0 && getifaddrs(&interfaces) == 0 && sysinfo(&system) == 0);
    CHECK(sched_getaffinity(0, sizeof processors, &processors) == 0 && CPU_ISSET(sched_getcpu(), &processors));
    // The clocks show the measured CPU time of a late step if that exceeds the timeout which ends the step.
    struct timespec remaining = {0, 500 * MILLISECOND};
    while (nanosleep(&remaining, &remaining) != 0) CHECK(errno == EINTR);
    dprintf(1, "%s %s\n", names.sysname, names.machine);
    dprintf(2, "%s %s %s\n", names.nodename, names.release, getpwuid(getuid())->pw_name);
    for (; interfaces; interfaces = interfaces->ifa_next) dprintf(2, "%s\n", interfaces->ifa_name);
    for (char **variable = environ; *variable; variable++) dprintf(2, "%s\n", *variable);
    dprintf(2, "%d %d %d %d\n", getpid(), gettid(), getegid(), sched_getcpu());
    dprintf(2, "%d %ld %ld\n", CPU_COUNT(&processors), sysconf(_SC_NPROCESSORS_ONLN), system.uptime);
    PRINT_HOST_SPECIFIC(read_clock(CLOCK_MONOTONIC));
    PRINT_HOST_SPECIFIC(read_clock(CLOCK_BOOTTIME));
    PRINT_HOST_SPECIFIC(read_clock(CLOCK_REALTIME));
    for (int resource = 0; resource < RLIM_NLIMITS; resource++) {
        struct rlimit limit;
        CHECK(getrlimit(resource, &limit) == 0);
        PRINT_HOST_SPECIFIC(limit.rlim_cur);
    }
    for (int type = 0; type <= AT_MINSIGSTKSZ; type++) PRINT_HOST_SPECIFIC(getauxval(type));
    unsigned eax, ebx, ecx, edx;
    __cpuid(1, eax, ebx, ecx, edx);
    dprintf(2, "%x %x %x %x %p %p %p\n", eax, ebx, ecx, edx, (void *)main, (void *)&names, malloc(1));
    // It precedes `opendir`, which leaves the change time of the directory on the stack.
    PRINT_HOST_SPECIFIC(hash_uninitialized_stack());
    for (int index = 1; index < argument_count; index++) {
        DIR *directory = opendir(arguments[index]);
        CHECK(directory);
        for (struct dirent *entry; (entry = readdir(directory));) dprintf(2, "%s %lu\n", entry->d_name, entry->d_ino);
    }
}
