//! Checks that hosts without matches hold what they held before the first match.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::load::starter::MatchStarter;
use crate::testbed::Testbed;
use crate::testbed::usage::Footprint;
use crate::wait::wait_until;

/// Ended matches stay for a while to answer their players, and candidates to learn their fate.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);
/// Pooled connections to each other host, in both directions, and to the arbiter and the API.
const DESCRIPTOR_ALLOWANCE_PER_HOST_PAIR: usize = 16;
/// Buffers and free memory that the allocator keeps.
const MEMORY_ALLOWANCE_MIB_PER_HOST: f64 = 64.0;

/// Removes all matches, and waits until the footprints are back at `idle_footprints`.
pub async fn check_leaks(
    testbed: &Testbed,
    starter: &MatchStarter,
    idle_footprints: [Footprint; 2],
) -> Result<()> {
    let matches = testbed.get_client().list_matches().await?;
    starter.remove_matches(matches.iter().map(|info| info.name.as_str())).await?;

    let host_count = testbed.list_hosts().len();
    let check_footprints = async || {
        let footprints = testbed.measure_footprints()?;
        for ((label, idle), actual) in
            ["agents", "match processes"].iter().zip(idle_footprints).zip(footprints)
        {
            ensure!(
                actual.process_count <= idle.process_count
                    && actual.descriptor_count
                        <= idle.descriptor_count
                            + host_count.pow(2) * DESCRIPTOR_ALLOWANCE_PER_HOST_PAIR
                    && actual.memory_mib
                        <= idle.memory_mib + host_count as f64 * MEMORY_ALLOWANCE_MIB_PER_HOST,
                "the {label} hold {actual:.0?}, and held {idle:.0?} before the first match"
            );
        }
        Ok(())
    };
    wait_until(check_footprints, RELEASE_TIMEOUT)
        .await
        .context("leak after all matches were removed")
}
