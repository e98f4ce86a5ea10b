// Every source of randomness gives fresh values.
#include "check.h"
#include <sys/auxv.h>
#include <sys/random.h>

int main(void) {
    uint64_t values[9] = {*(uint64_t *)getauxval(AT_RANDOM)};
    int device = open("/dev/urandom", O_RDONLY);
    for (int index = 1; index < 9; index += 4) {
        CHECK(getrandom(&values[index], 8, 0) == 8 && read(device, &values[index + 1], 8) == 8);
        arc4random_buf(&values[index + 2], 8);
        values[index + 3] = hash_bytes(read_text("/proc/sys/kernel/random/uuid"), 36);
        end_step();
    }
    for (int index = 0; index < 9; index++) {
        for (int earlier = 0; earlier < index; earlier++) CHECK(values[earlier] != values[index]);
        PRINT_HOST_SPECIFIC(values[index]);
    }
}
