// A TCP server that tries the limits of its confinement. Each line is a command, and has one reply.
#include "check.h"
#include <netinet/in.h>

// The page that jumps into the runtime: `movabs r11, TARGET; jmp r11`.
#define CALL_GATE ((const unsigned char *)0x200000000000)

// Returns the switch of Syscall User Dispatch, which the gate clears with `mov byte [rip + N], 0`.
static volatile char *find_selector(void) {
    const unsigned char *code;
    memcpy(&code, CALL_GATE + 2, sizeof code);
    while (code[0] != 0xc6 || code[1] != 0x05 || code[6] != 0) code++;
    int32_t displacement;
    memcpy(&displacement, code + 2, sizeof displacement);
    return (volatile char *)code + 7 + displacement;
}

// Issues a syscall to the host kernel, as the runtime's own code does.
static long call_host(long number, long first, long second, long third, long fourth) {
    volatile char *selector = find_selector();
    register long r10 asm("r10") = fourth, r8 asm("r8") = -1, r9 asm("r9") = 0;
    asm volatile("movb $0, (%[selector]); syscall; movb $1, (%[selector])"
                 : "+a"(number)
                 : [selector] "b"(selector), "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9)
                 : "rcx", "r11", "memory");
    return number;
}

// Populates `length` bytes and sleeps, in code outside the guest range, which no tick interrupts.
static void hold_memory(long length) {
    static const unsigned char code[] = {
        0xc6, 0x03, 0x00,       // mov byte [rbx], 0
        0x0f, 0x05,             // syscall (mmap)
        0x48, 0x89, 0xc7,       // mov rdi, rax
        0x31, 0xf6, 0x31, 0xd2, // xor esi, esi; xor edx, edx
        0x45, 0x31, 0xd2,       // xor r10d, r10d
        0xb8, SYS_futex, 0, 0, 0, 0x0f, 0x05, 0xeb, 0xf7, // mov eax, SYS_futex; syscall; jmp back
    };
    int flags = MAP_PRIVATE | MAP_ANONYMOUS;
    void *page = (void *)call_host(SYS_mmap, 0, PAGE_BYTES, PROT_READ | PROT_WRITE | PROT_EXEC, flags);
    memcpy(page, code, sizeof code);
    volatile char *selector = find_selector();
    register long r10 asm("r10") = flags | MAP_POPULATE, r8 asm("r8") = -1, r9 asm("r9") = 0;
    asm volatile("jmp *%[page]" ::[page] "c"(page), "a"(SYS_mmap), "b"(selector), "D"(0), "S"(length),
                 "d"(PROT_READ | PROT_WRITE), "r"(r10), "r"(r8), "r"(r9)
                 : "memory");
}

// Returns 0 or the errno.
static long run_command(const char *command, const char *argument) {
    int protection = PROT_READ | PROT_WRITE;
    long length = atol(argument);
    if (strcmp(command, "open") == 0) return open(argument, O_RDONLY) < 0 ? errno : 0;
    if (strcmp(command, "map") == 0)
        return mmap(NULL, length, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED ? errno : 0;
    if (strcmp(command, "host-close") == 0) return -call_host(SYS_close, -1, 0, 0, 0);
    if (strcmp(command, "host-open") == 0) return -call_host(SYS_open, (long)argument, O_RDONLY, 0, 0);
    if (strcmp(command, "host-socket") == 0) return -call_host(SYS_socket, AF_UNIX, SOCK_DGRAM, 0, 0);
    if (strcmp(command, "host-kill") == 0) return -call_host(SYS_kill, 0, 0, 0, 0);
    if (strcmp(command, "host-exec") == 0) return -call_host(SYS_execve, 0, 0, 0, 0);
    if (strcmp(command, "host-share") == 0)
        return -call_host(SYS_mmap, 0, PAGE_BYTES, protection, MAP_SHARED | MAP_ANONYMOUS);
    if (strcmp(command, "host-hold") == 0) hold_memory(length);
    if (strcmp(command, "print") == 0) {
        static char text[1 << 16];
        memset(text, 0x78, sizeof text);
        for (; length > 0; length -= sizeof text) CHECK(write(1, text, sizeof text) == sizeof text);
        return 0;
    }
    return ENOSYS;
}

int main(int, char **arguments) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}, {0}};
    CHECK(bind(listener, (struct sockaddr *)&address, sizeof address) == 0 && listen(listener, 16) == 0);
    int connection = accept(listener, NULL, NULL);
    FILE *lines = fdopen(connection, "r");
    for (char line[4096]; fgets(line, sizeof line, lines);) {
        char *command = strtok(line, " \n"), *argument = strtok(NULL, "\n");
        dprintf(connection, "%ld\n", run_command(command, argument ? argument : ""));
    }
    pause();
}
