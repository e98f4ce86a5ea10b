// Fills a sparse heap by 1 MiB in each step, beyond the memory limit.
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    char *heap = mmap(NULL, 4L << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (long index = 0; write(1, ".", 1) == 1; index++, usleep(10000)) memset(heap + (index << 20), 1, 1 << 20);
}
