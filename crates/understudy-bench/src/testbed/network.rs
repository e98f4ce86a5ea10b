//! A private network in which each host has its own namespace, so that its packets can be dropped.
//!
//! This process is the router. The bots and etcd use its address, and every packet between hosts
//! passes through it. No interface leads out, and the firewall of the machine is never touched.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::Write as _;
use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::os::fd::AsRawFd;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use understudy_launcher::local_cluster::HostNamespace;

/// The address of the router, and so of the bots and of etcd. RFC 2544 reserves the range for benchmarks.
pub const ROUTER_IP: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const FIRST_HOST_IP: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 1);
const HOST_SUBNET: &str = "198.19.0.0/16";

/// Proof that this process has its own user, mount and network namespaces.
#[derive(Debug, Clone, Copy)]
pub struct Isolation(());

impl Isolation {
    /// Moves this process into new namespaces. It must not have started a thread.
    pub fn isolate_process() -> Result<Self> {
        let (user_id, group_id) =
            (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        // SAFETY: the flags do not include FILES, so all threads keep one descriptor table.
        unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS | UnshareFlags::NEWNET) }
            .context("create user, mount and network namespaces; the system must allow unprivileged user namespaces")?;
        write_setting("/proc/self/setgroups", "deny")?;
        write_setting("/proc/self/uid_map", &format!("0 {user_id} 1"))?;
        write_setting("/proc/self/gid_map", &format!("0 {group_id} 1"))?;
        write_setting("/proc/sys/net/ipv4/ip_forward", "1")?;
        enable_arp_replies()?;
        run_script(
            &["ip", "-batch", "-"],
            &format!("link set lo up\naddress add {ROUTER_IP}/32 dev lo\n"),
        )?;
        Ok(Self(()))
    }
}

/// One end of the traffic that a [`DropRule`] selects.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Endpoint {
    /// The host with this index.
    Host(usize),
    /// One TCP port of the host with this index.
    TcpPort(usize, u16),
    /// Every host.
    AllHosts,
    /// The UDP traffic of the bots.
    Players,
    /// The TCP traffic of etcd and of the operator API.
    Control,
}

/// Drops a share of the packets in one direction.
#[derive(Debug, Clone, Copy)]
pub struct DropRule {
    /// The sender.
    pub source: Endpoint,
    /// The recipient.
    pub destination: Endpoint,
    /// The share, from 1 to 100.
    pub loss_percent: u32,
}

impl DropRule {
    /// Returns the rules for both directions between `left` and `right`.
    pub fn create_pair(left: Endpoint, right: Endpoint, loss_percent: u32) -> [Self; 2] {
        [(left, right), (right, left)].map(|(source, destination)| Self {
            source,
            destination,
            loss_percent,
        })
    }
}

/// The namespaces of the hosts. They disappear with this value and the processes in them.
pub struct Network {
    namespace_files: Vec<File>,
}

impl Network {
    /// Creates a namespace for each host, linked to this process at `link_rate` Mbit/s, or without a limit.
    pub fn create_network(
        _: Isolation,
        host_count: usize,
        link_rate: Option<NonZeroU32>,
    ) -> Result<Self> {
        let create_namespace = |index| {
            let (host_ip, router_id) = (get_host_ip(index), std::process::id());
            // Only this thread and its children enter the namespace.
            let thread = std::thread::spawn(move || {
                // SAFETY: the flags do not include FILES.
                unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
                    .context("create a network namespace")?;
                enable_arp_replies()?;
                let script = format!(
                    "link set lo up\nlink add name eth0 type veth peer name host{index} netns {router_id}\n\
                     address add {host_ip} peer {ROUTER_IP} dev eth0\nlink set eth0 up\nroute add default via {ROUTER_IP}\n"
                );
                run_script(&["ip", "-batch", "-"], &script)?;
                if let Some(link_rate) = link_rate {
                    // Like the queue of a real interface, it serves sockets by their priority.
                    let script = format_rate_limit("eth0", link_rate)
                        + "qdisc add dev eth0 parent 1:1 pfifo_fast\n";
                    run_script(&["tc", "-batch", "-"], &script)?;
                }
                anyhow::Ok(File::open("/proc/thread-self/ns/net")?)
            });
            let file = thread.join().map_err(|_| anyhow!("the namespace thread panicked"))??;
            let script = format!(
                "address add {ROUTER_IP} peer {host_ip} dev host{index}\nlink set host{index} up\n"
            );
            run_script(&["ip", "-batch", "-"], &script)?;
            if let Some(link_rate) = link_rate {
                run_script(
                    &["tc", "-batch", "-"],
                    &format_rate_limit(&format!("host{index}"), link_rate),
                )?;
            }
            Ok(file)
        };
        Ok(Self { namespace_files: (0..host_count).map(create_namespace).collect::<Result<_>>()? })
    }

