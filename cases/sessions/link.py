"""A network namespace for players, behind an emulated link with a rate, a drop-tail queue and a delay.

Needs /dev/net/tun. The hosts of a local cluster have addresses in 127.0.0.0/8, so both ends set route_localnet.
"""

import contextlib
import ctypes
import fcntl
import os
import pathlib
import struct
import subprocess

CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
LIBC = ctypes.CDLL(None, use_errno=True)

# Arguments: two descriptors, then the bit/s to the players and from them, the queue in ms and the one-way delay in ms.
EMULATOR_SOURCE = r"""
#include <time.h>
#define SLOT_COUNT 65536
struct packet { double due_time; int length; char bytes[1500]; };
struct direction { struct packet *packets; unsigned head, tail; double busy_until, rate; } directions[2];
static double read_time(void) { struct timespec time; clock_gettime(CLOCK_MONOTONIC, &time); return time.tv_sec + time.tv_nsec / 1e9; }
int main(int argument_count, char **arguments) {
    struct pollfd descriptors[2] = {{atoi(arguments[1]), POLLIN}, {atoi(arguments[2]), POLLIN}};
    double queue_time = atof(arguments[5]) / 1e3, delay = atof(arguments[6]) / 1e3;
    for (int index = 0; index < 2; index++)
        directions[index] = (struct direction){.packets = calloc(SLOT_COUNT, sizeof(struct packet)), .rate = atof(arguments[3 + index])};
    for (;;) {
        double timeout = 1;
        for (int index = 0; index < 2; index++) {
            struct direction *direction = &directions[index];
            for (int count = 0; count < 256; count++) {
                struct packet *packet = &direction->packets[direction->tail % SLOT_COUNT];
                if ((packet->length = read(descriptors[index].fd, packet->bytes, 1500)) <= 0) break;
                double now = read_time();
                if (direction->busy_until < now) direction->busy_until = now;
                if (direction->busy_until - now > queue_time || direction->tail - direction->head == SLOT_COUNT - 1) continue;
                direction->busy_until += packet->length * 8 / direction->rate;
                packet->due_time = direction->busy_until + delay;
                direction->tail++;
            }
            for (; direction->head != direction->tail; direction->head++) {
                struct packet *packet = &direction->packets[direction->head % SLOT_COUNT];
                double remaining = packet->due_time - read_time();
                if (remaining > 0) { if (remaining < timeout) timeout = remaining; break; }
                write(descriptors[1 - index].fd, packet->bytes, packet->length);
            }
        }
        ppoll(descriptors, 2, &(struct timespec){0, timeout * 999999999}, NULL);
    }
}
"""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def create_interface(address):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"link0", IFF_TUN_NO_PI))
    pathlib.Path("/proc/sys/net/ipv4/conf/link0/route_localnet").write_text("1")
    run_shell(f"ip address add {address}/24 dev link0 && ip link set link0 txqueuelen 20000 up")
    return descriptor


class PlayerLink:
    CLUSTER_IP = "10.99.0.1"

    def __init__(self, cluster, downlink_mbit_s, uplink_mbit_s, queue_ms, round_trip_ms):
        self.cluster_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        cluster_end = create_interface(self.CLUSTER_IP)
        assert LIBC.unshare(CLONE_NEWNET) == 0
        self.player_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        player_end = create_interface("10.99.0.2")
        run_shell(
            "ip link set lo up && ip address del 127.0.0.1/8 dev lo && ip address add 127.0.0.1/24 dev lo"
            " && ip route add 127.0.0.0/8 dev link0 src 10.99.0.2"
        )
        assert LIBC.setns(self.cluster_namespace, CLONE_NEWNET) == 0
        values = [
            cluster_end,
            player_end,
            downlink_mbit_s * 1e6,
            uplink_mbit_s * 1e6,
            queue_ms,
            round_trip_ms / 2,
        ]
        self.emulator = subprocess.Popen(
            [cluster.compile_program("emulator", EMULATOR_SOURCE), *map(str, values)],
            pass_fds=[cluster_end, player_end],
        )
        cluster.processes.append(self.emulator)

    @contextlib.contextmanager
    def enter_player_namespace(self):
        """Sockets, threads and processes that the calling thread creates meanwhile are behind the link."""
        assert LIBC.setns(self.player_namespace, CLONE_NEWNET) == 0
        try:
            yield
        finally:
            assert LIBC.setns(self.cluster_namespace, CLONE_NEWNET) == 0
