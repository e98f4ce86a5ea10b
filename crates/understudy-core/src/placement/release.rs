//! Keeps new matches off the hosts of another release, so that an upgrade can finish.

use std::collections::BTreeSet;

use understudy_protocol::compatibility::has_same_protocols;
use understudy_protocol::ids::AgentId;

use super::host::Host;
use crate::detector::PeerHealth;

/// One rack each for the primary, the backup and the spare.
const IDEAL_RACK_COUNT: usize = 3;

/// Reduces `hosts` to those with the protocols of `local_host`, unless the others would spread a
/// match over more racks. It then keeps only the others. The racks of `excluded_agents` do not count.
pub(super) fn retain_preferred_release(
    hosts: &mut Vec<(&Host, PeerHealth)>,
    local_host: &Host,
    excluded_agents: &[AgentId],
) {
    let is_own = |host: &Host| {
        host.class_key == local_host.class_key
            || has_same_protocols(
                &host.record.compatibility_class,
                &local_host.record.compatibility_class,
            )
    };
    if hosts.iter().all(|(host, _)| is_own(host)) {
        return;
    }
    let [own_rack_count, other_rack_count] = [true, false].map(|expects_own| {
        let hosts = hosts.iter().filter(|(host, _)| {
            is_own(host) == expects_own && !excluded_agents.contains(&host.record.identity.agent)
        });
        hosts.map(|(host, _)| host.rack_key).collect::<BTreeSet<_>>().len().min(IDEAL_RACK_COUNT)
    });
    hosts.retain(|(host, _)| is_own(host) == (own_rack_count >= other_rack_count));
}
