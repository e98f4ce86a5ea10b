//! A host replaces a damaged entry of its content cache before a new replica uses it.

use std::fs;

use crate::support::TestCluster;

#[test]
fn a_new_backup_replaces_a_damaged_cache_entry() {
    const RULES: &[u8] = b"winning_score=100";
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 1s");
    fs::create_dir(cluster.get_path("rules")).unwrap();
    fs::write(cluster.get_path("rules/score"), RULES).unwrap();
    let options = "--read rules --primary-host host-1 --backup-host host-2";
    cluster.start_match("one", options);
    let (path, expected, offset) =
        fs::read_dir(cluster.get_path("cluster/hosts/host-2/state/content"))
            .unwrap()
            .find_map(|entry| {
                let path = entry.ok()?.path();
                let bytes = fs::read(&path).ok()?;
                let offset = bytes.windows(RULES.len()).position(|window| window == RULES)?;
                Some((path, bytes, offset))
            })
            .expect("host-2 has the pack");
    let mut damaged_bytes = expected.clone();
    damaged_bytes[offset] ^= 1;
    fs::write(&path, damaged_bytes).unwrap();

    cluster.start_match("two", options);
    assert!(fs::read(&path).unwrap() == expected, "{} is still damaged", path.display());
}
