// Files and mappings near the limits of a match. The first argument selects the check. It runs only
// under the runtime, with a memory limit of 128 MiB unless the check names another.
#include "check.h"

#define MEBIBYTE (1L << 20)
#define READ_WRITE (PROT_READ | PROT_WRITE)

static char block[MEBIBYTE];

static int create_file(const char *path, long mebibyte_count) {
    int file = open(path, O_CREAT | O_RDWR, 0600);
    if (mebibyte_count > 0) memset(block, 'x', sizeof block);
    for (long index = 0; index < mebibyte_count; index++) CHECK(write(file, block, MEBIBYTE) == MEBIBYTE);
    return file;
}

static void check_allocation(long length) {
    char *pages = map_pages(length / PAGE_BYTES, READ_WRITE);
    CHECK(munmap(pages, length) == 0);
}

static void map_large_file(int file) {
    CHECK(pwrite(file, "hello", 5, 0) == 5 && ftruncate(file, 4096 * MEBIBYTE) == 0);
    char *view = mmap(NULL, 4096 * MEBIBYTE, PROT_READ, MAP_SHARED, file, 0);
    CHECK(view != MAP_FAILED && strcmp(view, "hello") == 0 && view[4000 * MEBIBYTE] == 0);
    check_allocation(100 * MEBIBYTE);
}

static void map_repeatedly(void) {
    int file = create_file("table", 20), count = 0;
    while (mmap(NULL, 20 * MEBIBYTE, PROT_READ, MAP_SHARED, file, 0) != MAP_FAILED) CHECK(++count < 6);
    CHECK(errno == ENOMEM && count > 1);
    check_allocation(20 * MEBIBYTE);
}

static void write_back_most_of_the_limit(void) {
    int file = create_file("world", 0);
    CHECK(ftruncate(file, 110 * MEBIBYTE) == 0);
    char *view = mmap(NULL, 110 * MEBIBYTE, READ_WRITE, MAP_SHARED, file, 0);
    CHECK(view != MAP_FAILED && munmap(memset(view, 'y', 110 * MEBIBYTE), 110 * MEBIBYTE) == 0);
    for (int index = 0; index < 110; index++)
        CHECK(read(file, block, MEBIBYTE) == MEBIBYTE && !memchr(block, 0, MEBIBYTE));
    CHECK_ERRNO(mmap(NULL, 110 * MEBIBYTE, PROT_READ, MAP_SHARED, file, 0), ENOMEM);
    CHECK(close(file) == 0 && unlink("world") == 0);
    check_allocation(110 * MEBIBYTE);
}

static void write_scattered_blocks(void) {
    int file = create_file("world", 0), count = 0;
    while (pwrite(file, block, PAGE_BYTES, count * 8 * MEBIBYTE) == PAGE_BYTES) count++;
    CHECK(errno == ENOSPC && count > 110 * MEBIBYTE / PAGE_BYTES && count < 128 * MEBIBYTE / PAGE_BYTES);
    CHECK(ftruncate(file, 0) == 0);
    check_allocation(110 * MEBIBYTE);
}

// Compares a file of several extents with a copy in memory.
static void write_randomly(void) {
    char *expected = map_pages(20 * MEBIBYTE / PAGE_BYTES, READ_WRITE);
    int file = create_file("table", 0);
    long size = 0;
    for (int round = 0; round < 6000; round++) {
        long length = 1 + rand() % (round % 2 ? 200000 : 9000);
        long offset = (round % 4 ? size : rand()) % (19 * MEBIBYTE);
        if (round % 300 == 0 && offset < size) {
            CHECK(ftruncate(file, offset) == 0);
            memset(expected + offset, 0, size - offset);
            size = offset;
        }
        CHECK(pwrite(file, memset(expected + offset, round, length), length, offset) == length);
        size = size > offset + length ? size : offset + length;
        length = pread(file, block, 100000, offset = rand() % size);
        CHECK(length > 0 && memcmp(block, expected + offset, length) == 0);
    }
    CHECK(close(file) == 0 && unlink("table") == 0);
    check_allocation(104 * MEBIBYTE);
}

// It needs 1 GiB.
static void write_scattered_blocks_under_a_mapping(void) {
    int file = create_file("table", 0);
    char *view = mmap(NULL, 512 * MEBIBYTE, PROT_READ, MAP_SHARED, file, 0);
    CHECK(ftruncate(file, 512 * MEBIBYTE) == 0);
    for (long offset = 0; offset < 20000L * 2 * PAGE_BYTES; offset += 2 * PAGE_BYTES)
        CHECK(pwrite(file, "a", 1, offset) == 1 && view[offset] == 'a');
    check_allocation(MEBIBYTE);
}

