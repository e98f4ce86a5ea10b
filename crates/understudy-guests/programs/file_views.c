// Mappings follow their file and each other. The first argument selects the check. The second is a
// file of 8 pages of 'h', which the program changes.
#include "check.h"
#include <linux/futex.h>
#include <setjmp.h>
#include <sys/file.h>

#define READ_WRITE (PROT_READ | PROT_WRITE)

static sigjmp_buf recovery_point;

static void handle_fault(int number, siginfo_t *information, void *) {
    siglongjmp(recovery_point, 100 * number + information->si_code);
}

// Returns the byte at `address`, or the negated signal and code of the fault.
static int load_byte(volatile char *address) {
    int fault = sigsetjmp(recovery_point, 1);
    return fault ? -fault : *address;
}

static int store_byte(volatile char *address, char value) {
    int fault = sigsetjmp(recovery_point, 1);
    return fault ? -fault : (*address = value, 0);
}

static char *map_file(int file, size_t page_count, int protection, int flags, size_t first_page) {
    char *pages = mmap(NULL, page_count * PAGE_BYTES, protection, flags, file, first_page * PAGE_BYTES);
    CHECK(pages != MAP_FAILED);
    return pages;
}

static int read_byte(int file, off_t offset) {
    char byte;
    return pread(file, &byte, 1, offset) == 1 ? byte : -1;
}

static void write_byte(int file, off_t offset, char byte) { CHECK(pwrite(file, &byte, 1, offset) == 1); }

static void check_aliases(int file, const char *) {
    char *reader = map_file(file, 12, PROT_READ, MAP_SHARED, 0);
    char *first = map_file(file, 4, READ_WRITE, MAP_SHARED, 0);
    store_byte(first + 2 * PAGE_BYTES, 1);
    char *second = map_file(file, 10, READ_WRITE, MAP_SHARED, 2);
    CHECK(load_byte(second) == 1 && load_byte(reader + 2 * PAGE_BYTES) == 1);
    end_step();
    store_byte(second, 'h');
    CHECK(load_byte(first + 2 * PAGE_BYTES) == 'h' && read_byte(file, 2 * PAGE_BYTES) == 'h');
    CHECK(ftruncate(file, 3 * PAGE_BYTES) == 0);
    end_step();
    CHECK(ftruncate(file, 12 * PAGE_BYTES) == 0 && load_byte(second + PAGE_BYTES) == 0);
    store_byte(second + 9 * PAGE_BYTES, 2);
    CHECK(load_byte(reader + 11 * PAGE_BYTES) == 2);
    CHECK(munmap(first, 4 * PAGE_BYTES) == 0 && munmap(second, 10 * PAGE_BYTES) == 0);
    end_step();
    char *third = map_file(file, 1, PROT_READ, MAP_SHARED, 11);
    CHECK(mprotect(third, PAGE_BYTES, READ_WRITE) == 0 && load_byte(third) == 2);
    store_byte(third, 3);
    CHECK(load_byte(reader + 11 * PAGE_BYTES) == 3);
    CHECK(munmap(third, PAGE_BYTES) == 0 && munmap(reader, 12 * PAGE_BYTES) == 0);
    CHECK(read_byte(file, 11 * PAGE_BYTES) == 3 && read_byte(file, 2 * PAGE_BYTES) == 'h');
}

static void check_read_only_descriptor(int file, const char *path) {
    char *view = map_file(open(path, O_RDONLY), 8, PROT_READ, MAP_SHARED, 0);
    write_byte(file, PAGE_BYTES, 'w');
    end_step();
    CHECK(load_byte(view) == 'h' && load_byte(view + PAGE_BYTES) == 'w');
    CHECK_ERRNO(mprotect(view, PAGE_BYTES, READ_WRITE), EACCES);
}

static void check_private_mapping(int file, const char *) {
    write_byte(file, 0, 'a');
    write_byte(file, 9 * PAGE_BYTES, 'z');
    char *view = map_file(file, 2, READ_WRITE, MAP_PRIVATE, 0);
    store_byte(view, 'p');
    CHECK((view = mremap(view, 2 * PAGE_BYTES, 10 * PAGE_BYTES, MREMAP_MAYMOVE)) != MAP_FAILED);
    end_step();
    CHECK(load_byte(view) == 'p' && load_byte(view + 3 * PAGE_BYTES) == 'h' && load_byte(view + 9 * PAGE_BYTES) == 'z');
    CHECK(madvise(view, PAGE_BYTES, MADV_DONTNEED) == 0 && load_byte(view) == 'a');
    CHECK_ERRNO(madvise(view, PAGE_BYTES, MADV_FREE), EINVAL);
}

