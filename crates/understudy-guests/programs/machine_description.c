// /proc, /sys and TCP_INFO agree with cpuid, with the interfaces and with the sockets.
#include "check.h"

#include <arpa/inet.h>
#include <cpuid.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

static int get_option(int socket, int level, int name) {
    int value;
    CHECK(getsockopt(socket, level, name, &value, &(socklen_t){sizeof value}) == 0);
    return value;
}

static void check_processor(void) {
    unsigned max_leaf, vendor[4] = {0};
    __cpuid(0, max_leaf, vendor[0], vendor[2], vendor[1]);
    const char *text = read_text("/proc/cpuinfo");
    CHECK(max_leaf > 0 && strstr(text, (char *)vendor));
    CHECK(!!strstr(text, " sse4_2 ") == !!__builtin_cpu_supports("sse4.2"));
    CHECK(!!strstr(text, " avx2 ") == !!__builtin_cpu_supports("avx2"));
    CHECK(!!strstr(text, " avx512f ") == !!__builtin_cpu_supports("avx512f"));
    CHECK(atoi(read_text("/sys/devices/system/cpu/cpu0/topology/core_id")) >= 0);
    CHECK(atoi(read_text("/sys/devices/system/cpu/cpu0/cache/index0/coherency_line_size")) == 64);
}

static void check_interface(int socket) {
    struct ifreq request = {.ifr_name = "lo"};
    CHECK(ioctl(socket, SIOCGIFMTU, &request) == 0);
    CHECK(atoi(read_text("/sys/class/net/lo/mtu")) == request.ifr_mtu);
    CHECK(atoi(read_text("/sys/class/net/lo/ifindex")) == (int)if_nametoindex("lo"));
    CHECK(strstr(read_text("/proc/net/dev"), "lo:") && strstr(read_text("/proc/self/net/route"), "Iface"));
    dprintf(1, "%s", read_text("/sys/class/net/lo/address"));
    dprintf(1, "%s", read_text("/sys/class/net/lo/flags"));
    dprintf(1, "%s", read_text("/sys/class/net/lo/operstate"));
}

int main(void) {
    check_processor();
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(bind(listener, (struct sockaddr *)&address, sizeof address) == 0 && listen(listener, 1) == 0);
    CHECK(getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address}) == 0);
    CHECK(connect(client, (struct sockaddr *)&address, sizeof address) == 0);
    check_interface(client);
    end_step();

    struct tcp_info information;
    CHECK(getsockopt(client, IPPROTO_TCP, TCP_INFO, &information, &(socklen_t){sizeof information}) == 0);
    CHECK((int)information.tcpi_snd_mss == get_option(client, IPPROTO_TCP, TCP_MAXSEG));
    CHECK((int)information.tcpi_pmtu == get_option(client, IPPROTO_IP, IP_MTU));
    CHECK(information.tcpi_rtt > 0 && information.tcpi_rto > information.tcpi_rtt);
    PRINT_PORTABLE(information.tcpi_state);
    PRINT_PORTABLE(information.tcpi_pmtu);
    PRINT_PORTABLE(information.tcpi_advmss);

    char expected[64], line[256];
    snprintf(expected, sizeof expected, "0100007F:%04X 00000000:0000 0A", ntohs(address.sin_port));
    FILE *table = fopen("/proc/net/tcp", "r");
    do CHECK(fgets(line, sizeof line, table)); while (!strstr(line, expected));

    char *boot_id = strdup(read_text("/proc/sys/kernel/random/boot_id"));
    end_step();
    CHECK(strlen(boot_id) == 37 && strcmp(boot_id, read_text("/proc/sys/kernel/random/boot_id")) == 0);
    CHECK(strstr(read_text("/proc/self/status"), "\nGroups:\t"));
}
