// After a fork, parent and child change the same addresses and mappings independently, also when they take turns.
#include "children.h"

static volatile long global_value = 1;

static void take_turns(void) {
    volatile long stack_value = 1, *heap_value = calloc(1, sizeof(long));
    char *hidden = map_pages(3, PROT_READ | PROT_WRITE);
    CHECK(heap_value != NULL);
    hidden[PAGE_BYTES] = 7;
    CHECK(mprotect(hidden, 3 * PAGE_BYTES, PROT_NONE) == 0);
    Pipe to_child = create_pipe(), to_parent = create_pipe();
    pid_t child = fork_child();
    long increment = child == 0 ? 3 : 1000;
    // Enough rounds for each process to get its own patches of the syscall sites.
    for (long round = 0; round < 50; round++) {
        if (child == 0) CHECK(receive_value(to_child) == round);
        CHECK(global_value == 1 + round * increment && stack_value == global_value && *heap_value == round * increment);
        global_value += increment, stack_value += increment, *heap_value += increment;
        long *end = sbrk(PAGE_BYTES), *pages = (long *)map_pages(1 + round % 3, PROT_READ | PROT_WRITE);
        CHECK(end != (void *)-1 && *end == 0 && *pages == 0);
        *end = *pages = increment;
        if (round % 10 == 0) end_step();
        send_value(child == 0 ? to_parent : to_child, round);
        if (child != 0) CHECK(receive_value(to_parent) == round);
        CHECK(*end == increment && *pages == increment);
    }
    CHECK(mprotect(hidden, 3 * PAGE_BYTES, PROT_READ) == 0 && hidden[PAGE_BYTES] == 7);
    CHECK(munmap(hidden, 3 * PAGE_BYTES) == 0);
    if (child == 0) _exit(5);
    CHECK_EXIT(child, 5);
}

static void follow_advice(void) {
    char *pages = map_pages(4, PROT_READ | PROT_WRITE), *omitted = pages + PAGE_BYTES, *wiped = omitted + PAGE_BYTES;
    memset(pages, 9, 4 * PAGE_BYTES);
    CHECK(madvise(omitted, PAGE_BYTES, MADV_DONTFORK) == 0 && madvise(wiped, PAGE_BYTES, MADV_WIPEONFORK) == 0);
    pid_t child = fork_child();
    if (child == 0) {
        end_step();
        CHECK(pages[0] == 9 && *wiped == 0 && wiped[PAGE_BYTES] == 9);
        CHECK_ERRNO(mprotect(omitted, PAGE_BYTES, PROT_READ), ENOMEM);
        CHECK(mmap(omitted, PAGE_BYTES, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == omitted);
        CHECK(*omitted == 0);
        *omitted = *wiped = 1;
        _exit(0);
    }
    CHECK_EXIT(child, 0);
    CHECK(*omitted == 9 && *wiped == 9);
}

static void change_private_file_mapping(void) {
    int file = open("mapped", O_RDWR | O_CREAT, 0600);
    CHECK(ftruncate(file, 2 * PAGE_BYTES) == 0);
    volatile char *pages = mmap(NULL, 2 * PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    CHECK(pages != MAP_FAILED);
    pages[0] = 'p';
    pid_t child = fork_child();
    if (child == 0) {
        CHECK(pages[0] == 'p');
        pages[0] = 'c';
        CHECK(pwrite(file, "w", 1, PAGE_BYTES) == 1 && pages[PAGE_BYTES] == 'w');
        end_step();
        _exit(0);
    }
    CHECK_EXIT(child, 0);
    CHECK(pages[0] == 'p' && pages[PAGE_BYTES] == 'w');
}

static void *count_rounds(void *unused) {
    for (int round = 0; round < 20; round++) global_value++, end_step();
    return unused;
}

static void fork_beside_a_thread(void) {
    global_value = 0;
    pthread_t thread = start_thread(count_rounds, NULL);
    pid_t child = fork_child();
    if (child == 0) {
        long value = global_value;
        for (int round = 0; round < 5; round++) end_step();
        CHECK(global_value == value && gettid() == getpid() && strstr(read_text("/proc/self/status"), "Threads:\t1\n"));
        _exit(0);
    }
    CHECK_EXIT(child, 0);
    join_thread(thread);
    CHECK(global_value == 20);
}

int main(void) {
    take_turns();
    follow_advice();
    change_private_file_mapping();
    fork_beside_a_thread();
}
