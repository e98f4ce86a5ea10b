//! The faults that stop whole hosts.

use understudy_protocol::records::Separation;

use crate::faults::Recovery;
use crate::host::Disk;
use crate::scenario::{FailureDomain, Stall};
use crate::time::Time;
use crate::world::{Event, World};

impl World {
    pub fn crash_host(&mut self, host: usize) {
        for slot in self.hosts[host].agent.take().into_iter().flat_map(|agent| agent.slots) {
            self.slots[slot].history.is_destroyed = true;
            self.remove_replica(slot);
        }
    }

    pub fn pause_host(&mut self, host: usize, ends_at: Time) {
        let agent = self.get_agent_mut(host);
        agent.paused_until = agent.paused_until.max(ends_at);
    }

    /// Crashes `host`. Returns whether it restarts at `ends_at`, as it does unless two others are up.
    pub fn stop_host(&mut self, host: usize, ends_at: Time) -> bool {
        let should_restart = self.hosts.iter().flat_map(|host| &host.agent).count() <= 2;
        match should_restart {
            true => self.restart_host(host, false, ends_at),
            false => self.crash_host(host),
        }
        should_restart
    }

    /// Does the same for all hosts in the `domain` of `host`. Returns whether any restarts.
    pub fn stop_domain(&mut self, host: usize, domain: FailureDomain, ends_at: Time) -> bool {
        let max_separation = match domain {
            FailureDomain::Rack => Separation::SameRack,
            FailureDomain::Zone => Separation::SameZone,
        };
        let rack = self.get_agent(host).identity.get_rack();
        let mut has_restart = false;
        for host in 0..self.hosts.len() {
            let agent = self.hosts[host].agent.as_ref();
            if agent.is_some_and(|it| rack.get_separation(&it.identity) <= max_separation) {
                self.excuse_matches_on_host(host);
                has_restart |= self.stop_host(host, ends_at);
            }
        }
        has_restart
    }

    pub fn restart_host(&mut self, host: usize, keeps_disk: bool, ends_at: Time) {
        self.crash_host(host);
        if !keeps_disk {
            self.hosts[host].disk = Disk::default();
        }
        self.queue.push_event(ends_at, Event::Recovery(Recovery::Restart(host)));
    }

    /// Pauses `host` for one `stall`, and schedules the next unless that would start after `ends_at`.
    pub fn stall_host(&mut self, host: usize, stall: Stall, ends_at: Time) {
        if self.hosts[host].agent.is_some() && self.now < ends_at {
            self.pause_host(host, ends_at.min(self.now + stall.duration));
            let repetition = Recovery::RepeatStall { host, stall, ends_at };
            self.queue.push_event(self.now + stall.interval, Event::Recovery(repetition));
        }
    }
}