static void check_end_of_file(int file, const char *) {
    const int bus_error = -(100 * SIGBUS + BUS_ADRERR);
    char *view = map_file(file, 10, PROT_READ, MAP_SHARED, 0);
    CHECK(load_byte(view + 8 * PAGE_BYTES) == bus_error);
    CHECK(store_byte(view + 8 * PAGE_BYTES, 1) == -(100 * SIGSEGV + SEGV_ACCERR));
    CHECK_ERRNO(write(open("other", O_CREAT | O_WRONLY, 0600), view + 8 * PAGE_BYTES, 1), EFAULT);
    write_byte(file, 8 * PAGE_BYTES, 'g');
    end_step();
    CHECK(load_byte(view + 8 * PAGE_BYTES) == 'g' && load_byte(view + 9 * PAGE_BYTES) == bus_error);
    CHECK(ftruncate(file, 10) == 0);
    end_step();
    CHECK(load_byte(view + 9) == 'h' && load_byte(view + 10) == 0 && load_byte(view + PAGE_BYTES) == bus_error);
}

// Maps a written file again at once, after a write, after a change of its size, and in the next step.
static void check_remapping(int, const char *) {
    int file = open("database", O_CREAT | O_RDWR, 0600);
    for (int page = 0; page < 200; page++) write_byte(file, page * PAGE_BYTES, page % 100);
    for (int round = 0; round < 200; round++) {
        size_t page_count = 100 + rand() % 110, first_page = rand() % 8 == 0;
        char *view = map_file(file, page_count, rand() % 8 ? PROT_READ : READ_WRITE, MAP_SHARED, first_page);
        write_byte(file, rand() % 200 * PAGE_BYTES, round % 100);
        for (size_t page = 0; page < page_count; page++) {
            int expected = read_byte(file, (first_page + page) * PAGE_BYTES), actual = load_byte(view + page * PAGE_BYTES);
            CHECK(expected < 0 ? actual < 0 : actual == expected);
        }
        CHECK(munmap(view, page_count * PAGE_BYTES) == 0 && load_byte(view) < 0);
        if (round % 7 == 0) write_byte(file, rand() % 100 * PAGE_BYTES, round % 100);
        if (round % 41 == 0) CHECK(ftruncate(file, (150 + rand() % 50) * PAGE_BYTES) == 0);
        if (round % 11 == 0) end_step();
    }
}

// Prints a hash of all that random operations observe. Stores stay within the file.
static void check_random_operations(int file, const char *) {
    enum { VIEW_COUNT = 5, MAX_PAGE_COUNT = 80 };
    struct {
        char *pages;
        size_t page_count, first_page;
    } views[VIEW_COUNT] = {0};
    uint64_t state[2] = {0};
    for (int round = 0; round < 20000; round++) {
        int index = rand() % VIEW_COUNT, value = 1 + rand() % 100, operation = rand() % 40;
        size_t page_count = 1 + rand() % MAX_PAGE_COUNT, length = views[index].page_count * PAGE_BYTES;
        off_t offset = rand() % MAX_PAGE_COUNT * PAGE_BYTES + rand() % 2 * (PAGE_BYTES - 1);
        off_t position = length ? offset % length : 0;
        char *pages = views[index].pages;
        int protection = value % 3 ? PROT_READ : READ_WRITE;
        if (!pages) {
            views[index].page_count = page_count, views[index].first_page = value % 30;
            views[index].pages = map_file(file, page_count, protection, MAP_SHARED, value % 30);
        } else if (operation == 0) {
            CHECK(munmap(pages, length) == 0);
            views[index].pages = NULL;
        } else if (operation == 1) {
            CHECK(mprotect(pages, length, protection) == 0);
            views[index].pages = mremap(pages, length, page_count * PAGE_BYTES, MREMAP_MAYMOVE);
            CHECK(views[index].pages != MAP_FAILED);
            views[index].page_count = page_count;
        } else if (operation == 2) {
            CHECK(mprotect(pages + position / PAGE_BYTES * PAGE_BYTES, PAGE_BYTES, protection) == 0);
        } else if (operation == 3 && value < 30) {
            CHECK(ftruncate(file, offset) == 0);
        } else if (operation == 4) {
            CHECK(madvise(pages, length, MADV_DONTNEED) == 0);
        } else if (operation < 9) {
            write_byte(file, offset, value);
        } else if (operation < 20) {
            bool is_within_file = read_byte(file, views[index].first_page * PAGE_BYTES + position) >= 0;
            state[1] = is_within_file && store_byte(pages + position, value) == 0;
        } else {
            state[1] = operation < 25 ? read_byte(file, offset) : load_byte(pages + position);
        }
        state[0] = hash_bytes(state, sizeof state);
        if (round % 500 == 0) PRINT_PORTABLE(state[0]), end_step();
    }
    PRINT_PORTABLE(state[0]);
}

