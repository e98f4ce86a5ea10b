// A mapping that exceeds the memory limit leaves the shared file mapping in its range attached.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define RESERVED_BYTES (64L << 30)

int main(void) {
    int file = open("table", O_RDWR | O_CREAT, 0600), anonymous = MAP_PRIVATE | MAP_ANONYMOUS;
    char *start = mmap(NULL, RESERVED_BYTES, PROT_NONE, anonymous, -1, 0), text[8];
    if (ftruncate(file, 4096) != 0) return 1;
    if (mmap(start, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0) != start) return 2;
    if (mmap(start, RESERVED_BYTES, PROT_WRITE, anonymous | MAP_FIXED, -1, 0) != MAP_FAILED) return 3;
    strcpy(start, "stored");
    if (munmap(start, 4096) != 0 || pread(file, text, sizeof text, 0) != sizeof text) return 4;
    puts(text);
}
