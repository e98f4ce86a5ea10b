// Prints the address of a flag that the program never sets, and then its state in each tick.
// It first fills $HEAP_BYTES of memory with values that do not compress.
// With $SPINS, the flag makes its tick run for ever.
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

static volatile char is_damaged;
static volatile uint64_t *heap;

int main(void) {
    const char *heap_bytes = getenv("HEAP_BYTES");
    size_t word_count = heap_bytes ? strtoul(heap_bytes, NULL, 10) / sizeof *heap : 0;
    heap = word_count ? malloc(word_count * sizeof *heap) : NULL;
    for (uint64_t index = 0, value = 1; heap && index < word_count; index++) {
        heap[index] = value = value * 6364136223846793005u + 1442695040888963407u;
    }
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    if (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&address, sizeof address) != 0) {
        return 1;
    }
    const char *spins = getenv("SPINS");
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%ju\n", (uintmax_t)(uintptr_t)&is_damaged);
    for (;;) {
        for (volatile uint64_t count = 0; is_damaged && spins; count++) continue;
        puts(is_damaged ? "damaged" : "intact");
        usleep(30000);
    }
}