    /// Returns the namespace and the address of each host.
    pub fn list_namespaces(&self) -> Vec<HostNamespace> {
        let describe_namespace = |(index, file): (usize, &File)| HostNamespace {
            path: format!("/proc/self/fd/{}", file.as_raw_fd()).into(),
            ip: get_host_ip(index).into(),
        };
        self.namespace_files.iter().enumerate().map(describe_namespace).collect()
    }

    /// Atomically replaces the rules. Packets vanish without an error for a host.
    pub fn set_rules(&self, rules: &[DropRule]) -> Result<()> {
        let mut statements = String::new();
        for rule in rules {
            let (source, destination) =
                (format_selector(rule.source, 's'), format_selector(rule.destination, 'd'));
            let threshold = rule.loss_percent - 1;
            writeln!(
                statements,
                "{source} {destination} numgen random mod 100 <= {threshold} drop"
            )?;
        }
        // A packet that the router receives or forwards passes `prerouting`; its own pass `output`.
        let chains = ["prerouting", "output"].map(|hook| {
            format!("chain {hook} {{\ntype filter hook {hook} priority 0;\n{statements}}}\n")
        });
        run_script(
            &["nft", "-f", "-"],
            &format!("flush ruleset\ntable ip faults {{\n{}}}\n", chains.concat()),
        )
    }
}

impl Drop for Network {
    /// The kernel removes a namespace only after a delay, and the next network needs the names of the links.
    fn drop(&mut self) {
        let script: String = (0..self.namespace_files.len())
            .map(|index| format!("link delete host{index}\n"))
            .collect();
        if let Err(error) = run_script(&["ip", "-batch", "-"], &script) {
            eprintln!("cannot delete the links of the hosts: {error}");
        }
    }
}

fn get_host_ip(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_HOST_IP.to_bits() + index as u32)
}

/// Returns the `tc` command for a token bucket on `device`. Its queue holds 10 ms and drops the excess,
/// like a switch port without priorities. The bucket holds two 64 KiB segmentation offload packets.
fn format_rate_limit(device: &str, link_rate: NonZeroU32) -> String {
    format!(
        "qdisc add dev {device} root handle 1: tbf rate {link_rate}mbit burst 140k latency 10ms\n"
    )
}

/// `direction` is `s` for the source and `d` for the destination.
fn format_selector(endpoint: Endpoint, direction: char) -> String {
    let field = format!("{direction}addr");
    match endpoint {
        Endpoint::Host(index) => format!("ip {field} {}", get_host_ip(index)),
        Endpoint::TcpPort(index, port) => {
            format!("ip {field} {} tcp {direction}port {port}", get_host_ip(index))
        }
        Endpoint::AllHosts => format!("ip {field} {HOST_SUBNET}"),
        Endpoint::Players => format!("ip {field} {ROUTER_IP} ip protocol udp"),
        Endpoint::Control => format!("ip {field} {ROUTER_IP} ip protocol tcp"),
    }
}

/// A new namespace inherits `arp_ignore` from the machine, and a nonzero value silences links that
/// have peer addresses.
fn enable_arp_replies() -> Result<()> {
    write_setting("/proc/sys/net/ipv4/conf/all/arp_ignore", "0")?;
    write_setting("/proc/sys/net/ipv4/conf/default/arp_ignore", "0")
}

fn write_setting(path: &str, value: &str) -> Result<()> {
    fs::write(path, value).with_context(|| format!("write {path}"))
}

/// Runs `command` with `script` as its standard input.
fn run_script(command: &[&str], script: &str) -> Result<()> {
    let program = command[0];
    let mut child = (Command::new(program)
        .args(&command[1..])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn())
    .with_context(|| {
        format!("run {program} from PATH; network faults need iproute2 and nftables")
    })?;
    child.stdin.take().context("the child has no standard input")?.write_all(script.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{program} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
