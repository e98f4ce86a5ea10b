// Each unsupported facility fails with an errno, and the program goes on. It runs only under the runtime.
#include "check.h"
#include <sys/shm.h>

int main(void) {
    for (int attempt = 0; attempt < 2; attempt++) {
        CHECK_ERRNO(syscall(SYS_io_uring_setup, 1, NULL), ENOSYS);
        CHECK_ERRNO(syscall(SYS_io_setup, 1, NULL), ENOSYS);
        CHECK_ERRNO(syscall(SYS_userfaultfd, 0), ENOSYS);
        CHECK_ERRNO(syscall(SYS_perf_event_open, NULL, 0, -1, -1, 0), ENOSYS);
        CHECK_ERRNO(shmget(IPC_PRIVATE, PAGE_BYTES, 0600), ENOSYS);
        CHECK_ERRNO(syscall(1000), ENOSYS);
        int file = memfd_create("code", 0);
        CHECK(ftruncate(file, PAGE_BYTES) == 0 && mmap(NULL, PAGE_BYTES, PROT_EXEC, MAP_SHARED, file, 0) != MAP_FAILED);
        CHECK_ERRNO(mmap(NULL, PAGE_BYTES, PROT_WRITE, MAP_SHARED, file, 0), ENODEV);
        end_step();
    }
}
