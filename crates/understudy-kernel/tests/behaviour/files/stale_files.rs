//! Host files of which a later primary has another version.

use understudy_kernel::Outcome;

use super::*;

/// Answers the request of a syscall with `result`, expects `ESTALE`, and ends the step.
fn refuse_syscall(machine: &mut Machine, number: i64, arguments: [u64; 6], result: FileResult) {
    let outcome = machine.kernel.handle_syscall(&mut machine.guest, 100, number, arguments);
    assert!(matches!(outcome, Some(Outcome::NeedsFile(_))), "{outcome:?}");
    machine.kernel.finish_step(&mut machine.guest);
    machine.apply_event(Event::FileResult(result));
    machine.restore_kernel();
    assert_eq!(machine.run_syscall(number, arguments), negate_errno(ESTALE));
    machine.kernel.finish_step(&mut machine.guest);
}

#[test]
fn a_request_that_gave_estale_succeeds_on_a_host_with_the_right_version() {
    let mut machine = create_machine();
    machine.add_host_file("/usr/rules", FileKind::Regular, b"a");
    let (directory, mut buffer) = (machine.open_path("/usr", O_RDONLY), [0u8; 256]);
    let listing_arguments = pack_arguments!(directory, buffer.as_mut_ptr(), buffer.len());
    let open_arguments = pack_arguments!(c"/usr/rules".as_ptr(), O_RDONLY);
    let mut metadata = machine.get_metadata("/usr/rules").unwrap();
    metadata.inode.is_stale = true;
    refuse_syscall(&mut machine, SYS_open, open_arguments, FileResult::Metadata(metadata));
    assert_eq!(run_syscall!(machine, SYS_access, c"/usr/rules".as_ptr(), F_OK), 0);
    refuse_syscall(&mut machine, SYS_open, open_arguments, FileResult::Error(ESTALE));
    assert_eq!(read_whole_file(&mut machine, "/usr/rules"), "a");
    refuse_syscall(&mut machine, SYS_getdents64, listing_arguments, FileResult::Error(ESTALE));
    assert!(machine.run_syscall(SYS_getdents64, listing_arguments) > 0);
}

#[test]
fn a_stale_entry_of_a_listing_is_looked_up_again() {
    let mut machine = create_machine();
    machine.add_host_file("/usr/rules", FileKind::Regular, b"a");
    let (directory, mut buffer) = (machine.open_path("/usr", O_RDONLY), [0u8; 256]);
    let arguments = pack_arguments!(directory, buffer.as_mut_ptr(), buffer.len());
    let mut metadata = machine.get_metadata("/usr").unwrap();
    metadata.inode.is_stale = true;
    let entries = ["removed", "rules"]
        .map(|name| DirectoryEntry { name: name.into(), metadata: metadata.clone() });
    machine.kernel.handle_syscall(&mut machine.guest, 100, SYS_getdents64, arguments);
    machine.apply_event(Event::FileResult(FileResult::Listing(entries.into())));
    let arguments = pack_arguments!(c"/usr/rules".as_ptr(), O_RDONLY);
    refuse_syscall(&mut machine, SYS_open, arguments, FileResult::Metadata(metadata));
    assert_eq!(machine.open_path("/usr/removed", O_RDONLY), negate_errno(ENOENT));
    assert_eq!(read_whole_file(&mut machine, "/usr/rules"), "a");
}

#[test]
fn content_without_metadata_must_have_the_size_that_the_program_has_seen() {
    let mut machine = create_machine();
    machine.add_host_file("/usr/rules", FileKind::Regular, b"a");
    assert_eq!(run_syscall!(machine, SYS_access, c"/usr/rules".as_ptr(), F_OK), 0);
    machine.add_host_file("/usr/rules", FileKind::Regular, b"bb");
    assert_eq!(machine.open_path("/usr/rules", O_RDONLY), negate_errno(ESTALE));
}
