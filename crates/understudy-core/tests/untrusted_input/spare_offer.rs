//! The offer of a spare and the refusal that names it arrive together.

use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::spare::SpareMode;

use crate::cluster::Cluster;
use crate::mutator::{Mutator, Target};
use crate::run_echo_step;

#[test]
fn spare_that_a_refusal_has_named_is_not_dismissed_for_its_offer() {
    let (mutator, spare) = (Mutator::new(Target::Nothing, 0), ReplicaId(77));
    let mut cluster = Cluster::start_match(run_echo_step, SpareMode::Replay, mutator);
    cluster.unknown_spare = Some(spare);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.unknown_spare, None);
    assert!(!cluster.dismissed_replicas.contains(&spare));
}
