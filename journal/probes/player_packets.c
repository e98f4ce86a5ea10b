// Measures the CPU time to send one tick of 64 updates through each interface of the kernel.
//
//   cc -O2 -o player_packets player_packets.c
//   unshare --map-root-user --net ./player_packets
//
// The updates go to 64 sockets on loopback, then over a veth pair to 64 sockets in a second network
// namespace, and then to an Ethernet address that the peer drops. The last case omits the delivery,
// which a real sender does not pay for. See ../packet-interfaces.md.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/if_xdp.h>
#include <linux/io_uring.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum {
    PLAYER_COUNT = 64,
    PAYLOAD_BYTES = 454,
    FRAME_CAPACITY = 2048,
    FIRST_PORT = 9000,
    ROUND_COUNT = 1001,
};

struct __attribute__((packed)) frame {
    struct ethhdr ethernet;
    struct iphdr ip;
    struct udphdr udp;
    char payload[PAYLOAD_BYTES];
};

static int udp_socket, packet_socket, xdp_socket, uring;
static int receivers[PLAYER_COUNT];
static char payload[PAYLOAD_BYTES];
static struct sockaddr_in destinations[PLAYER_COUNT];
static struct iovec payload_vector = {payload, sizeof payload}, frame_vectors[PLAYER_COUNT];
static struct mmsghdr udp_messages[PLAYER_COUNT], frame_messages[PLAYER_COUNT];
static char *frames, *uring_rings, *xdp_transmit_ring, *xdp_completion_ring;
static struct io_uring_params uring_parameters;
static struct io_uring_sqe *uring_entries;
static struct xdp_mmap_offsets xdp_offsets;

static long check_result(long result, const char *operation) {
    if (result < 0) err(1, "%s", operation);
    return result;
}
#define CHECK(call) check_result((long)(call), #call)

static void run_command(const char *command) {
    if (system(command) != 0) errx(1, "command failed: %s", command);
}

static void *map_ring(int descriptor, size_t length, off_t offset) {
    return (void *)CHECK(mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, offset));
}

static _Atomic unsigned *get_counter(char *ring, size_t offset) {
    return (_Atomic unsigned *)(ring + offset);
}

static void create_uring(void) {
    uring_parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    uring = CHECK(syscall(SYS_io_uring_setup, PLAYER_COUNT, &uring_parameters));
    uring_rings = map_ring(uring, uring_parameters.sq_off.array + PLAYER_COUNT * 4, 0);
    uring_entries = map_ring(uring, PLAYER_COUNT * sizeof *uring_entries, IORING_OFF_SQES);
    CHECK(syscall(SYS_io_uring_register, uring, IORING_REGISTER_FILES, &udp_socket, 1));
    for (unsigned index = 0; index < PLAYER_COUNT; index++)
        get_counter(uring_rings, uring_parameters.sq_off.array)[index] = index;
}

static void create_raw_sockets(void) {
    int interface_index = if_nametoindex("sender"), is_enabled = 1, entry_count = PLAYER_COUNT;
    packet_socket = CHECK(socket(AF_PACKET, SOCK_RAW, 0));
    struct sockaddr_ll link = {.sll_family = AF_PACKET, .sll_ifindex = interface_index};
    CHECK(bind(packet_socket, (void *)&link, sizeof link));
    CHECK(setsockopt(packet_socket, SOL_PACKET, PACKET_QDISC_BYPASS, &is_enabled, sizeof(int)));

    xdp_socket = CHECK(socket(AF_XDP, SOCK_RAW, 0));
    struct xdp_umem_reg memory = {
        .addr = (size_t)frames, .len = PLAYER_COUNT * FRAME_CAPACITY, .chunk_size = FRAME_CAPACITY};
    CHECK(setsockopt(xdp_socket, SOL_XDP, XDP_UMEM_REG, &memory, sizeof memory));
    int rings[] = {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING};
    for (int index = 0; index < 3; index++)
        CHECK(setsockopt(xdp_socket, SOL_XDP, rings[index], &entry_count, sizeof(int)));
    socklen_t length = sizeof xdp_offsets;
    CHECK(getsockopt(xdp_socket, SOL_XDP, XDP_MMAP_OFFSETS, &xdp_offsets, &length));
    xdp_transmit_ring = map_ring(
        xdp_socket, xdp_offsets.tx.desc + PLAYER_COUNT * sizeof(struct xdp_desc), XDP_PGOFF_TX_RING);
    xdp_completion_ring = map_ring(xdp_socket, xdp_offsets.cr.desc + PLAYER_COUNT * 8,
                                   XDP_UMEM_PGOFF_COMPLETION_RING);
    struct sockaddr_xdp queue = {.sxdp_family = AF_XDP, .sxdp_ifindex = interface_index};
    CHECK(bind(xdp_socket, (void *)&queue, sizeof queue));
}

