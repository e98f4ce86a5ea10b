// The files of /proc, /sys and /dev that runtimes read describe this process.
#include "check.h"

int main(int, char **arguments) {
    const char *paths[] = {"/proc/cpuinfo",      "/proc/meminfo",      "/proc/stat",
                           "/proc/uptime",       "/proc/loadavg",      "/proc/self/statm",
                           "/proc/self/status",  "/proc/self/cgroup",  "/proc/self/limits",
                           "/proc/self/maps",    "/proc/self/smaps",   "/proc/sys/net/core/somaxconn",
                           "/etc/hosts",         "/etc/passwd",        "/sys/devices/system/cpu/online"};
    for (size_t index = 0; index < COUNT_ELEMENTS(paths); index++) {
        end_step();
        dprintf(2, "%s\n", paths[index]);
        const char *text = read_text(paths[index]);
        CHECK(*text != 0);
        PRINT_HOST_SPECIFIC(hash_bytes(text, strlen(text)));
    }
    CHECK(atoi(read_text("/proc/self/stat")) == getpid() && strstr(read_text("/proc/self/maps"), "[stack]"));
    CHECK(strcmp(read_text("/proc/self/cmdline"), arguments[0]) == 0);
    dprintf(1, "%s%s\n", read_text("/proc/self/comm"), realpath("/proc/self/exe", NULL));
    CHECK(*read_text("/dev/null") == 0 && !isatty(0));
    CHECK_ERRNO(write(open("/dev/full", O_WRONLY), "x", 1), ENOSPC);
}
