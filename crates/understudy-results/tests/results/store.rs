//! The store returns the bytes that were written or an error, whatever happens to its files.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use understudy_results::{ByteRanges, Order};
use understudy_testing::wait_until;

use super::*;

fn create_content(random: &mut fastrand::Rng, length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    random.fill(&mut content);
    content
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join(format!("results/{MATCH_ID}"))).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Checks each byte that the inventory lists, and returns their ranges.
#[track_caller]
fn verify_content(copy: &MatchCopy, content: &[u8]) -> ByteRanges {
    let [inventory, _] = copy.get_inventory().streams;
    for range in inventory.stored.iter() {
        let mut offset = range.start as usize;
        while offset < range.end as usize {
            let bytes = copy.read_bytes(Stream::Console, offset as u64..u64::MAX).unwrap();
            assert!(!bytes.is_empty() && content[offset..range.end as usize].starts_with(&bytes));
            offset += bytes.len();
        }
    }
    inventory.stored
}

#[test]
fn returns_exactly_the_written_bytes_after_writes_in_any_order_and_restarts() {
    for seed in 0..20 {
        let (mut random, directory) =
            (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let content = create_content(&mut random, if seed % 4 == 0 { 3 << 20 } else { 300 });
        let (mut store, mut copy) = open_copy(directory.path());
        let mut expected = ByteRanges::new();
        for _ in 0..12 {
            let start = random.usize(..content.len());
            let bytes =
                &content[start..content.len().min(start + random.usize(1..content.len() / 4))];
            expected.insert(start as u64..(start + bytes.len()) as u64);
            match random.bool() {
                true => store.append_bytes(MATCH_ID, Stream::Console, start as u64, bytes),
                false => copy.write_bytes(Stream::Console, start as u64, bytes).unwrap(),
            }
            if random.u8(..4) == 0 {
                copy.sync_stream(Stream::Console, &|| ()).unwrap();
                assert!(
                    !copy.has_volatile_bytes()
                        && copy.get_inventory().streams[0].synced == expected
                );
                if random.bool() {
                    (store, copy) = open_copy(directory.path());
                }
            }
            assert_eq!(verify_content(&copy, &content), expected, "seed {seed}");
        }
    }
}

#[test]
fn a_damaged_byte_is_never_returned_and_loses_only_its_chunk() {
    const CHUNK_BYTES: usize = 50;
    for seed in 0..40 {
        let (mut random, directory) =
            (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let (content, (_store, copy)) =
            (create_content(&mut random, 1000), open_copy(directory.path()));
        for (index, bytes) in content.chunks(CHUNK_BYTES).enumerate() {
            copy.write_bytes(Stream::Console, (index * CHUNK_BYTES) as u64, bytes).unwrap();
        }
        copy.sync_stream(Stream::Console, &|| ()).unwrap();
        let path = &list_files(directory.path())[0];
        let mut bytes = fs::read(path).unwrap();
        let index = random.usize(..bytes.len());
        bytes[index] ^= 1 << random.u8(..8);
        fs::write(path, bytes).unwrap();

        copy.read_bytes(Stream::Console, 0..1000).unwrap_err();
        assert!(copy.take_repair_request());
        copy.load_inventory(&|| ()).unwrap();
        for copy in [&copy, &open_copy(directory.path()).1] {
            let gaps: Vec<_> = verify_content(copy, &content).gaps(&(0..1000)).collect();
            assert!(
                matches!(&gaps[..], [gap] if gap.end - gap.start == CHUNK_BYTES as u64),
                "seed {seed}"
            );
        }
        copy.write_bytes(Stream::Console, 0, &content).unwrap();
        assert!(read_prefix(&open_copy(directory.path()).1, Stream::Console) == content);
    }
}

#[test]
fn output_that_contains_chunks_cannot_pass_for_them() {
    let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    open_copy(source.path()).1.write_bytes(Stream::Console, 5000, b"forged").unwrap();
    let chunk = fs::read(&list_files(source.path())[0]).unwrap();
    open_copy(target.path()).1.write_bytes(Stream::Console, 0, &chunk).unwrap();
    let file = File::options().write(true).open(&list_files(target.path())[0]).unwrap();
    file.write_all_at(&[0], 0).unwrap();
    assert!(open_copy(target.path()).1.get_inventory().streams[0].stored.is_empty());
}

#[test]
fn refused_bytes_stay_in_memory_until_the_disk_takes_them() {
    let directory = tempfile::tempdir().unwrap();
    let ((store, copy), obstacle) =
        (open_copy(directory.path()), directory.path().join(format!("results/{MATCH_ID}")));
    fs::write(&obstacle, "not a directory").unwrap();
    store.append_bytes(MATCH_ID, Stream::Console, 0, b"one");
    copy.sync_stream(Stream::Console, &|| ()).unwrap_err();
    assert!(copy.has_volatile_bytes() && copy.take_repair_request());
    assert!(copy.get_inventory().streams[0].synced.is_empty());
    assert_eq!(read_prefix(&copy, Stream::Console), b"one");

    fs::remove_file(obstacle).unwrap();
    wait_until(
        || read_prefix(&open_copy(directory.path()).1, Stream::Console) == b"one",
        Duration::from_secs(60),
    );
}

#[test]
fn a_sync_of_a_removed_file_does_not_count() {
    let directory = tempfile::tempdir().unwrap();
    let (store, copy) = open_copy(directory.path());
    store.append_bytes(MATCH_ID, Stream::Console, 0, b"one");
    let has_chunk =
        || list_files(directory.path()).iter().any(|it| fs::metadata(it).unwrap().len() > 0);
    wait_until(has_chunk, Duration::from_secs(60));
    fs::remove_file(&list_files(directory.path())[0]).unwrap();
    copy.sync_stream(Stream::Console, &|| ()).unwrap_err();
    copy.sync_stream(Stream::Console, &|| ()).unwrap();
    assert_eq!(read_prefix(&open_copy(directory.path()).1, Stream::Console), b"one");
}

#[test]
fn a_full_buffer_drops_only_the_bytes_of_a_flood() {
    let directory = tempfile::tempdir().unwrap();
    let (store, flood) = open_copy(directory.path());
    fs::write(directory.path().join(format!("results/{MATCH_ID}")), "not a directory").unwrap();
    for index in 0..65 {
        store.append_bytes(MATCH_ID, Stream::Console, index << 20, &vec![1; 1 << 20]);
    }
    store.append_bytes(MatchId(2), Stream::Console, 0, b"line");
    assert_eq!(
        flood.find_gap(Stream::Console, 0..flood.get_length(Stream::Console)),
        Some(64 << 20..65 << 20)
    );
    assert_eq!(read_prefix(&store.open_copy(MatchId(2)), Stream::Console), b"line");
}

#[test]
fn a_flood_does_not_wait_for_the_writes_of_other_matches() {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_copy(directory.path());
    // The threads for ordinary writes and syncs block when they read the name of the other match.
    let other_directory = store.get_root().join(MatchId(2).to_string());
    fs::create_dir(&other_directory).unwrap();
    mknodat(CWD, other_directory.join("name"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    store.open_copy(MatchId(2)).set_name("two");
    store.append_bytes(MatchId(2), Stream::Console, 0, &vec![1; 512 << 10]);
    for offset in (0..3).map(|index| index << 21) {
        store.append_bytes(MATCH_ID, Stream::Console, offset, &vec![1; 1 << 21]);
        let is_written =
            || open_copy(directory.path()).1.get_length(Stream::Console) == offset + (1 << 21);
        wait_until(is_written, Duration::from_secs(60));
    }
}

#[test]
fn the_saved_length_outlives_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let (store, copy) = open_copy(directory.path());
    store.append_bytes(MATCH_ID, Stream::Console, 0, b"one");
    store.record_order(&copy, &Order { saved_lengths: [2, 0], ..Order::default() }, "host-1");
    copy.sync_stream(Stream::Console, &|| ()).unwrap();
    assert_eq!(open_copy(directory.path()).1.get_saved_length(Stream::Console), 2);
}

#[test]
fn an_archive_is_whole_or_absent_and_each_read_verifies_it() {
    let (mut random, directory) = (fastrand::Rng::with_seed(1), tempfile::tempdir().unwrap());
    let (_store, copy) = open_copy(directory.path());
    copy.create_archive().unwrap().write_all(&vec![0; 1 << 20]).unwrap();
    assert!(list_files(directory.path()).is_empty());
    for length in [1, 256 << 10, (2 << 20) + 1] {
        let content = create_content(&mut random, length);
        let archive = store_archive(&copy, ArchiveOrigin::Copy, [1, 2], &content);
        let (_store, later_copy) = open_copy(directory.path());
        assert_eq!(later_copy.get_inventory().archives, std::slice::from_ref(&archive));
        assert!(read_archive(&later_copy, &archive).unwrap() == content);
        assert_eq!(
            later_copy.read_archive(&archive.digest, length as u64 - 1).unwrap(),
            content[length - 1..]
        );

        let path = list_files(directory.path())
            .into_iter()
            .find(|it| it.to_str().unwrap().ends_with(&archive.digest.hash));
        let mut bytes = fs::read(path.as_ref().unwrap()).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path.unwrap(), bytes).unwrap();
        read_archive(&later_copy, &archive).unwrap_err();
        assert!(open_copy(directory.path()).1.get_inventory().archives.is_empty());
    }
}

fn damage_byte(path: &Path, position: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, position).unwrap();
    file.write_all_at(&[!byte[0]], position).unwrap();
}

#[test]
fn a_damaged_archive_stays_a_source_of_its_other_chunks() {
    const CHUNK_BYTES: u64 = 256 << 10;
    let (mut random, directory) = (fastrand::Rng::with_seed(1), tempfile::tempdir().unwrap());
    let (content, (_store, copy)) =
        (create_content(&mut random, 2 << 20), open_copy(directory.path()));
    let archive = store_archive(&copy, ArchiveOrigin::Copy, [0; 2], &content);
    damage_byte(&list_files(directory.path())[0], CHUNK_BYTES + 1000);
    let verify_chunks = |copy: &MatchCopy| {
        assert!(copy.read_archive(&archive.digest, 0).unwrap() == content[..CHUNK_BYTES as usize]);
        copy.read_archive(&archive.digest, CHUNK_BYTES).unwrap_err();
        assert!(copy.read_archive(&archive.digest, 1 << 20).unwrap() == content[1 << 20..]);
        copy.verify_parts(&Order::default(), &|| ()).unwrap();
        let inventory = copy.get_inventory();
        assert!(inventory.archives.is_empty() && !copy.has_archive(&archive.digest));
        let ranges = Vec::from_iter(inventory.damaged_archives[0].readable.clone());
        assert_eq!(ranges, [0..CHUNK_BYTES, 2 * CHUNK_BYTES..2 << 20]);
    };
    verify_chunks(&copy);
    assert!(copy.take_repair_request());
    verify_chunks(&open_copy(directory.path()).1);
    // Known damage requests no further repair.
    verify_chunks(&copy);
    assert!(!copy.take_repair_request());
}

#[test]
fn a_scrub_finds_damage_in_each_kind_of_file_and_a_removed_file() {
    for (prefix, is_removed) in [
        ("console", false),
        ("files", false),
        ("record", false),
        ("console", true),
        ("files", true),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (_store, copy) = open_copy(directory.path());
        copy.write_bytes(Stream::Console, 0, &[1; 100]).unwrap();
        copy.sync_stream(Stream::Console, &|| ()).and(copy.write_record(&[2; 100])).unwrap();
        store_archive(&copy, ArchiveOrigin::Copy, [100, 0], &[3; 100]);
        copy.scrub_copy(&|_| ()).unwrap();
        assert!(!copy.take_repair_request());
        let has_prefix =
            |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
        let path = list_files(directory.path()).into_iter().find(has_prefix).unwrap();
        match is_removed {
            true => fs::remove_file(path).unwrap(),
            false => damage_byte(&path, 50),
        }
        let _ = copy.scrub_copy(&|_| ());
        assert!(copy.take_repair_request(), "{prefix}, is_removed: {is_removed}");
    }
}

#[test]
fn a_stream_is_replaced_only_by_bytes_with_the_expected_hash() {
    let (mut random, directory) = (fastrand::Rng::with_seed(1), tempfile::tempdir().unwrap());
    let (_store, copy) = open_copy(directory.path());
    let [original, wrong, correct] = [(); 3].map(|()| create_content(&mut random, 600_000));
    copy.write_bytes(Stream::Console, 0, &original).unwrap();
    let mut hasher = DigestWriter::default();
    hasher.write_all(&correct).unwrap();
    for (source, expected) in [(&wrong, &original), (&correct, &correct)] {
        let mut file = copy.create_temporary_file().unwrap();
        file.write_all(source).unwrap();
        let result = copy.replace_stream(Stream::Console, &file, &hasher.finish_digest(), &|| ());
        assert_eq!(result.is_ok(), source == expected);
        for copy in [&copy, &open_copy(directory.path()).1] {
            assert!(read_prefix(copy, Stream::Console) == *expected);
        }
    }
}

#[test]
fn the_file_of_a_stream_is_closed_after_the_saved_length_is_written() {
    let directory = tempfile::tempdir().unwrap();
    let (store, copy) = open_copy(directory.path());
    copy.write_bytes(Stream::Console, 0, b"one").unwrap();
    copy.sync_stream(Stream::Console, &|| ()).unwrap();
    let path = list_files(directory.path()).remove(0).canonicalize().unwrap();
    let length = path.metadata().unwrap().len();
    store.record_order(&copy, &Order { saved_lengths: [3, 0], ..Order::default() }, "host-1");
    wait_until(|| path.metadata().unwrap().len() > length, Duration::from_secs(60));
    let is_open = || {
        let mut entries = fs::read_dir("/proc/self/fd").unwrap().flatten();
        entries.any(|entry| fs::read_link(entry.path()).is_ok_and(|target| target == path))
    };
    wait_until(|| !is_open(), Duration::from_secs(120));
}

#[test]
fn a_damaged_record_is_not_returned() {
    let directory = tempfile::tempdir().unwrap();
    let (_store, copy) = open_copy(directory.path());
    copy.write_record(b"record").unwrap();
    assert_eq!(copy.read_record().unwrap().unwrap(), b"record");
    File::options()
        .write(true)
        .open(&list_files(directory.path())[0])
        .unwrap()
        .write_all_at(b"x", 33)
        .unwrap();
    assert_eq!(copy.read_record().unwrap(), None);
}