static void bind_receivers(void) {
    for (int index = 0; index < PLAYER_COUNT; index++) {
        struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(FIRST_PORT + index)};
        receivers[index] = CHECK(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
        CHECK(bind(receivers[index], (void *)&address, sizeof address));
    }
}

// Creates the veth pair, and binds the receivers in the namespace of its far end.
static void create_remote_network(void) {
    int local_namespace = CHECK(open("/proc/self/ns/net", O_RDONLY));
    CHECK(unshare(CLONE_NEWNET));
    char command[256];
    snprintf(command, sizeof command,
             "ip link add receiver address 02:00:00:00:00:02 type veth "
             "peer name sender netns /proc/self/fd/%d",
             local_namespace);
    run_command(command);
    run_command("ip address add 10.0.0.2/24 dev receiver && ip link set receiver up");
    bind_receivers();
    CHECK(setns(local_namespace, CLONE_NEWNET));
    run_command("ip address add 10.0.0.1/24 dev sender && ip link set sender up && "
                "ip neighbour add 10.0.0.2 lladdr 02:00:00:00:00:02 dev sender && "
                "ip neighbour add 10.0.0.3 lladdr 02:00:00:00:00:03 dev sender");
}

static unsigned short compute_checksum(const void *header) {
    unsigned short words[sizeof(struct iphdr) / 2];
    memcpy(words, header, sizeof words);
    unsigned sum = 0;
    for (size_t index = 0; index < sizeof words / 2; index++) sum += words[index];
    return ~(sum + (sum >> 16));
}

// The last byte of `ip` is also that of the Ethernet address. The frames have no UDP checksum.
static void prepare_messages(const char *ip) {
    for (int index = 0; index < PLAYER_COUNT; index++) {
        struct sockaddr_in *destination = &destinations[index];
        *destination = (struct sockaddr_in){.sin_family = AF_INET,
                                            .sin_port = htons(FIRST_PORT + index),
                                            .sin_addr.s_addr = inet_addr(ip)};
        udp_messages[index].msg_hdr = (struct msghdr){.msg_name = destination,
                                                      .msg_namelen = sizeof *destination,
                                                      .msg_iov = &payload_vector,
                                                      .msg_iovlen = 1};
        struct frame *frame = (void *)(frames + index * FRAME_CAPACITY);
        *frame = (struct frame){
            .ethernet = {{2, 0, 0, 0, 0, inet_addr(ip) >> 24}, {2, 0, 0, 0, 0, 1}, htons(ETH_P_IP)},
            .ip = {.version = 4, .ihl = 5, .ttl = 64, .protocol = IPPROTO_UDP,
                   .tot_len = htons(sizeof *frame - ETH_HLEN),
                   .saddr = inet_addr("10.0.0.1"), .daddr = inet_addr(ip)},
            .udp = {.source = htons(FIRST_PORT), .dest = destination->sin_port,
                    .len = htons(sizeof(struct udphdr) + PAYLOAD_BYTES)}};
        frame->ip.check = compute_checksum((char *)frame + ETH_HLEN);
        frame_vectors[index] = (struct iovec){frame, sizeof *frame};
        frame_messages[index].msg_hdr =
            (struct msghdr){.msg_iov = &frame_vectors[index], .msg_iovlen = 1};
    }
}

