#!/usr/bin/env python3
"""A match reads two versions of a system directory.

Promise: a failover does not change what the program observes.
Trigger: the backup's host has another version of a package. The hosts here share their files, so the package changes at the failover.
Cause: a system file is copied when the match first opens it, from the host that is the primary then.
--control: the hosts have equal packages.
"""

import pathlib
import signal

from harness import IS_CONTROL, run_case, run_shell

HOOKS = r"""
static void handle_start(char **arguments) { printf("%c\n", fgetc(fopen("/usr/local/share/first", "r"))); }
__attribute__((destructor)) static void read_second(void) {
    FILE *file = fopen("/usr/local/share/second", "r");
    if (file) printf("%c\n", fgetc(file));
    else puts(errno == ESTALE ? "ESTALE" : "other error");
}
"""


def install_package(version):
    for name in ["first", "second"]:
        pathlib.Path("/usr/local/share", name).write_text(version)


def run_scenario(cluster):
    run_shell("mount -t tmpfs -o mode=755 tmpfs /usr/local/share")
    install_package("a")
    cluster.start_hosts(3)
    cluster.start_match("duel", [cluster.compile_server(HOOKS)], "--primary-host", "host-1")
    cluster.signal_host("host-1", signal.SIGKILL)
    install_package("a" if IS_CONTROL else "b")
    cluster.run_command("match", "stop", "duel")
    lines = cluster.run_command("match", "logs", "duel").stdout.splitlines()
    versions = [line for line in lines if line in ["a", "b", "ESTALE"]]
    is_reported = bool(cluster.find_log_lines("a system file differs"))
    expected = (["a", "a"], False) if IS_CONTROL else (["a", "ESTALE"], True)
    return (versions, is_reported) != expected, f"the match has read the versions {versions}"


run_case(run_scenario)
