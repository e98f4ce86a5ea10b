//! Results that earlier releases have stored. The fixtures are directories that the release `fea19856` wrote.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
use tempfile::TempDir;
use understudy_protocol::ids::ReplicaId;
use understudy_testing::expect_success;

use super::*;

/// Returns a state directory, and the directory of an earlier release in it, with the files of `fixture`.
fn create_state(fixture: Option<&str>) -> (TempDir, PathBuf) {
    let state = tempfile::tempdir().unwrap();
    let directory = state.path().join(format!("matches/{MATCH_ID}"));
    fs::create_dir_all(&directory).unwrap();
    if let Some(name) = fixture {
        let source =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/results/release_fea19856").join(name);
        expect_success(Command::new("cp").arg("-rT").args([&source, &directory]));
    }
    (state, directory)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn imports_the_results_of_the_previous_release_once_and_never_changes_them() {
    let member_origin = ArchiveOrigin::Replica(ReplicaId(0xbb23_fb9b_51e1_f13c));
    for (fixture, origin) in [("member", member_origin), ("copy", ArchiveOrigin::Copy)] {
        let (state, directory) = create_state(Some(fixture));
        let (files, (store, copy)) = (read_files(&directory), open_copy(state.path()));
        for stream in Stream::ALL {
            let expected = &files[&directory.join(stream.get_file_name())];
            assert!(read_prefix(&copy, stream) == *expected);
            assert_eq!(copy.get_saved_length(stream), expected.len() as u64);
        }
        let [archive] = &copy.get_inventory().archives[..] else { panic!("expected one archive") };
        let (_, expected) =
            files.iter().find(|(path, _)| path.extension() == Some("tar".as_ref())).unwrap();
        assert!(
            archive.origin == origin
                && archive.is_imported
                && read_archive(&copy, archive).unwrap() == *expected
        );
        assert_eq!(copy.read_stored_names().unwrap(), ["one", "one"]);

        let imported_files = read_files(&store.get_root().join(MATCH_ID.to_string()));
        assert_eq!(open_copy(state.path()).1.get_inventory(), copy.get_inventory());
        assert!(read_files(&store.get_root().join(MATCH_ID.to_string())) == imported_files);
        store.append_bytes(MATCH_ID, Stream::Console, copy.get_length(Stream::Console), b"later");
        copy.sync_stream(Stream::Console, &|| ()).unwrap();
        assert!(read_files(&directory) == files);
    }
}

#[test]
fn results_whose_import_fails_are_served_in_place_and_each_read_is_verified() {
    let (state, directory) = create_state(Some("member"));
    fs::create_dir(state.path().join("results")).unwrap();
    fs::write(state.path().join(format!("results/{MATCH_ID}")), "not a directory").unwrap();
    let (files, (_store, copy)) = (read_files(&directory), open_copy(state.path()));
    let inventory = copy.get_inventory();
    assert!(!inventory.is_partial);
    for (stream, actual) in Stream::ALL.into_iter().zip(&inventory.streams) {
        let expected = &files[&directory.join(stream.get_file_name())];
        assert!(read_prefix(&copy, stream) == *expected);
        assert_eq!(copy.read_bytes(stream, 3..7).unwrap(), expected[3..7]);
        assert_eq!(actual.synced, std::iter::once(0..expected.len() as u64).collect());
    }
    let (archive_path, expected) =
        files.iter().find(|(path, _)| path.extension() == Some("tar".as_ref())).unwrap();
    assert!(read_archive(&copy, &inventory.archives[0]).unwrap() == *expected);

    for path in [archive_path, &directory.join("console")] {
        fs::write(path, Vec::from_iter(files[path].iter().map(|byte| !byte))).unwrap();
    }
    read_archive(&copy, &inventory.archives[0]).unwrap_err();
    copy.read_bytes(Stream::Console, 0..10).unwrap_err();
    assert!(copy.take_repair_request() && copy.find_gap(Stream::Console, 0..10) == Some(0..10));
    assert!(read_files(&directory).keys().eq(files.keys()));
}

#[test]
fn imports_nothing_that_fails_the_checksums_of_the_previous_release() {
    let (state, directory) = create_state(Some("member"));
    let files = read_files(&directory);
    for (path, bytes) in
        files.iter().filter(|(path, _)| path.extension().is_none_or(|it| it == "tar"))
    {
        let mut bytes = bytes.clone();
        bytes.iter_mut().skip(100).take(10).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    let (_store, copy) = open_copy(state.path());
    let output = read_prefix(&copy, Stream::Console);
    assert!(
        (1..=100).contains(&output.len()) && files[&directory.join("console")].starts_with(&output)
    );
    assert!(copy.get_inventory().archives.is_empty());
}

#[test]
fn what_a_release_adds_after_a_rollback_is_imported_beside_the_bytes_of_this_one() {
    let (state, directory) = create_state(None);
    fs::write(directory.join("console"), "one").unwrap();
    let (store, copy) = open_copy(state.path());
    store.append_bytes(MATCH_ID, Stream::Console, 3, b"two");
    copy.sync_stream(Stream::Console, &|| ()).unwrap();
    fs::write(directory.join("6.console"), "six").unwrap();
    fs::write(directory.join("12.console"), "ten").unwrap();
    let (_store, copy) = open_copy(state.path());
    assert_eq!(read_prefix(&copy, Stream::Console), b"onetwosix");
    assert_eq!(copy.find_gap(Stream::Console, 0..copy.get_length(Stream::Console)), Some(9..12));
}

#[test]
fn imports_and_removes_a_directory_of_files_and_follows_no_link() {
    let (state, directory) = create_state(None);
    let foreign = state.path().join("foreign");
    for path in [&directory.join("files/saves/empty"), &foreign] {
        fs::create_dir_all(path).unwrap();
    }
    fs::write(foreign.join("key"), "secret").unwrap();
    symlink(&foreign, directory.join("files/link")).unwrap();
    let (store, copy) = open_copy(state.path());
    let archive = &copy.get_inventory().archives[0];
    let bytes = read_archive(&copy, archive).unwrap();
    let mut reader = tar::Archive::new(&bytes[..]);
    let mut paths: Vec<_> =
        reader.entries().unwrap().map(|it| it.unwrap().path().unwrap().into_owned()).collect();
    paths.sort();
    assert_eq!(paths, [".", "link", "saves", "saves/empty"].map(PathBuf::from));
    assert_eq!(archive.origin, ArchiveOrigin::Directory);

    for (path, mode) in [
        (directory.join("files/saves"), 0),
        (directory.join("files"), 0o500),
        (foreign.clone(), 0o500),
    ] {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    }
    // Capabilities belong to a thread.
    let original_sets = capabilities(None).unwrap();
    set_capabilities(
        None,
        rustix::thread::CapabilitySets { effective: CapabilitySet::empty(), ..original_sets },
    )
    .unwrap();
    store.remove_copy(MATCH_ID).unwrap();
    set_capabilities(None, original_sets).unwrap();
    assert!(!directory.exists() && fs::read_dir(store.get_root()).unwrap().next().is_none());
    assert!(foreign.metadata().unwrap().permissions().readonly());
}
