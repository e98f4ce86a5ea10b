"""WR6: the time of the system scan is missing from the wall clock of a new match, which catches up at only 2%.

The hosts have 600,000 further system files. --control starts another match first, which does the scan.
"""

from harness import *

MAX_LAG_S = 1.5
SOURCE = """
while True:
    _, address = player_socket.recvfrom(100)
    player_socket.sendto(str(time.time()).encode(), address)
"""


def main():
    run_tool("mount -t tmpfs -o mode=755,nr_inodes=0 tmpfs /usr/local/share")
    for directory_index in range(60):
        directory = f"/usr/local/share/{directory_index}"
        os.mkdir(directory)
        pathlib.Path(directory, "0").touch()
        os.utime(f"{directory}/0", (1700000000, 1700000000))
        for index in range(1, 10_000):
            os.link(f"{directory}/0", f"{directory}/{index}")
    with Cluster() as cluster:
        cluster.start_hosts(3, "--failure-timeout", "300ms")
        for name in ["earlier", "duel"] if IS_CONTROL else ["duel"]:
            cluster.start_python_match(name, [], SOURCE, options=["--primary-host", "host-1"])
        start_proxy(cluster, "duel=127.0.0.1:6000")
        client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        client.settimeout(20)
        time.sleep(5)
        client.sendto(b"time", ("127.0.0.1", 6000))
        match_time = float(client.recv(100))
        lag_s = time.time() - match_time
        print(f"5 s after the start, the wall clock of the match is {lag_s:.2f} s behind")
        return int(lag_s > MAX_LAG_S)


run_in_namespace(main)
