#!/usr/bin/env python3
"""The recording of a match that has ended at its memory limit does not replay: `replay` reports a divergence.

Promise: CLI30. A crash happens again at the same step, and `replay` succeeds however the program ended. The only stated exception is
a preempted thread, which the error then names.
Trigger: no fault. The program fills a MAP_NORESERVE heap, as Java and Node do, beyond --memory-limit.
Cause: check_resident_memory (understudy-runtime/src/run.rs) runs on a CPU timer and reads the resident size, so the step at which
it ends the program is not in the log. An error that names the memory limit as the cause also passes this script.
--control: the program calls abort before it reaches the limit.
"""

from harness import IS_CONTROL, run_case, wait_until

HOOKS = r"""
static char *heap;
static int abort_tick;
static void handle_start(char **arguments) {
    heap = mmap(0, 1L << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    abort_tick = atoi(arguments[0]);
}
static void handle_tick(void) {
    memset(heap + ((long)tick << 20), 1, 1 << 20);
    printf("tick %d\n", tick);
    if (tick == abort_tick) abort();
}
"""


def run_scenario(cluster):
    server_path, recording_path = cluster.compile_server(HOOKS), cluster.directory / "recording"
    cluster.start_hosts(3)
    cluster.start_match(
        "duel", [server_path, 50 if IS_CONTROL else 1000], "--record", "--memory-limit", "64MiB"
    )
    assert wait_until(lambda: cluster.get_match("duel")["ended_at"], 60), "the match did not end"
    print(cluster.get_match("duel")["exit_status"])
    cluster.run_command("match", "recording", "duel", "--output", recording_path)
    results = [
        cluster.run_command("replay", "--quiet", recording_path, check=False) for _ in range(5)
    ]
    errors = [
        result.stderr.strip()
        for result in results
        if result.returncode and "memory limit" not in result.stderr
    ]
    print(*errors, sep="\n")
    return errors, f"{len(errors)} of {len(results)} replays failed"


run_case(run_scenario)