// The first lookup of a host file reuses the node of the file that was deleted before it.
static void check_node_reuse(int, const char *path) {
    char other_path[256];
    snprintf(other_path, sizeof other_path, "%s.other", path);
    int file = memfd_create("deleted", 0);
    for (int page = 0; page < 64; page++) write_byte(file, page * PAGE_BYTES, 'd');
    char *pages = map_file(file, 64, PROT_READ, MAP_SHARED, 0);
    CHECK(close(file) == 0);
    end_step();
    CHECK(munmap(pages, 64 * PAGE_BYTES) == 0);
    CHECK(load_byte(map_file(open(other_path, O_RDONLY), 1, PROT_READ, MAP_SHARED, 0)) == 'o');
}

static void *wait_for_futex(void *address) { return (void *)syscall(SYS_futex, address, FUTEX_WAIT, 0, NULL); }

static void check_shared_futex(int file, const char *) {
    char *first = map_file(file, 2, READ_WRITE, MAP_SHARED, 0) + PAGE_BYTES;
    char *second = map_file(file, 1, READ_WRITE, MAP_SHARED, 1);
    memset(first, 0, 16);
    pthread_t thread = start_thread(wait_for_futex, first + 4);
    for (int attempt = 0; syscall(SYS_futex, second + 4, FUTEX_REQUEUE, 0, 1, second + 8) != 1; attempt++) {
        CHECK(attempt < 5000);
        end_step();
    }
    end_step();
    CHECK(syscall(SYS_futex, first + 4, FUTEX_WAKE, 1) == 0);
    CHECK(syscall(SYS_futex, first + 8 - PAGE_BYTES, FUTEX_WAKE, 1) == 0);
    CHECK(syscall(SYS_futex, first + 8, FUTEX_WAKE, 1) == 1 && join_thread(thread) == NULL);
}

static time_t get_modification_time(int file) {
    struct stat status;
    CHECK(fstat(file, &status) == 0);
    return status.st_mtime;
}

static void check_modification_time(int file, const char *) {
    const struct timespec times[] = {{1000, 0}, {1000, 0}};
    char *pages = map_file(file, 2, READ_WRITE, MAP_SHARED, 0);
    CHECK(futimens(file, times) == 0);
    CHECK(msync(pages, PAGE_BYTES, MS_SYNC) == 0 && get_modification_time(file) == 1000);
    store_byte(pages, 1);
    CHECK(msync(pages, PAGE_BYTES, MS_SYNC) == 0 && get_modification_time(file) > 1000);
    store_byte(pages + PAGE_BYTES, 2);
    CHECK(futimens(file, times) == 0);
    end_step();
    CHECK(munmap(pages, 2 * PAGE_BYTES) == 0 && get_modification_time(file) == 1000);
    CHECK(read_byte(file, 0) == 1 && read_byte(file, PAGE_BYTES) == 2);
    pages = map_file(file, 1, READ_WRITE, MAP_SHARED, 0);
    CHECK(futimens(file, times) == 0);
    store_byte(pages, 3);
    CHECK(munmap(pages, PAGE_BYTES) == 0 && get_modification_time(file) > 1000);
}

static void check_file_lock(int file, const char *path) {
    int other_file = open(path, O_RDONLY);
    map_file(other_file, 1, PROT_READ, MAP_SHARED, 0);
    char *pages = map_file(file, 1, PROT_READ, MAP_SHARED, 0);
    CHECK(flock(file, LOCK_EX) == 0 && close(file) == 0);
    end_step();
    pages = mremap(pages, PAGE_BYTES, 2 * PAGE_BYTES, MREMAP_MAYMOVE);
    CHECK(munmap(pages, PAGE_BYTES) == 0);
    CHECK_ERRNO(flock(other_file, LOCK_EX | LOCK_NB), EWOULDBLOCK);
    CHECK(munmap(pages + PAGE_BYTES, PAGE_BYTES) == 0 && flock(other_file, LOCK_EX | LOCK_NB) == 0);
}

