//! Fleets from `cluster init` on restrictive networks, in private namespaces.
//!
//! The test process is the router. It silently drops forwarded packets above 1,280 bytes, maps a
//! public address to the secondary address of each machine, and admits only replies to the player.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use tempfile::TempDir;
use understudy_guests::build::compile_source;
use understudy_testing::{enter_network_namespace, expect_success, wait_until};

const TIMEOUT: Duration = Duration::from_secs(60);
const UNDERSTUDY: &str = env!("CARGO_BIN_EXE_understudy");

/// Machines are numbered from 1, and each has the subnet of its number.
const HOSTS: [usize; 3] = [1, 2, 3];
const ETCD_MACHINE: usize = 4;
const PLAYER_MACHINE: usize = 5;
const PUBLIC_SUBNET: usize = 99;

/// The last parts of the addresses in the subnet of a machine.
const ROUTER_SUFFIX: usize = 1;
const PRIMARY_SUFFIX: usize = 2;
const SECONDARY_SUFFIX: usize = 3;

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn run_script(script: &str) -> String {
    expect_success(Command::new("sh").args(["-ec", script]))
}

struct Network {
    is_ipv6: bool,
    /// A process that holds the namespace of each machine.
    machines: Vec<KillOnDrop>,
    directory: TempDir,
}

impl Network {
    fn create_network(is_ipv6: bool) -> Self {
        let mut network =
            Self { is_ipv6, machines: Vec::new(), directory: TempDir::new().unwrap() };
        let family = network.get_nftables_family();
        run_script(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
             echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
             echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
             nft 'add table {family} router
                  add chain {family} router ingress {{ type nat hook prerouting priority -100; }}
                  add chain {family} router firewall {{ type filter hook forward priority 0; }}
                  add rule {family} router firewall meta length > 1280 drop
                  add rule {family} router firewall oifname link{PLAYER_MACHINE} ct state != established drop'"
        ));
        (1..=PLAYER_MACHINE).for_each(|machine| network.add_machine(machine));
        network
    }

    fn get_nftables_family(&self) -> &'static str {
        if self.is_ipv6 { "ip6" } else { "ip" }
    }

    fn get_ip(&self, subnet: usize, suffix: usize) -> IpAddr {
        let text = match self.is_ipv6 {
            true => format!("fd00:{subnet}::{suffix}"),
            false => format!("198.18.{subnet}.{suffix}"),
        };
        text.parse().unwrap()
    }

    fn add_machine(&mut self, machine: usize) {
        let holder = Command::new("unshare").args(["--net", "sleep", "600"]).spawn().unwrap();
        let process_id = holder.id();
        self.machines.push(KillOnDrop(holder));
        let read_namespace =
            |process: &str| fs::read_link(format!("/proc/{process}/ns/net")).unwrap();
        wait_until(|| read_namespace(&process_id.to_string()) != read_namespace("self"), TIMEOUT);

        let [router_ip, primary_ip, secondary_ip] =
            [ROUTER_SUFFIX, PRIMARY_SUFFIX, SECONDARY_SUFFIX]
                .map(|suffix| self.get_ip(machine, suffix));
        let (public_ip, family) = (self.get_ip(PUBLIC_SUBNET, machine), self.get_nftables_family());
        // IPv6 has no secondary addresses, but avoids a deprecated one as a source.
        let (prefix, secondary_flags) =
            if self.is_ipv6 { ("64 nodad", "preferred_lft 0") } else { ("24", "") };
        // Without segmentation offload the router sees the packets that a wire would carry.
        run_script(&format!(
            "ip link add link{machine} up type veth peer name eth0 gso_max_segs 1 netns {process_id}
             ip address add {router_ip}/{prefix} dev link{machine}
             nft add rule {family} router ingress {family} daddr {public_ip} dnat to {secondary_ip}
             nsenter --target {process_id} --net sh -ec '
                 echo 0 > /proc/sys/net/ipv6/conf/eth0/accept_dad
                 ip link set lo up
                 ip link set eth0 up
                 ip address add {primary_ip}/{prefix} dev eth0
                 ip address add {secondary_ip}/{prefix} dev eth0 {secondary_flags}
                 ip route add default via {router_ip}'"
        ));
    }

    /// Returns a command that runs `program` on `machine`, with `arguments` separated by spaces.
    fn create_command(&self, machine: usize, program: &str, arguments: &str) -> Command {
        let process_id = self.machines[machine - 1].0.id().to_string();
        let mut command = Command::new("nsenter");
        command
            .args(["--target", &process_id, "--net", program])
            .args(arguments.split_whitespace());
        command.current_dir(&self.directory).env("UNDERSTUDY_CONFIG", "fleet/admin.toml");
        command
    }

    fn create_operator_command(&self, arguments: &str) -> Command {
        self.create_command(PLAYER_MACHINE, UNDERSTUDY, arguments)
    }

    fn start_process(&self, machine: usize, arguments: &str) -> KillOnDrop {
        KillOnDrop(self.create_command(machine, UNDERSTUDY, arguments).spawn().unwrap())
    }

    fn start_etcd(&self, ip: IpAddr) -> KillOnDrop {
        let member_directory = format!("fleet/etcd/{ip}");
        let settings_path = self.directory.path().join(&member_directory).join("etcd.env");
        let settings = fs::read_to_string(settings_path).unwrap();
        let settings = settings.replace("/etc/etcd/understudy", &member_directory);
        let mut command = self.create_command(ETCD_MACHINE, "etcd", "");
        command.envs(settings.lines().filter_map(|line| line.split_once('=')));
        KillOnDrop(command.env("ETCD_DATA_DIR", "etcd-data").spawn().unwrap())
    }

    /// Returns the number of peer datagrams that leave from a primary address during `action`.
    fn count_datagrams_from_primary_addresses(&self, action: impl FnOnce()) -> u64 {
        let family = self.get_nftables_family();
        let sources = HOSTS.map(|host| self.get_ip(host, PRIMARY_SUFFIX).to_string()).join(",");
        run_script(&format!(
            "nft 'add rule {family} router firewall {family} saddr {{ {sources} }} udp dport 7401 counter'"
        ));
        action();
        let rules = run_script("nft list ruleset");
        let (_, counts) = rules.split_once("counter packets ").unwrap();
        counts.split(' ').next().unwrap().parse().unwrap()
    }
}

