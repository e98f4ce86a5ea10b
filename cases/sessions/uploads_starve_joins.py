"""CN6: TCP clients of one proxy are rarely reset as idle, because the uploads of other clients overload the uplink.

400 clients connect within 2 s and upload 1 MB each, over 5 Mbit/s with a queue of 50 ms and a round trip of 40 ms.
--control uploads 10 bytes each.
"""

import asyncio
import contextlib

import harness
from link import PlayerLink

CLIENT_COUNT, DURATION_S = 400, 45
UPLOAD_LENGTH = 10 if harness.IS_CONTROL else 1_000_000
# Sends one byte on each TCP connection once it has read UPLOAD_LENGTH bytes.
SERVER_SOURCE = r"""
int main(void) {
    static char buffer[65536];
    static struct pollfd descriptors[1024];
    static int read_lengths[1024];
    int descriptor_count = 1;
    signal(SIGPIPE, SIG_IGN);
    descriptors[0] = (struct pollfd){bind_port(SOCK_STREAM, 7777), POLLIN};
    for (;;) {
        poll(descriptors, descriptor_count, -1);
        for (int index = 1; index < descriptor_count; index++) {
            if (!descriptors[index].revents) continue;
            int length = read(descriptors[index].fd, buffer, sizeof buffer);
            if (length <= 0) close(descriptors[index].fd), descriptors[index].fd = -1;
            else if ((read_lengths[index] += length) == UPLOAD_LENGTH) write(descriptors[index].fd, "!", 1);
        }
        if (descriptors[0].revents) descriptors[descriptor_count++] = (struct pollfd){accept(descriptors[0].fd, 0, 0), POLLIN};
    }
}
"""


async def upload_bytes():
    """Returns whether the server has confirmed the upload."""
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", 7777)
        with contextlib.closing(writer):
            writer.write(bytes(UPLOAD_LENGTH))
            return await reader.read(1) == b"!"
    return False


async def run_clients():
    """Returns the results of the clients that finish within DURATION_S."""
    tasks = []
    for _ in range(CLIENT_COUNT):
        tasks.append(asyncio.create_task(upload_bytes()))
        await asyncio.sleep(2 / CLIENT_COUNT)
    finished_tasks, _ = await asyncio.wait(tasks, timeout=DURATION_S)
    return [task.result() for task in finished_tasks]


def check_promise(cluster):
    link = PlayerLink(cluster, downlink_mbit_s=50, uplink_mbit_s=5, queue_ms=50, round_trip_ms=40)
    program = cluster.compile_program("server", SERVER_SOURCE, f"-DUPLOAD_LENGTH={UPLOAD_LENGTH}")
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", ["--tcp", 7777], program)
    with link.enter_player_namespace():
        cluster.start_proxy("game=127.0.0.1:7777")
        results = asyncio.run(run_clients())
    failure_count = results.count(False)
    return (
        failure_count == 0,
        f"of {CLIENT_COUNT} clients, {failure_count} failed and {results.count(True)} finished within {DURATION_S} s",
    )


harness.run_case(check_promise)
