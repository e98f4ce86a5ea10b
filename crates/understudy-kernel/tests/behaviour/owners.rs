//! Owners and permissions in a match whose root is an image.

use libc::*;
use understudy_kernel::WrittenKind;
use understudy_protocol::crash::CORE_FILE_PATH;
use understudy_protocol::files::{ContentReference, FileKind, IMAGE_TREE_PATH, Owner};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::program::{ImageSpec, User};

use crate::*;

/// Every file of the image has the owner 7:8, and the mode 0644 or 0755.
fn create_image_machine(user_id: u32, supplementary_group_ids: Vec<u32>) -> Machine {
    let tree =
        ContentReference { hash: ContentHash([0; 32]), size: 0, path: IMAGE_TREE_PATH.into() };
    let mut machine = Machine::new(&ProgramSpec {
        user: User { user_id, group_id: user_id, supplementary_group_ids },
        image: Some(ImageSpec { digest: String::new(), tree, stop_signal: 15 }),
        ..ProgramSpec::new("/server", Vec::new())
    });
    machine.file_owner = Some(Owner { user_id: 7, group_id: 8 });
    for path in ["/data/save", "/etc/passwd", "/etc/hosts"] {
        machine.add_host_file(path, FileKind::Regular, b"image");
    }
    machine
}

fn read_owner(machine: &mut Machine, descriptor: i64) -> (u32, u32) {
    let mut words = [0_u32; 36];
    assert_eq!(run_syscall!(machine, SYS_fstat, descriptor, words.as_mut_ptr()), 0);
    (words[7], words[8])
}

#[test]
fn only_the_owner_and_root_write_a_file_of_the_image() {
    for (user_id, is_writable) in [(0, true), (7, true), (9, false)] {
        let mut machine = create_image_machine(user_id, vec![8]);
        let descriptor = machine.open_path("/data/save", O_RDONLY);
        assert_eq!(read_owner(&mut machine, descriptor), (7, 8));
        assert_eq!(machine.open_path("/data/save", O_WRONLY) >= 0, is_writable, "{user_id}");
        match machine.open_path("/data/new", O_WRONLY | O_CREAT) {
            result if is_writable => {
                assert_eq!(read_owner(&mut machine, result), (user_id, user_id))
            }
            result => assert_eq!(result, negate_errno(EACCES)),
        }
    }
}

#[test]
fn root_gives_a_file_away_and_its_owner_selects_only_an_own_group() {
    let path = c"/data/save".as_ptr();
    let mut machine = create_image_machine(0, Vec::new());
    assert_eq!(run_syscall!(machine, SYS_chown, path, 5, 6), 0);
    let descriptor = machine.open_path("/data/save", O_RDONLY);
    assert_eq!(read_owner(&mut machine, descriptor), (5, 6));

    let mut machine = create_image_machine(7, vec![20]);
    assert_eq!(run_syscall!(machine, SYS_chown, path, 5, u32::MAX), negate_errno(EPERM));
    assert_eq!(run_syscall!(machine, SYS_chown, path, u32::MAX, 21), negate_errno(EPERM));
    assert_eq!(run_syscall!(machine, SYS_chown, path, u32::MAX, 20), 0);
}

#[test]
fn root_changes_etc_but_not_proc_and_the_image_has_the_users() {
    let mut machine = create_image_machine(0, Vec::new());
    for (path, is_from_image) in [("/etc/passwd", true), ("/etc/hosts", false)] {
        let descriptor = machine.open_path(path, O_RDONLY);
        assert_eq!(machine.read_bytes(descriptor, 4096).unwrap() == b"image", is_from_image);
        let appender = machine.open_path(path, O_WRONLY | O_APPEND);
        assert_eq!(machine.write_bytes(appender, b"added"), 5);
        assert_eq!(machine.read_bytes(descriptor, 4096).unwrap(), b"added");
    }
    assert_eq!(machine.open_path("/proc/new", O_WRONLY | O_CREAT), negate_errno(EACCES));
    let result = run_syscall!(machine, SYS_rename, c"/proc".as_ptr(), c"/moved".as_ptr());
    assert_eq!(result, negate_errno(EBUSY));
    assert!(machine.open_path("/etc/new", O_WRONLY | O_CREAT) >= 0);
}

#[test]
fn a_file_of_the_program_keeps_the_path_of_the_core_file() {
    let mut machine = create_image_machine(0, Vec::new());
    assert!(machine.kernel.extend_core_file(&mut machine.guest, b"core"));
    let list_sizes = |machine: &mut Machine| {
        let entries = machine.kernel.list_written_files(&mut machine.guest).into_iter();
        Vec::from_iter(entries.filter_map(|entry| match entry.kind {
            WrittenKind::Regular { size, .. } => Some((entry.path, size)),
            _ => None,
        }))
    };
    assert_eq!(list_sizes(&mut machine), [(CORE_FILE_PATH.into(), 4)]);
    let descriptor = machine.open_path(CORE_FILE_PATH, O_WRONLY | O_CREAT | O_EXCL);
    assert_eq!(machine.write_bytes(descriptor, b"own"), 3);
    assert_eq!(list_sizes(&mut machine), [(CORE_FILE_PATH.into(), 3)]);
}
