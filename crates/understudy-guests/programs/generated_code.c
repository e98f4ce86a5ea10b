// Generated code makes syscalls and is rewritten, in writable code or with toggled protection.
#include "check.h"

// Emits `mov eax, SYS_getpid; syscall; add eax, addend; ret`.
static void emit_code(char *code, int32_t addend) {
    memcpy(code, "\xb8\x27\0\0\0\x0f\x05\x05....\xc3", 13);
    memcpy(code + 8, &addend, sizeof addend);
}

static void check_code(char *code, int32_t addend) {
    end_step();
    for (int index = 0; index < 300; index++) CHECK(((int (*)(void))code)() == getpid() + addend);
}

int main(int, char **arguments) {
    bool is_toggled = strcmp(arguments[1], "toggled") == 0;
    char *code = map_pages(1, is_toggled ? PROT_NONE : PROT_READ | PROT_WRITE | PROT_EXEC);
    for (int addend = 1; addend <= 3; addend++) {
        if (is_toggled) CHECK(mprotect(code, PAGE_BYTES, PROT_READ | PROT_WRITE) == 0);
        emit_code(code, addend);
        if (is_toggled) CHECK(mprotect(code, PAGE_BYTES, PROT_READ | PROT_EXEC) == 0);
        check_code(code, addend);
    }
}
