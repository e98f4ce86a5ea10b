// Root changes its ids and capabilities, and files and signals follow them. It needs root, so it has no native run in the tests.
#include "children.h"
#include <grp.h>
#include <linux/capability.h>

static struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};

static struct __user_cap_data_struct get_capabilities(void) {
    struct __user_cap_data_struct sets[2];
    CHECK(syscall(SYS_capget, &header, sets) == 0);
    return sets[0];
}

static int set_capabilities(unsigned effective, unsigned permitted, unsigned inheritable) {
    return syscall(SYS_capset, &header, (struct __user_cap_data_struct[2]){{effective, permitted, inheritable}});
}

static void *wait_forever(void *unused) {
    (void)unused;
    pause_forever();
}

static void drop_root(void) {
    start_thread(wait_forever, NULL);
    gid_t groups[3] = {30, 20};
    CHECK(setgroups(2, groups) == 0 && setgid(10) == 0 && setuid(5) == 0);
    end_step();
    CHECK(getgroups(3, groups) == 2 && groups[0] == 20 && groups[1] == 30 && get_capabilities().permitted == 0);
    CHECK(strstr(read_text("/proc/self/status"), "Uid:\t5\t5\t5\t5\nGid:\t10\t10\t10\t10\n"));
    CHECK_ERRNO(setuid(0), EPERM);
    CHECK_ERRNO(setgroups(0, NULL), EPERM);
    CHECK_ERRNO(kill(getppid(), 0), EPERM);
    CHECK_ERRNO(open("private", O_RDONLY), EACCES);
    struct stat status;
    CHECK(fstat(open("created", O_WRONLY | O_CREAT, 0600), &status) == 0 && status.st_uid == 5 && status.st_gid == 10);
}

static void change_effective_id(void) {
    CHECK(seteuid(5) == 0 && getuid() == 0 && get_capabilities().effective == 0);
    CHECK_ERRNO(open("private", O_RDONLY), EACCES);
    CHECK_ERRNO(setresuid(-1, 6, -1), EPERM);
    CHECK(seteuid(0) == 0 && get_capabilities().effective != 0 && open("private", O_RDONLY) >= 0);
    uid_t real, effective, saved;
    CHECK(setreuid(5, 6) == 0 && getresuid(&real, &effective, &saved) == 0 && real == 5 && effective == 6 && saved == 6);
}

static void keep_capability(void) {
    unsigned kill_bit = 1 << CAP_KILL;
    CHECK(prctl(PR_CAPBSET_DROP, CAP_CHOWN) == 0 && prctl(PR_CAPBSET_READ, CAP_CHOWN) == 0);
    CHECK(prctl(PR_SET_KEEPCAPS, 1) == 0 && setresuid(5, 5, 5) == 0 && get_capabilities().effective == 0);
    CHECK_ERRNO(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0), EPERM);
    CHECK(set_capabilities(kill_bit, kill_bit, kill_bit) == 0 && prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0) == 0);
    CHECK_ERRNO(set_capabilities(0, kill_bit | 1 << CAP_SETUID, 0), EPERM);
    execl("/bin/sh", "sh", "-c", "kill -0 $PPID && /bin/grep -q '^CapEff:.0*20$' /proc/self/status", NULL);
    _exit(1);
}

static void identify_peer(void) {
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    struct sockaddr address = {AF_UNIX, "socket"};
    CHECK(bind(listener, &address, sizeof address) == 0 && listen(listener, 1) == 0 && chmod("socket", 0777) == 0);
    pid_t child = fork_child();
    if (child == 0) _exit(setuid(5) != 0 || connect(socket(AF_UNIX, SOCK_STREAM, 0), &address, sizeof address) != 0);
    struct ucred peer;
    CHECK(getsockopt(accept(listener, NULL, NULL), SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0);
    CHECK(peer.pid == child && peer.uid == 5);
    CHECK_EXIT(child, 0);
}

int main(void) {
    CHECK(chmod(".", 0777) == 0 && open("private", O_WRONLY | O_CREAT, 0600) >= 0);
    void (*const cases[])(void) = {drop_root, change_effective_id, keep_capability, identify_peer};
    for (size_t index = 0; index < COUNT_ELEMENTS(cases); index++) {
        pid_t child = fork_child();
        if (child == 0) cases[index](), _exit(0);
        CHECK_EXIT(child, 0);
        CHECK(geteuid() == 0 && open("private", O_RDONLY) >= 0);
    }
}
