// dlopen loads, unloads and reloads a host library, and a copy of it that the program wrote.
#include "check.h"
#include <dlfcn.h>
#include <sys/sendfile.h>

int main(int, char **arguments) {
    int copy = open("copy.so", O_WRONLY | O_CREAT, 0700);
    CHECK(sendfile(copy, open(arguments[1], O_RDONLY), NULL, 1 << 20) > 0 && close(copy) == 0);
    const char *paths[] = {arguments[1], "./copy.so", arguments[1]};
    for (size_t index = 0; index < COUNT_ELEMENTS(paths); index++) {
        void *library = dlopen(paths[index], RTLD_LAZY);
        CHECK(library);
        long (*count_call)(void) = dlsym(library, "count_call");
        PRINT_PORTABLE(count_call());
        end_step();
        PRINT_PORTABLE(count_call());
        CHECK(dlclose(library) == 0);
    }
    // These loads are in one step and at one address.
    for (int index = 0; index < 3; index++) {
        void *library = dlopen(arguments[1], RTLD_LAZY);
        CHECK(library && dlclose(library) == 0);
    }
}
