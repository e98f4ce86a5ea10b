//! The directories in which releases have stored the results of an ended match. They never change.

use std::process::Command;

use understudy_protocol::records::{MatchRecord, ResultDigest, StoredRecord};
use understudy_testing::expect_success;

use super::*;

fn compute_digest(bytes: &[u8]) -> ResultDigest {
    let mut hasher = DigestWriter::default();
    hasher.write_all(bytes).unwrap();
    hasher.finish_digest()
}

#[test]
fn reads_the_results_that_the_manifest_of_the_stored_record_names() {
    check_stored_copy("release_2517e9da", MatchId(0x63cc_d65f_17e5_1d2c));
    check_stored_copy("release_0_3_0", MatchId(0x6172_5040_f66b_533b));
}

/// Each chunk has a checksum that covers `match_id`.
fn check_stored_copy(release: &str, match_id: MatchId) {
    let state = tempfile::tempdir().unwrap();
    let directory = state.path().join(format!("results/{match_id}"));
    std::fs::create_dir_all(&directory).unwrap();
    let source =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/results/{release}/ended"));
    expect_success(Command::new("cp").arg("-rT").args([&source, &directory]));

    let store = Store::open_store(state.path()).unwrap();
    let copy = store.find_copy(match_id).unwrap();
    copy.load_inventory(&|| ()).unwrap();
    assert_eq!(copy.read_stored_names().unwrap(), ["ended"]);
    // That release has not synced this file, so a power loss can leave it empty.
    std::fs::write(directory.join("name"), "").unwrap();
    assert_eq!(copy.read_stored_names().unwrap(), ["ended"]);
    let record = MatchRecord::decode_record(&copy.read_record().unwrap().unwrap()).unwrap();
    let manifest = record.end.unwrap().manifest.unwrap();
    for stream in Stream::ALL {
        let digest = compute_digest(&read_prefix(&copy, stream));
        assert_eq!(digest.length, manifest.lengths[stream as usize]);
        assert_eq!(Some(digest.hash), manifest.hashes[stream as usize]);
    }
    let [archive] = &copy.get_inventory().archives[..] else { panic!("expected one archive") };
    assert_eq!(archive.origin, ArchiveOrigin::Replica(record.primary.replica));
    assert_eq!(Ok(compute_digest(&read_archive(&copy, archive).unwrap())), manifest.files);
}
