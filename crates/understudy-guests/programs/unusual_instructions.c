// Runs code that a binary translator must rewrite or invalidate, beside a thread that keeps it in time slices.
#include "check.h"

#include <setjmp.h>
#include <ucontext.h>

#define RWX (PROT_READ | PROT_WRITE | PROT_EXEC)

static const uint8_t RETURN_CONSTANT[] = {0xb8, 0, 0, 0, 0, 0xc3}; // mov eax, 0; ret
static sigjmp_buf recovery_point;
static greg_t fault_registers[NGREG];
static volatile uint64_t background_count;
__attribute__((used)) static const uint64_t read_only_value = 5;
__attribute__((used, aligned(PAGE_BYTES))) static char unreadable_page[PAGE_BYTES];

static int call_code(const void *code) { return ((int (*)(void))code)(); }

static void *count_forever(void *) {
    for (;;) {
        for (int index = 0; index < 1000000; index++) background_count++;
        end_step();
    }
    return NULL;
}

static void record_fault(int, siginfo_t *, void *context) {
    memcpy(fault_registers, ((ucontext_t *)context)->uc_mcontext.gregs, sizeof fault_registers);
    siglongjmp(recovery_point, 1);
}

// Checks that `instruction` faults at its own address, and has changed no register or flag.
#define CHECK_FAULT(preparation, instruction)                                                                    \
    do {                                                                                                         \
        static uint64_t expected_address, expected_stack;                                                        \
        if (sigsetjmp(recovery_point, 1) == 0) {                                                                 \
            __asm__ volatile("mov $1, %%ecx; mov $2, %%r11d; mov $3, %%esi; xor %%eax, %%eax; " preparation      \
                             "; lea 1f(%%rip), %%rdx; mov %%rdx, %0; mov %%rsp, %1; stc; 1: " instruction        \
                             : "=m"(expected_address), "=m"(expected_stack)                                      \
                             :                                                                                   \
                             : "rax", "rcx", "rdx", "rsi", "r11", "memory");                                     \
            CHECK(false);                                                                                        \
        }                                                                                                        \
        CHECK(fault_registers[REG_RIP] == (greg_t)expected_address);                                             \
        CHECK(fault_registers[REG_RSP] == (greg_t)expected_stack && (fault_registers[REG_EFL] & 0x41) == 0x41);  \
        CHECK(fault_registers[REG_RCX] == 1 && fault_registers[REG_R11] == 2 && fault_registers[REG_RSI] == 3);  \
    } while (0)

static void check_faults(void) {
    stack_t stack = {.ss_sp = map_pages(16, PROT_READ | PROT_WRITE), .ss_size = 16 * PAGE_BYTES};
    CHECK(sigaltstack(&stack, NULL) == 0);
    install_handler(SIGSEGV, record_fault, SA_ONSTACK);
    install_handler(SIGFPE, record_fault, SA_ONSTACK);
    CHECK_FAULT("", "addq $1, read_only_value(%%rip)");
    CHECK_FAULT("", "lock xadd %%rsi, read_only_value(%%rip)");
    CHECK(mprotect(unreadable_page, PAGE_BYTES, PROT_NONE) == 0);
    CHECK_FAULT("", "mov unreadable_page(%%rip), %%rsi");
    CHECK_FAULT("", "mov unreadable_page(%%rip), %%r11d");
    // The jump is counted before the comparison, or before an earlier instruction.
    CHECK_FAULT("jmp 2f; 2: sete %%al", "cmp (%%r11), %%rax; jne 1b");
    CHECK_FAULT("", "mov (%%r11), %%rcx; jne 1b");
    CHECK_FAULT("", "jmp *(%%r11)");
    CHECK_FAULT("", "call *8(%%rcx, %%r11, 2)");
    CHECK_FAULT("", "div %%rax");
    CHECK_FAULT("mov $64, %%esp", "ret");
    CHECK_FAULT("mov $64, %%esp", "call 1b");
    CHECK_FAULT("mov $64, %%esp", "call *%%r11");

    // The target is not canonical.
    CHECK_FAULT("mov $0xdddddddddddddddd, %%rax", "call *%%rax");
    CHECK_FAULT("mov $0xdddddddddddddddd, %%rax", "jmp *%%rax");
    CHECK_FAULT("mov $0xdddddddddddddddd, %%rax; push %%rax; cmp %%eax, %%eax", "ret");
    CHECK_FAULT("mov $0xdddddddddddddddd, %%rax; push %%rax", "ret $24");
}