// It needs 2 GiB.
static void remove_every_second_file(void) {
    char path[16];
    for (int index = 0; index < 70000; index++) {
        sprintf(path, "%d", index);
        int file = create_file(path, 0);
        CHECK(write(file, "x", 1) == 1 && close(file) == 0);
    }
    for (int index = 0; index < 70000; index += 2) CHECK(sprintf(path, "%d", index) > 0 && unlink(path) == 0);
    create_file("result", 1);
    check_allocation(MEBIBYTE);
}

// The pages form one region. Linux merges no two of them, since each was moved. It needs 1 GiB.
static void move_many_pages(void) {
    enum { PAGE_COUNT = 80000 };
    char *table = map_pages(PAGE_COUNT, READ_WRITE);
    // Next to the table, all moved pages would share one `anon_vma` and one offset in it, which makes
    // the memory compaction of Linux take quadratic time.
    map_pages(1, PROT_NONE);
    for (long index = 0; index < PAGE_COUNT; index++) {
        long *page = (long *)map_pages(1, READ_WRITE);
        *page = index;
        CHECK(mremap(page, PAGE_BYTES, PAGE_BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, table + index * PAGE_BYTES) != MAP_FAILED);
    }
    for (long index = 0; index < PAGE_COUNT; index++) CHECK(*(long *)(table + index * PAGE_BYTES) == index);
}

static void read_into_sparse_memory(void) {
    char *pages = mmap(NULL, 2000 * MEBIBYTE, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    int file = create_file("sparse", 0);
    CHECK(ftruncate(file, 2000 * MEBIBYTE) == 0);
    PRINT_PORTABLE(read(file, pages, 2000 * MEBIBYTE));
}

static void clear_pages_repeatedly(void) {
    for (volatile char *pages = map_pages(64 * MEBIBYTE / PAGE_BYTES, READ_WRITE);; end_step()) {
        for (long offset = 0; offset < 64 * MEBIBYTE; offset += PAGE_BYTES) pages[offset] = 0;
        CHECK(write(1, ".", 1) == 1);
    }
}

static void remap_repeatedly(void) {
    int file = create_file("database", 20);
    for (int round = 0; round < 50; round++) {
        char *view = mmap(NULL, 20 * MEBIBYTE, PROT_READ, MAP_SHARED, file, 0);
        CHECK(view != MAP_FAILED && view[round] == 'x' && munmap(view, 20 * MEBIBYTE) == 0);
    }
    CHECK(write(1, ".", 1) == 1);
    sleep(1);
}

// It needs a memory limit of 2 GiB.
static void unmap_untouched_pages(void) {
    int file = create_file("sparse", 0);
    CHECK(ftruncate(file, 1024 * MEBIBYTE) == 0);
    char *view = mmap(NULL, 1024 * MEBIBYTE, READ_WRITE, MAP_SHARED, file, 0);
    CHECK(view != MAP_FAILED);
    view[500 * MEBIBYTE] = '.';
    CHECK(munmap(view, 1024 * MEBIBYTE) == 0);
    CHECK(pread(file, block, 1, 500 * MEBIBYTE) == 1 && block[0] == '.' && write(1, block, 1) == 1);
    sleep(1);
}

int main(int, char **arguments) {
    const char *name = arguments[1];
    if (strcmp(name, "sparse_file") == 0) map_large_file(create_file("sparse", 0));
    else if (strcmp(name, "declared_file") == 0) map_large_file(open(arguments[2], O_RDWR));
    else if (strcmp(name, "repeated_mappings") == 0) map_repeatedly();
    else if (strcmp(name, "write_back") == 0) write_back_most_of_the_limit();
    else if (strcmp(name, "scattered_writes") == 0) write_scattered_blocks();
    else if (strcmp(name, "mapped_scattered_writes") == 0) write_scattered_blocks_under_a_mapping();
    else if (strcmp(name, "random_writes") == 0) write_randomly();
    else if (strcmp(name, "removed_files") == 0) remove_every_second_file();
    else if (strcmp(name, "moved_pages") == 0) move_many_pages();
    else if (strcmp(name, "huge_read") == 0) read_into_sparse_memory();
    else if (strcmp(name, "cleared_pages") == 0) clear_pages_repeatedly();
    else if (strcmp(name, "remapping") == 0) remap_repeatedly();
    else if (strcmp(name, "untouched_pages") == 0) unmap_untouched_pages();
    else return 1;
}
