// Changes its memory once every 10 ms, and prints a checksum of it.
//
// memory remap                           random writes and mapping changes, printing every tick
// memory write SIZE_KIB HOT_KIB STRIDE   rewrites one word in every STRIDE-th page, up to HOT_KIB
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096, PAGE_WORDS = PAGE_BYTES / 8, SLOT_COUNT = 48, SLOT_PAGES = 4 };

static uint64_t random_state = 1;

static uint64_t draw_random(void) {
    uint64_t value = random_state += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    return value ^ value >> 27;
}

static void require(int is_true, const char *operation) {
    if (!is_true) {
        perror(operation);
        exit(1);
    }
}

static uint64_t *map_pages(void *address, size_t page_count, int file, off_t offset) {
    int flags = MAP_PRIVATE | (address ? MAP_FIXED : 0) | (file < 0 ? MAP_ANONYMOUS : 0);
    void *result = mmap(address, page_count * PAGE_BYTES, PROT_READ | PROT_WRITE, flags, file, offset);
    require(result != MAP_FAILED, "mmap");
    return result;
}

// Makes the executable long enough to back a whole slot.
char file_padding[SLOT_PAGES * PAGE_BYTES] = {1};

static void run_remapping(const char *executable_path) {
    enum { SLOT_WORDS = SLOT_PAGES * PAGE_WORDS, SLOT_BYTES = SLOT_PAGES * PAGE_BYTES };
    int file = open(executable_path, O_RDONLY);
    require(file >= 0, "open");
    uint64_t *slots = map_pages(NULL, SLOT_COUNT * SLOT_PAGES, -1, 0);
    // -1 marks an unmapped slot.
    int protections[SLOT_COUNT], is_file[SLOT_COUNT] = {0};
    for (int index = 0; index < SLOT_COUNT; index++) protections[index] = PROT_READ | PROT_WRITE;

    for (;; usleep(10000)) {
        for (int count = 0; count < 24; count++) {
            int index = draw_random() % SLOT_COUNT, other = draw_random() % SLOT_COUNT;
            uint64_t *slot = slots + index * SLOT_WORDS;
            uint64_t *page = slot + draw_random() % SLOT_PAGES * PAGE_WORDS;
            int operation = protections[index] < 0 ? draw_random() % 2 : draw_random() % 24;
            if (operation < 2) {
                map_pages(slot, SLOT_PAGES, operation ? file : -1, 0);
                is_file[index] = operation;
                protections[index] = PROT_READ | PROT_WRITE;
            } else if (operation == 2) {
                require(munmap(slot, SLOT_BYTES) == 0, "munmap");
                protections[index] = -1;
            } else if (operation == 3) {
                require(madvise(page, PAGE_BYTES, MADV_DONTNEED) == 0, "madvise");
            } else if (operation == 4 && other != index && !is_file[index]) {
                void *target = slots + other * SLOT_WORDS;
                int flags = MREMAP_MAYMOVE | MREMAP_FIXED;
                require(mremap(slot, SLOT_BYTES, SLOT_BYTES, flags, target) == target, "mremap");
                protections[other] = protections[index];
                is_file[other] = 0;
                protections[index] = -1;
            } else if (operation == 5 && protections[index] & PROT_WRITE && !is_file[index]) {
                // Leaves one region that consists of host mappings with different tracking states.
                map_pages(page, 1, -1, 0);
            } else if (operation < 9) {
                int choices[] = {PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE, PROT_READ | PROT_WRITE};
                protections[index] = choices[draw_random() % 4];
                require(mprotect(slot, SLOT_BYTES, protections[index]) == 0, "mprotect");
            } else if (protections[index] & PROT_WRITE) {
                if (operation == 9) memset(page, 0, PAGE_BYTES);
                else if (operation == 10) require(pread(file, page, 100, 0) == 100, "pread");
                else page[draw_random() % PAGE_WORDS] = draw_random();
            }
        }
        uint64_t checksum = 0;
        for (int index = 0; index < SLOT_COUNT; index++) {
            for (int word = 0; protections[index] > 0 && word < SLOT_WORDS; word++) {
                checksum = checksum * 31 + slots[index * SLOT_WORDS + word];
            }
        }
        dprintf(STDOUT_FILENO, "%016lx\n", checksum);
    }
}

static void run_writing(size_t page_count, size_t hot_page_count, size_t stride) {
    uint64_t *words = map_pages(NULL, page_count, -1, 0);
    for (size_t index = 0; index < page_count * PAGE_WORDS; index++) words[index] = draw_random();
    // Resident pages of zeros, which no snapshot needs to carry.
    memset(map_pages(NULL, 256, -1, 0), 0, 256 * PAGE_BYTES);
    for (uint64_t checksum = 0;; usleep(10000)) {
        for (size_t page = 0; page < hot_page_count; page++) {
            checksum += words[page * stride * PAGE_WORDS] += draw_random();
        }
        dprintf(STDOUT_FILENO, "%016lx %p\n", checksum, (void *)words);
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count == 2) run_remapping(arguments[0]);
    require(argument_count == 5, "arguments");
    run_writing(atol(arguments[2]) / 4, atol(arguments[3]) / 4, atol(arguments[4]));
}