static void return_to_noncanonical_address(int, siginfo_t *, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    registers[REG_RIP] = 0xdddddddddddddddd;
    registers[REG_RSP] = 64;
}

static void check_noncanonical_signal_return(void) {
    install_handler(SIGUSR2, return_to_noncanonical_address, 0);
    if (sigsetjmp(recovery_point, 1) == 0) CHECK(raise(SIGUSR2) == 0 && false);
    CHECK(fault_registers[REG_RIP] == (greg_t)0xdddddddddddddddd && fault_registers[REG_RSP] == 64);
}

// Fills that a slice covers. Each writes a page of code, where it faults only in a replica that has translated it.
static void check_short_repetitions(void) {
    uint8_t *pages = (uint8_t *)map_pages(4, RWX), *code = pages + 2 * PAGE_BYTES;
    for (int round = 0; round < 20000; round++) {
        uint8_t *end = pages;
        size_t count = 4 * PAGE_BYTES - round % 3;
        bool has_carry;
        __asm__ volatile("stc; rep stosb" : "+D"(end), "+c"(count), "=@ccc"(has_carry) : "a"(0xc3) : "memory");
        CHECK(count == 0 && end == pages + 4 * PAGE_BYTES - round % 3 && has_carry);
        if (round % 500 == 0) call_code(code);
    }
}

// Checks the rest of the count and the zero flag after a scan of `count` elements, and the bytes that it has passed.
#define CHECK_SCAN(instruction, count, expected_count, expected_is_equal, expected_bytes)                        \
    do {                                                                                                         \
        uint8_t *source = first, *target = second;                                                               \
        size_t remaining_count = count, value = 0;                                                               \
        bool is_equal;                                                                                           \
        __asm__ volatile("cmp %%eax, %%eax; " instruction                                                        \
                         : "+S"(source), "+D"(target), "+c"(remaining_count), "+a"(value), "=@ccz"(is_equal)     \
                         :                                                                                       \
                         : "memory");                                                                            \
        CHECK(remaining_count == (size_t)(expected_count) && is_equal == expected_is_equal);                     \
        CHECK((source - first) + (target - second) == expected_bytes);                                           \
    } while (0)

static void check_scans(void) {
    enum { LENGTH = 1 << 20 };
    uint8_t *first = (uint8_t *)map_pages(4 * LENGTH / PAGE_BYTES, PROT_READ | PROT_WRITE), *second = first + 2 * LENGTH;
    memset(first, 1, 3 * LENGTH);
    CHECK_SCAN("repne scasb", -1, -LENGTH - 2, true, LENGTH + 1);
    CHECK_SCAN("repne scasw", 9, 0, false, 18);
    CHECK_SCAN("repne scasb", 0, 0, true, 0);
    CHECK_SCAN("repe scasl", 9, 8, false, 4);
    CHECK_SCAN("repe cmpsq", LENGTH, LENGTH - LENGTH / 8 - 1, false, 2 * (LENGTH + 8));
    CHECK_SCAN("repe cmpsb", LENGTH, 0, true, 2 * LENGTH);
    CHECK_SCAN("std; repne cmpsb; cld", 9, 8, true, -2);
    CHECK_SCAN("rep lodsw", LENGTH, 0, true, 2 * LENGTH);
    CHECK(munmap(first, 4 * LENGTH) == 0);
    CHECK_FAULT("", "rep lodsb");
}