/// Sends bursts of datagrams, which the streams split and merge, and expects each back once.
fn echo_datagrams(socket: &UdpSocket) {
    let mut buffer = [0; 8_192];
    for round in 0..20 {
        let datagrams = [1, 1_000, 1_000, 1_300, 5_000].map(|length| vec![round; length]);
        datagrams.iter().for_each(|datagram| _ = socket.send(datagram).unwrap());
        for datagram in datagrams {
            let length = socket.recv(&mut buffer).unwrap();
            assert!(buffer[..length] == datagram, "a datagram of round {round} differs");
        }
    }
}

/// Plays through the death of the primary. `format_addresses` gives the end of a `--host` option.
fn play_through_takeover(network: &Network, format_addresses: impl Fn(usize) -> String) {
    let etcd_address = SocketAddr::new(network.get_ip(PUBLIC_SUBNET, ETCD_MACHINE), 2379);
    let hosts = HOSTS.map(|host| format!("--host h{host},r{host},{}", format_addresses(host)));
    expect_success(&mut network.create_operator_command(&format!(
        "cluster init --output-dir fleet --state-dir state --shard-count 1 --failure-timeout 500ms \
         --etcd https://{etcd_address} {}",
        hosts.join(" ")
    )));
    let _etcd = network.start_etcd(etcd_address.ip());
    let start_agent = |host| {
        network.start_process(host, &format!("agent --config fleet/hosts/h{host}/agent.toml"))
    };
    let [primary_agent, _backup_agent, _spare_agent] = HOSTS.map(start_agent);
    let has_all_hosts = || {
        let output = network.create_operator_command("host list").output().unwrap();
        String::from_utf8_lossy(&output.stdout).matches(" up ").count() == HOSTS.len()
    };
    wait_until(has_all_hosts, TIMEOUT);

    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/players/echo_server.c");
    compile_source(&source, &[], &network.directory.path().join("echo_server")).unwrap();
    // The labels make the records in etcd and the API messages longer than a packet.
    let labels = (0..16).map(|index| format!("--label key{index}={} ", "x".repeat(120)));
    expect_success(&mut network.create_operator_command(&format!(
        "match start --name echo --udp 4000 --primary-host h1 --backup-host h2 {} -- ./echo_server",
        labels.collect::<String>()
    )));

    let wildcard_ip = if network.is_ipv6 { "[::]" } else { "0.0.0.0" };
    let output_path = network.directory.path().join("proxy.out");
    let mut proxy = network.create_operator_command(&format!("proxy echo={wildcard_ip}:4000"));
    let _proxy = KillOnDrop(proxy.stdout(File::create(&output_path).unwrap()).spawn().unwrap());
    wait_until(|| fs::read_to_string(&output_path).unwrap().contains("ready"), TIMEOUT);
    let socket = UdpSocket::bind(format!("{wildcard_ip}:0")).unwrap();
    socket.connect((network.get_ip(PLAYER_MACHINE, SECONDARY_SUFFIX), 4000)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    // The first datagram opens the session.
    socket.send(b"x").unwrap();
    socket.recv(&mut [0]).unwrap();

    echo_datagrams(&socket);
    assert_eq!(network.count_datagrams_from_primary_addresses(|| echo_datagrams(&socket)), 0);
    drop(primary_agent);
    echo_datagrams(&socket);
    let has_left_dead_host = || {
        let listing = expect_success(&mut network.create_operator_command("match list"));
        listing.contains("protected") && !listing.contains("h1")
    };
    wait_until(has_left_dead_host, TIMEOUT);
}

#[test]
fn ipv4_fleet_with_private_and_public_addresses_works_at_the_minimum_mtu() {
    if !enter_network_namespace() {
        return;
    }
    let network = Network::create_network(false);
    // Players have no route to the private addresses.
    run_script(&format!(
        "nft add rule ip router firewall iifname link{PLAYER_MACHINE} ip protocol udp ct status ! dnat drop"
    ));
    play_through_takeover(&network, |host| {
        let private_ip = network.get_ip(host, SECONDARY_SUFFIX);
        format!("{private_ip},{}", network.get_ip(PUBLIC_SUBNET, host))
    });
}

#[test]
fn ipv6_fleet_with_only_translated_addresses_works_at_the_minimum_mtu() {
    if !enter_network_namespace() {
        return;
    }
    let network = Network::create_network(true);
    play_through_takeover(&network, |host| network.get_ip(PUBLIC_SUBNET, host).to_string());
}