static void check_detached_page(int file, const char *) {
    char *pages = map_file(file, 2, READ_WRITE, MAP_PRIVATE, 0);
    store_byte(pages, 1);
    write_byte(file, 0, 1);
    end_step();
    char *target = map_pages(2, PROT_NONE);
    CHECK(mremap(pages, 2 * PAGE_BYTES, 2 * PAGE_BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, target) == target);
    write_byte(file, 0, 2);
    write_byte(file, PAGE_BYTES, 2);
    CHECK(load_byte(target) == 1 && load_byte(target + PAGE_BYTES) == 2);
    CHECK(madvise(target, PAGE_BYTES, MADV_DONTNEED) == 0);
    write_byte(file, 0, 3);
    CHECK(load_byte(target) == 3);
}

static void check_population(int file, const char *) {
    char *pages = map_file(file, 9, PROT_READ, MAP_SHARED, 0);
    CHECK(madvise(pages, 8 * PAGE_BYTES, MADV_POPULATE_READ) == 0);
    CHECK_ERRNO(madvise(pages, 9 * PAGE_BYTES, MADV_POPULATE_READ), EFAULT);
    CHECK_ERRNO(madvise(pages, PAGE_BYTES, MADV_POPULATE_WRITE), EINVAL);
    CHECK_ERRNO(madvise(map_pages(1, PROT_NONE), PAGE_BYTES, MADV_POPULATE_READ), EINVAL);
}

// POSIX requires this, but not every file system of Linux does it.
static void check_store_beyond_the_end(int file, const char *) {
    CHECK(ftruncate(file, 100) == 0);
    char *pages = map_file(file, 1, READ_WRITE, MAP_SHARED, 0);
    memset(pages + 100, 7, 300);
    write_byte(file, 200, 1);
    CHECK(read_byte(file, 150) == 0 && read_byte(file, 200) == 1);
    CHECK(ftruncate(file, PAGE_BYTES) == 0 && load_byte(pages + 300) == 0);
}

// The mapping is long enough that only its touched pages are compared with the file.
static void check_large_write_back(int file, const char *) {
    const off_t offsets[] = {0, 5 * PAGE_BYTES + 1, 7 * PAGE_BYTES, 900 * PAGE_BYTES};
    CHECK(ftruncate(file, 7 * PAGE_BYTES + 1) == 0 && ftruncate(file, 2000 * PAGE_BYTES) == 0);
    write_byte(file, 1500 * PAGE_BYTES, 'x');
    char *pages = map_file(file, 2000, READ_WRITE, MAP_SHARED, 0);
    memset(pages, 0, PAGE_BYTES);
    pages[offsets[1]] = pages[offsets[3]] = 1;
    pages[offsets[2]] = pages[1500 * PAGE_BYTES] = 0;
    end_step();
    CHECK(munmap(pages, 2000 * PAGE_BYTES) == 0);
    for (size_t index = 0; index < COUNT_ELEMENTS(offsets); index++)
        CHECK(read_byte(file, offsets[index]) == (int)index % 2);
    CHECK(read_byte(file, 1500 * PAGE_BYTES) == 0 && read_byte(file, PAGE_BYTES) == 'h');
}

int main(int, char **arguments) {
    const struct {
        const char *name;
        void (*run)(int, const char *);
    } checks[] = {{"aliases", check_aliases},
                  {"read_only_descriptor", check_read_only_descriptor},
                  {"private_mapping", check_private_mapping},
                  {"remapping", check_remapping},
                  {"end_of_file", check_end_of_file},
                  {"node_reuse", check_node_reuse},
                  {"shared_futex", check_shared_futex},
                  {"modification_time", check_modification_time},
                  {"detached_page", check_detached_page},
                  {"population", check_population},
                  {"store_beyond_the_end", check_store_beyond_the_end},
                  {"large_write_back", check_large_write_back},
                  {"file_lock", check_file_lock},
                  {"random_operations", check_random_operations}};
    install_handler(SIGBUS, handle_fault, 0);
    install_handler(SIGSEGV, handle_fault, 0);
    for (size_t index = 0; index < COUNT_ELEMENTS(checks); index++)
        if (strcmp(arguments[1], checks[index].name) == 0)
            return checks[index].run(open(arguments[2], O_RDWR), arguments[2]), 0;
    return 1;
}
