// Anonymous memory keeps or loses its content as on Linux when it is moved, advised or unmapped.
#include "check.h"

int main(void) {
    char *pages = map_pages(8, PROT_READ | PROT_WRITE);
    memset(pages, 7, 8 * PAGE_BYTES);
    CHECK(madvise(pages, PAGE_BYTES, MADV_DONTNEED) == 0 && madvise(pages, 8 * PAGE_BYTES, MADV_DONTFORK) == 0);
    end_step();
    CHECK((pages = mremap(pages, 8 * PAGE_BYTES, 600 * PAGE_BYTES, MREMAP_MAYMOVE)) != MAP_FAILED);
    PRINT_PORTABLE(hash_bytes(pages, 600 * PAGE_BYTES));
    PRINT_HOST_SPECIFIC(pages);

    unsigned char residency[600];
    CHECK(madvise(pages + PAGE_BYTES, PAGE_BYTES, MADV_FREE) == 0);
    end_step();
    CHECK(mincore(pages, 600 * PAGE_BYTES, residency) == 0);
    PRINT_HOST_SPECIFIC(hash_bytes(residency, sizeof residency) + pages[PAGE_BYTES]);
    CHECK_ERRNO(mmap(pages, PAGE_BYTES, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);

    // Language runtimes reserve far more than the memory limit, and commit a small part.
    char *reservation = map_pages(1L << 26, PROT_NONE);
    CHECK(mprotect(reservation + (1L << 37), PAGE_BYTES, PROT_READ | PROT_WRITE) == 0);
    reservation[1L << 37] = 9;
    char *heap = sbrk(16 * PAGE_BYTES);
    memset(heap, 1, 16 * PAGE_BYTES);
    CHECK(brk(heap) == 0);
    end_step();
    CHECK(sbrk(16 * PAGE_BYTES) == heap);
    PRINT_PORTABLE(heap[8 * PAGE_BYTES] + reservation[1L << 37]);
}
