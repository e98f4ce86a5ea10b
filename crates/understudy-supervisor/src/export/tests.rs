use std::ffi::OsStr;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use super::*;

type TestEntry = (ExportEntry, Vec<Range<u64>>);

fn create_entry(path: &[u8], kind: EntryKind, ranges: &[Range<u64>]) -> TestEntry {
    let permissions = if kind == EntryKind::Directory { 0o750 } else { 0o600 };
    let modified = [1_700_000_000, 123_456_789];
    (ExportEntry { path: path.to_vec(), permissions, modified, kind }, ranges.to_vec())
}

fn create_file_entry(path: &[u8], size: u64) -> TestEntry {
    create_entry(path, EntryKind::Regular { size }, std::slice::from_ref(&(0..size)))
}

/// Returns an archive in which each data byte is `x`.
fn create_archive(entries: &[TestEntry]) -> io::Result<File> {
    let archive = tempfile::tempfile()?;
    let mut writer = ArchiveWriter::new(&archive);
    for (entry, ranges) in entries {
        writer.write_entry(entry.clone(), ranges.clone())?;
        for range in ranges {
            writer.write_data(&vec![b'x'; (range.end - range.start) as usize])?;
        }
    }
    writer.finish_archive()?;
    Ok(archive)
}

fn unpack_with_gnu_tar(mut archive: &File, output_directory: &Path) -> io::Result<()> {
    io::Seek::rewind(&mut archive)?;
    let mut command = Command::new("tar");
    command.args(["--extract", "--warning=no-timestamp", "--directory"]).arg(output_directory);
    assert!(command.stdin(archive.try_clone()?).status()?.success());
    Ok(())
}

#[test]
fn keeps_times_permissions_links_holes_and_names_also_for_gnu_tar() {
    const SPARSE_BYTES: u64 = 17 << 30;
    let binary_path = [&b"/home/"[..], &[0xff; 200]].concat();
    let target = format!("/{}//./../x/", "t".repeat(200));
    let ranges: Vec<_> = (1..=30).map(|index| index << 29..(index << 29) + 1024).collect();
    let mut entries = [
        create_entry(b"/home", EntryKind::Directory, &[]),
        create_file_entry(b"/home/early", 1),
        create_entry(b"/home/link", EntryKind::Symlink(target.clone().into()), &[]),
        create_entry(b"/home/sparse", EntryKind::Regular { size: SPARSE_BYTES }, &ranges),
        create_file_entry(&binary_path, 513),
    ];
    entries[1].0.modified = [-2, 250_000_000];
    let archive = create_archive(&entries).unwrap();
    for unpack in [unpack_archive, unpack_with_gnu_tar] {
        let directory = tempfile::tempdir().unwrap();
        unpack(&archive, directory.path()).unwrap();
        let get_path = |path: &[u8]| directory.path().join(OsStr::from_bytes(&path[1..]));
        for (entry, _) in &entries {
            let metadata = get_path(&entry.path).symlink_metadata().unwrap();
            assert_eq!([metadata.mtime(), metadata.mtime_nsec()], entry.modified, "{entry:?}");
            assert!(metadata.is_symlink() || metadata.mode() as u16 & 0o7777 == entry.permissions);
        }
        assert_eq!(get_path(b"/home/link").read_link().unwrap().as_os_str(), &*target);
        assert_eq!(fs::read(get_path(&binary_path)).unwrap(), [b'x'; 513]);
        let sparse_file = File::open(get_path(b"/home/sparse")).unwrap();
        let metadata = sparse_file.metadata().unwrap();
        assert!(metadata.len() == SPARSE_BYTES && metadata.blocks() < 4096, "{metadata:?}");
        for range in &ranges {
            let mut bytes = [1; 2];
            sparse_file.read_exact_at(&mut bytes, range.end - 1).unwrap();
            assert_eq!(bytes, *b"x\0");
        }
    }
}

#[test]
fn unpacks_a_path_beyond_the_limit_of_linux() {
    let long_path = format!("/home{}", format!("/{}", "d".repeat(250)).repeat(40));
    let entries =
        [create_file_entry(long_path.as_bytes(), 7), create_file_entry(b"/home/score", 3)];
    let directory = tempfile::tempdir().unwrap();
    unpack_archive(&create_archive(&entries).unwrap(), directory.path()).unwrap();
    assert_eq!(fs::read(directory.path().join("home/score")).unwrap(), b"xxx");
    let mut command = Command::new("find");
    let output =
        command.arg(directory.path()).args(["-type", "f", "-size", "7c"]).output().unwrap();
    assert!(output.stdout.trim_ascii_end().ends_with(long_path.as_bytes()));
}

#[test]
fn rejects_entries_that_lead_outside_the_output_directory() {
    for path in [&b"relative"[..], b"/../outside", b"/home/../../outside", b"/", b"/a\0b"] {
        assert!(create_archive(&[create_file_entry(path, 1)]).is_err(), "{path:?}");
    }
    let link = create_entry(b"/link", EntryKind::Symlink(b"/".to_vec()), &[]);
    for paths in [&[&b"/link/file"[..]][..], &[b"/link"], &[b"/other", b"/link/file"]] {
        let files = paths.iter().map(|path| create_file_entry(path, 1));
        let entries: Vec<_> = [link.clone()].into_iter().chain(files).collect();
        assert!(create_archive(&entries).is_err(), "{paths:?}");
    }
}

#[test]
fn follows_no_link_of_an_archive() {
    let [outside, output] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let target = outside.path().as_os_str().as_bytes().to_vec();
    let archive =
        create_archive(&[create_entry(b"/link", EntryKind::Symlink(target), &[])]).unwrap();
    // The entries of a second archive replace the end marker of the first.
    io::Seek::seek(&mut &archive, io::SeekFrom::End(-1024)).unwrap();
    let mut second_archive = create_archive(&[create_file_entry(b"/link/file", 1)]).unwrap();
    io::Seek::rewind(&mut second_archive).unwrap();
    io::copy(&mut second_archive, &mut &archive).unwrap();
    unpack_archive(&archive, output.path()).unwrap_err();
    assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
}

#[test]
fn refuses_a_directory_with_an_earlier_download_but_not_one_with_other_files() {
    for (earlier_path, later_path) in [("/srv/db-wal", "/srv/db"), ("/tmp/lock", "/srv/db")] {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("output.log"), "").unwrap();
        let unpack_file = |path: &str| {
            let archive = create_archive(&[create_file_entry(path.as_bytes(), 1)]).unwrap();
            unpack_archive(&archive, directory.path())
        };
        unpack_file(earlier_path).unwrap();
        assert_eq!(unpack_file(later_path).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert!(!directory.path().join(&later_path[1..]).exists());
    }
}

#[test]
fn the_queue_is_bounded_and_discards_replies_after_its_writer_ends() {
    let (mut queue, items) = ExportQueue::new();
    assert_eq!(items.capacity(), Some(MAX_QUEUED_REPLY_COUNT));
    drop(items);
    let (stream, _peer) = UnixStream::pair().unwrap();
    for _ in 0..10 * MAX_QUEUED_REPLY_COUNT {
        queue.push_reply(Reply::FileData, &mut io::Read::take(&stream, 0)).unwrap();
    }
}
