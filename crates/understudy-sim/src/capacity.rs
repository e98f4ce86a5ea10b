//! The limits of the CPU of a host, and of a link that ignores the priority of packets.

use crate::time::{MICROSECOND, Time};
use crate::world::{Work, World};

/// Work that waits for less than this runs at once, which saves its event.
const MIN_QUEUE_DELAY: Time = 100 * MICROSECOND;

/// The limits of every host. The default has none.
#[derive(Debug, Default)]
pub(crate) struct Capacity {
    /// The time for which one event of a replica occupies all free cores of its host.
    pub event_duration: Time,
    /// The longest time for which a datagram or a heartbeat waits behind transfers.
    pub max_link_delay: Time,
    /// The time at which each host has done its queued work. It is empty without a limit on the CPU.
    pub busy_until: Vec<Time>,
}

impl World {
    /// Returns `work` if `host` can do it now, and otherwise queues it behind earlier work. Heartbeats, the
    /// arbiter's client and transfers have threads of their own, and never wait.
    pub fn acquire_cpu(&mut self, host: usize, work: Work) -> Option<Work> {
        let Some(busy_until) = self.capacity.busy_until.get_mut(host) else { return Some(work) };
        match work {
            Work::PeerDatagram { .. }
            | Work::PlayerPacket { .. }
            | Work::ReplicaTimer(_)
            | Work::FinishStep { .. } => {}
            _ => return Some(work),
        }
        let started_at = self.now.max(*busy_until);
        *busy_until = started_at + self.capacity.event_duration;
        if started_at - self.now < MIN_QUEUE_DELAY {
            return Some(work);
        }
        self.schedule_work(started_at, host, Work::Queued(Box::new(work)));
        None
    }

    /// Returns the time for which a packet from `source` to `destination` waits behind transfers.
    pub fn get_link_delay(&self, source: usize, destination: usize) -> Time {
        if self.capacity.max_link_delay == 0 {
            return 0;
        }
        let get_transfers = |host: usize| self.hosts[host].agent.as_ref().map(|it| &it.transfers);
        let sent_at = get_transfers(source).map_or(0, |it| it.sending_until);
        let received_at = get_transfers(destination).map_or(0, |it| it.receiving_until);
        sent_at.max(received_at).saturating_sub(self.now).min(self.capacity.max_link_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;
    use crate::time::MILLISECOND;

    #[test]
    fn work_of_replicas_and_datagrams_wait_only_on_the_busy_host() {
        let mut world = World::new(Scenario::new(0, 3, Vec::new()));
        world.capacity = Capacity {
            event_duration: MILLISECOND,
            max_link_delay: 5 * MILLISECOND,
            busy_until: vec![0; 3],
        };
        let mut can_run = |host, work| world.acquire_cpu(host, work).is_some();
        assert!(can_run(0, Work::ReplicaTimer(0)) && !can_run(0, Work::ReplicaTimer(0)));
        assert!(can_run(0, Work::PollDetector) && can_run(1, Work::ReplicaTimer(0)));
        assert_eq!(world.capacity.busy_until, [2 * MILLISECOND, MILLISECOND, 0]);

        world.get_agent_mut(0).transfers.sending_until = 2 * MILLISECOND;
        world.get_agent_mut(2).transfers.receiving_until = 9 * MILLISECOND;
        let delays = [(0, 1), (1, 0), (1, 2)].map(|(from, to)| world.get_link_delay(from, to));
        assert_eq!(delays, [2 * MILLISECOND, 0, 5 * MILLISECOND]);
    }
}
