// The small syscalls that libraries and runtimes make directly at their start.
#include "check.h"
#include <linux/capability.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <termios.h>

int main(void) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
    struct __user_cap_data_struct capabilities[2];
    CHECK(syscall(SYS_capget, &header, capabilities) == 0 && prctl(PR_GET_SECUREBITS) >= 0);
    CHECK(getuid() == geteuid() && getgid() == getegid());
    CHECK_ERRNO(wait4(-1, NULL, WNOHANG, NULL), ECHILD);
    CHECK(pkey_alloc(0, 0) > 0 || errno == ENOSPC || errno == EINVAL);
    CHECK(prctl(PR_SET_NAME, "a name that is too long") == 0);

    char path[4096];
    struct stat by_path, by_descriptor;
    int file = syscall(SYS_open, "file", O_RDWR | O_CREAT, 0600);
    CHECK(syscall(SYS_stat, "file", &by_path) == 0 && syscall(SYS_fstat, file, &by_descriptor) == 0);
    CHECK(by_path.st_ino == by_descriptor.st_ino && by_path.st_uid == getuid());
    CHECK(getcwd(path, sizeof path) && readlink("/proc/self/cwd", path, sizeof path) == (ssize_t)strlen(path));
    CHECK_ERRNO(ioctl(file, TCGETS, &(struct termios){0}), ENOTTY);
    CHECK(ioctl(file, FIOCLEX) == 0 && ioctl(file, FIONBIO, &(int){1}) == 0);

    int ends[2];
    struct sockaddr peer;
    struct msghdr message = {.msg_iov = &(struct iovec){path, 5}, .msg_iovlen = 1};
    CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && sendmsg(ends[0], &message, 0) == 5);
    CHECK(getpeername(ends[0], &peer, &(socklen_t){sizeof peer}) == 0);

    struct rlimit limit;
    CHECK(syscall(SYS_getrlimit, RLIMIT_NOFILE, &limit) == 0);
    limit.rlim_cur = 64;
    CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    end_step();

    dprintf(1, "%s", read_text("/proc/self/comm"));
    PRINT_PORTABLE(fcntl(file, F_GETFD));
    PRINT_PORTABLE(fcntl(file, F_GETFL));
    PRINT_PORTABLE(peer.sa_family);
    PRINT_PORTABLE(recvmsg(ends[1], &message, 0));
    CHECK_ERRNO(dup2(file, 64), EBADF);
}
