"""BE5: after a launcher has replaced or deleted its own file, /proc/self/exe runs the new file, or nothing.

The output is compared with that of a native run. --control leaves the file unchanged.
"""

import pathlib
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "sessions"))
import harness

LISTENER_SOURCE = "int main(void) { bind_port(SOCK_DGRAM, 7777); sleep(3); }"


def check_promise(cluster):
    changes = (
        [":", ":"] if harness.IS_CONTROL else ["cp /bin/false new; mv new launcher", "rm launcher"]
    )
    script = "".join(
        f"cp /bin/bash launcher; ./launcher -c '{change}; exec /proc/self/exe -c \"echo same\"'; "
        for change in changes
    )
    expected = subprocess.run(
        ["/bin/bash", "-c", script], cwd=cluster.directory, capture_output=True, text=True
    ).stdout
    assert expected == "same\nsame\n", f"the native run printed {expected!r}"
    cluster.start_hosts(2, "--failure-timeout", "1s")
    listener = cluster.compile_program("listener", LISTENER_SOURCE)
    cluster.start_match(
        "game", ["--udp", 7777, "--read", listener], "/bin/bash", "-c", f"{script} exec {listener}"
    )
    assert harness.wait_until(lambda: cluster.get_match("game")["state"] == "ended", 30, 0.5), (
        "the match did not end within 30 s"
    )
    actual = cluster.read_console("game")
    return actual == expected, f"expected {expected!r}, actual {actual!r}"


harness.run_case(check_promise)
