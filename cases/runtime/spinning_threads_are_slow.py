"""WC6: each hand-over between spinning threads waits for timer ticks, so Redis with I/O threads is slow.

The baseline is a plain process with the same options on one CPU. --control runs both without I/O threads.
"""

from harness import *

MAX_EXCESS_S = 5
MAX_RATIO = 2
SERVER_COMMAND = [
    shutil.which("redis-server"),
    *("--save", "", "--protected-mode", "no", "--io-threads", "1" if IS_CONTROL else "2"),
]


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def measure_duration(port):
    assert wait_until(lambda: is_listening(port), 20), f"nothing listens on port {port}"
    started_at = time.monotonic()
    run_tool(f"redis-benchmark -p {port} -t incr -n 20000", capture_output=True, timeout=150)
    return time.monotonic() - started_at


def main():
    with Cluster() as cluster:
        command = ["taskset", "-c", str(max(os.sched_getaffinity(0))), *SERVER_COMMAND]
        server = subprocess.Popen(command, cwd=cluster.directory, stdout=subprocess.DEVNULL)
        native_s = measure_duration(6379)
        server.kill()
        cluster.start_hosts(3)
        cluster.run_command(
            "match", "start", "--name", "duel", "--tcp", 6379, "--", *SERVER_COMMAND
        )
        start_proxy(cluster, "duel=127.0.0.1:6000")
        match_s = measure_duration(6000)
        print(f"20,000 requests take {match_s:.1f} s in a match, and {native_s:.1f} s natively")
        return int(match_s > MAX_RATIO * native_s + MAX_EXCESS_S)


run_in_namespace(main)
