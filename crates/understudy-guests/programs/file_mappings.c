// A shared mapping is coherent with its file and can grow. A private one is not written back.
#include "check.h"

int main(void) {
    int file = open("table", O_RDWR | O_CREAT, 0600);
    CHECK(ftruncate(file, 2 * PAGE_BYTES) == 0 && pwrite(file, "initial", 7, 0) == 7);
    char *private_view = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    private_view[0] = 'I';
    char *shared_view = mmap(NULL, 2 * PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    strcat(shared_view, " stored");
    end_step();
    CHECK(pwrite(file, "written", 7, PAGE_BYTES) == 7);
    dprintf(1, "%s, %s, %s\n", private_view, read_text("table"), shared_view + PAGE_BYTES);

    CHECK(ftruncate(file, 64 * PAGE_BYTES) == 0);
    CHECK((shared_view = mremap(shared_view, 2 * PAGE_BYTES, 64 * PAGE_BYTES, MREMAP_MAYMOVE)) != MAP_FAILED);
    strcpy(shared_view + 63 * PAGE_BYTES, "grown");
    end_step();
    CHECK(msync(shared_view, 64 * PAGE_BYTES, MS_SYNC) == 0 && munmap(shared_view, 64 * PAGE_BYTES) == 0);
    char text[8];
    CHECK(pread(file, text, sizeof text, 63 * PAGE_BYTES) == sizeof text);
    dprintf(1, "%s, %s\n", read_text("table"), text);

    // A private view of a written file shows the file again after its pages were dropped.
    char *dropped_view = mmap(NULL, PAGE_BYTES, PROT_READ, MAP_PRIVATE, file, 0);
    CHECK(madvise(dropped_view, PAGE_BYTES, MADV_DONTNEED) == 0);
    dprintf(1, "%s\n", dropped_view);

    // A database maps more than the memory limit, and reads what it later writes.
    char *database_view = mmap(NULL, 10L << 30, PROT_READ, MAP_SHARED, file, 0);
    CHECK(database_view != MAP_FAILED && pwrite(file, "appended", 9, 100 * PAGE_BYTES) == 9);
    end_step();
    dprintf(1, "%s, %s\n", database_view, database_view + 100 * PAGE_BYTES);

    char *image = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("/proc/self/exe", O_RDONLY), 0);
    image[1] = 'e';
    end_step();
    dprintf(1, "%.3s ", image + 1);
    CHECK(madvise(image, PAGE_BYTES, MADV_DONTNEED) == 0);
    end_step();
    dprintf(1, "%.3s\n", image + 1);
}