static void send_with_sendmmsg(void) { CHECK(sendmmsg(udp_socket, udp_messages, PLAYER_COUNT, 0)); }

static void send_with_packet_socket(void) {
    CHECK(sendmmsg(packet_socket, frame_messages, PLAYER_COUNT, 0));
}

static void send_with_uring(void) {
    for (int index = 0; index < PLAYER_COUNT; index++)
        uring_entries[index] =
            (struct io_uring_sqe){.opcode = IORING_OP_SENDMSG,
                                  .flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS,
                                  .addr = (size_t)&udp_messages[index].msg_hdr};
    *get_counter(uring_rings, uring_parameters.sq_off.tail) += PLAYER_COUNT;
    CHECK(syscall(SYS_io_uring_enter, uring, PLAYER_COUNT, 0, 0, NULL, 0));
    if (*get_counter(uring_rings, uring_parameters.cq_off.tail) != 0) errx(1, "a send failed");
}

static void send_with_xdp(void) {
    struct xdp_desc *descriptors = (void *)(xdp_transmit_ring + xdp_offsets.tx.desc);
    for (int index = 0; index < PLAYER_COUNT; index++)
        descriptors[index] = (struct xdp_desc){index * FRAME_CAPACITY, sizeof(struct frame), 0};
    unsigned end = *get_counter(xdp_transmit_ring, xdp_offsets.tx.producer) += PLAYER_COUNT;
    // In copy mode a call sends at most 32 frames, and then fails with EAGAIN.
    for (int attempt = 0; attempt < PLAYER_COUNT; attempt++)
        if (*get_counter(xdp_transmit_ring, xdp_offsets.tx.consumer) != end)
            sendto(xdp_socket, NULL, 0, MSG_DONTWAIT, NULL, 0);
}

static double read_cpu_microseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare_times(const void *left, const void *right) {
    return (*(const double *)left > *(const double *)right) -
           (*(const double *)left < *(const double *)right);
}

static void measure_method(const char *name, void (*send_tick)(void), int is_delivered) {
    static double times[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
        double start = read_cpu_microseconds();
        send_tick();
        times[round] = (read_cpu_microseconds() - start) / PLAYER_COUNT;
        for (int index = 0; is_delivered && index < PLAYER_COUNT; index++)
            CHECK(recv(receivers[index], payload, sizeof payload, 0));
        if (send_tick == send_with_xdp)
            *get_counter(xdp_completion_ring, xdp_offsets.cr.consumer) =
                *get_counter(xdp_completion_ring, xdp_offsets.cr.producer);
    }
    qsort(times, ROUND_COUNT, sizeof *times, compare_times);
    printf("  %-9s %.2f us a packet\n", name, times[ROUND_COUNT / 2]);
}

static void measure_path(const char *name, const char *ip, int is_delivered) {
    puts(name);
    prepare_messages(ip);
    measure_method("sendmmsg", send_with_sendmmsg, is_delivered);
    measure_method("io_uring", send_with_uring, is_delivered);
    if (xdp_socket != 0) {
        measure_method("AF_PACKET", send_with_packet_socket, is_delivered);
        measure_method("AF_XDP", send_with_xdp, is_delivered);
    }
}

int main(void) {
    if (if_nametoindex("lo") != 1 || if_nameindex()[1].if_index != 0)
        errx(1, "expected a new network namespace with only the loopback interface");
    run_command("ip link set lo up");
    frames = (void *)CHECK(mmap(NULL, PLAYER_COUNT * FRAME_CAPACITY, PROT_READ | PROT_WRITE,
                                MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    udp_socket = CHECK(socket(AF_INET, SOCK_DGRAM, 0));
    create_uring();
    bind_receivers();
    measure_path("loopback", "127.0.0.1", 1);
    create_remote_network();
    create_raw_sockets();
    measure_path("veth", "10.0.0.2", 1);
    measure_path("veth, dropped by the peer", "10.0.0.3", 0);
}