// More separate pages of writable code than the translator protects.
static void check_scattered_code(void) {
    enum { FUNCTION_COUNT = 2100 };
    uint8_t *pages = (uint8_t *)map_pages(2 * FUNCTION_COUNT, RWX);
    for (int round = 0; round < 4; round++) {
        for (int index = 0; index < FUNCTION_COUNT; index++) {
            uint8_t *code = pages + 2 * index * PAGE_BYTES;
            if (round == 0) memcpy(code, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
            if (round % 2 == 0) code[1] = index + round;
            CHECK(call_code(code) == (uint8_t)(index + round / 2 * 2));
        }
    }
    CHECK(munmap(pages, 2 * FUNCTION_COUNT * PAGE_BYTES) == 0);
}

static void check_branches(void) {
    uint64_t count, below_stack;
    __asm__ volatile("xor %%eax, %%eax; mov $3000000, %%ecx; 1: inc %%rax; loop 1b; jrcxz 2f; ud2; 2:"
                     : "=a"(count)::"rcx");
    CHECK(count == 3000000);
    // The carry flag lives across counted jumps, and so across the ends of slices.
    __asm__ volatile("xor %%eax, %%eax; mov $3000000, %%ecx; 1: cmc; jnc 2f; inc %%rax; 2: dec %%ecx; jnz 1b"
                     : "=a"(count)::"rcx");
    CHECK(count == 1500000);
    // It also lives across the count of a jump that precedes `inc`, which overwrites only the other flags.
    __asm__ volatile("xor %%eax, %%eax; mov $-3000000, %%rcx; 1: cmc; setc %%dl; movzx %%dl, %%edx;"
                     "lea (%%rax, %%rdx), %%rax; inc %%rcx; mov %%rax, %1; jnz 1b"
                     : "=a"(count), "=m"(below_stack)::"rcx", "rdx");
    CHECK(count == 1500000 && below_stack == count);
    // A return pops its arguments, and leaves its address below the stack pointer.
    __asm__ volatile("sub $128, %%rsp; push %%rax; call 2f; 1: mov -16(%%rsp), %0; lea 1b(%%rip), %1; jmp 3f;"
                     "2: ret $8; 3: add $128, %%rsp"
                     : "=r"(below_stack), "=r"(count));
    CHECK(below_stack == count);
    // A loop without any jump backwards, as with retpolines, must not keep the other thread from running.
    __asm__ volatile("sub $128, %%rsp; mov %0, %%rcx; 1: cmp %0, %%rcx; jne 2f; lea 1b(%%rip), %%rax; push %%rax;"
                     "ret; 2: add $128, %%rsp" ::"m"(background_count)
                     : "rax", "rcx");
}

__attribute__((noinline)) static uint64_t sum_recursively(uint64_t depth) {
    volatile uint64_t sum = depth == 0 ? 0 : sum_recursively(depth - 1);
    return sum + depth;
}

// Checks that `call` and the `ret` after `callee` change no register or flag. The third round is fully linked.
#define CHECK_CALL(call, callee)                                                                                 \
    for (int round = 0; round < 3; round++) {                                                                    \
        uint64_t rcx, r11;                                                                                       \
        bool has_carry;                                                                                          \
        __asm__ volatile("sub $128, %%rsp; lea 2f(%%rip), %%rax; mov $1, %%ecx; mov $2, %%r11d; stc; " call      \
                         "; 1: jmp 3f; 2: lea 2(%%rcx), %%rcx; lea 2(%%r11), %%r11; " callee "; ret;"            \
                         "3: mov %%r11, %1; lea 128(%%rsp), %%rsp"                                               \
                         : "=c"(rcx), "=d"(r11), "=@ccc"(has_carry)::"rax", "r11");                              \
        CHECK(rcx == 3 && r11 == 4 && has_carry);                                                                \
    }

// Each return that the shadow stack of the translator does not predict must still reach its target.
static void check_calls(void) {
    CHECK_CALL("call 2f", "");
    CHECK_CALL("call *%%rax", "");
    CHECK_CALL("call 2f; ud2", "lea 1b(%%rip), %%rax; mov %%rax, (%%rsp)");
    CHECK(sum_recursively(20000) == 20000 * 20001 / 2);
    if (sigsetjmp(recovery_point, 1) == 0) __asm__ volatile("sub $128, %rsp; push $0; ret");
    CHECK(fault_registers[REG_RIP] == 0);

    // The callee changes the instruction after its call: call rdi; mov eax, 0; ret
    uint8_t *pages = (uint8_t *)map_pages(2, RWX), *callee = pages + PAGE_BYTES;
    memcpy(pages, (uint8_t[]){0xff, 0xd7}, 2);
    memcpy(pages + 2, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
    memcpy(callee, (uint8_t[]){0x89, 0x16, 0xc3}, 3); // mov [rsi], edx; ret
    for (int value = 0; value < 200; value++) {
        CHECK(((int (*)(void *, void *, int))pages)(callee, pages + 3, value) == value);
    }

    // The target of a forward jump is also entered from another page: test edi, edi; jz 1f; nop; 1: mov eax, 0; ret
    pages = (uint8_t *)map_pages(1, RWX);
    memcpy(pages, (uint8_t[]){0x85, 0xff, 0x74, 1, 0x90}, 5);
    memcpy(pages + 5, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
    for (int value = 0; value < 200; value++) {
        pages[6] = value;
        if (value % 2 == 0) CHECK(((int (*)(int))pages)(value % 4) == value);
        CHECK(call_code(pages + 5) == value);
    }
}

// The stacks of two coroutines interleave their calls and returns, also in a signal handler.
static ucontext_t contexts[2];
static volatile uint64_t handler_sum;

static void add_recursive_sum(int, siginfo_t *, void *) { handler_sum += sum_recursively(10); }

__attribute__((noinline)) static uint64_t switch_recursively(int index, uint64_t depth) {
    CHECK(swapcontext(&contexts[index], &contexts[!index]) == 0 && raise(SIGUSR1) == 0);
    volatile uint64_t sum = depth == 0 ? 0 : switch_recursively(index, depth - 1);
    CHECK(swapcontext(&contexts[index], &contexts[!index]) == 0);
    return sum + depth;
}

static void run_coroutine(void) {
    for (;;) CHECK(switch_recursively(1, 6) == 21);
}

static void check_coroutines(void) {
    install_handler(SIGUSR1, add_recursive_sum, 0);
    CHECK(getcontext(&contexts[1]) == 0);
    contexts[1].uc_stack = (stack_t){.ss_sp = map_pages(16, PROT_READ | PROT_WRITE), .ss_size = 16 * PAGE_BYTES};
    makecontext(&contexts[1], run_coroutine, 0);
    CHECK(switch_recursively(0, 20) == 210 && handler_sum == (21 + 21) * 55);
}

static void check_changing_code(void) {
    // It writes the operand of its next instruction: mov [rip + 1], edi; mov eax, 0; ret
    uint8_t *pages = (uint8_t *)map_pages(2, RWX);
    memcpy(pages, (uint8_t[]){0x89, 0x3d, 1, 0, 0, 0}, 6);
    memcpy(pages + 6, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
    for (int value = 0; value < 2000; value++) CHECK(((int (*)(int))pages)(value) == value);

    // Only the second page of an instruction changes, also by a syscall.
    uint8_t *code = (uint8_t *)map_pages(2, RWX) + PAGE_BYTES - 1;
    memcpy(code, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
    int descriptors[2];
    CHECK(pipe(descriptors) == 0);
    for (int value = 0; value < 200; value++) {
        if (value % 2 == 0) memcpy(code + 1, &value, 4);
        else CHECK(write(descriptors[1], &value, 4) == 4 && read(descriptors[0], code + 1, 4) == 4);
        CHECK(call_code(code) == value);
    }

    // New mappings at one address.
    for (int value = 0; value < 8; value++) {
        CHECK(mmap(pages, PAGE_BYTES, RWX, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == pages);
        memcpy(pages, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
        pages[1] = value;
        CHECK(mprotect(pages, PAGE_BYTES, PROT_READ | PROT_EXEC) == 0 && call_code(pages) == value);
    }
    CHECK(munmap(pages, PAGE_BYTES) == 0);
    if (sigsetjmp(recovery_point, 1) == 0) CHECK(call_code(pages) == -1);
    CHECK(fault_registers[REG_RIP] == (greg_t)pages);
}

// Writes code through one mapping and runs it through another.
static void check_aliased_code(void) {
    int descriptor = open("code", O_RDWR | O_CREAT, 0700);
    CHECK(descriptor >= 0 && ftruncate(descriptor, PAGE_BYTES) == 0);
    uint8_t *code = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_EXEC, MAP_SHARED, descriptor, 0);
    uint8_t *data = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    CHECK(code != MAP_FAILED && data != MAP_FAILED);
    memcpy(data, RETURN_CONSTANT, sizeof RETURN_CONSTANT);
    for (int value = 0; value < 200; value++) {
        if (value % 2 == 0) memcpy(data + 1, &value, 4);
        else CHECK(pwrite(descriptor, &value, 4, 1) == 4);
        CHECK(call_code(code) == value);
    }
}

int main(void) {
    start_thread(count_forever, NULL);
    check_faults();
    check_noncanonical_signal_return();
    check_short_repetitions();
    check_scans();
    check_scattered_code();
    check_branches();
    check_calls();
    check_coroutines();
    check_changing_code();
    check_aliased_code();
}
