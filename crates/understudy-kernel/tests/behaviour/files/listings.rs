//! Directory listings while the directory changes.

use std::ffi::{CStr, CString};

use libc::*;

use crate::*;

fn create_files(names: &[&str]) -> Machine {
    let mut machine = create_machine();
    names.iter().for_each(|name| create_file(&mut machine, name));
    machine
}

fn create_file(machine: &mut Machine, name: &str) {
    let descriptor = machine.open_path(name, O_CREAT);
    run_syscall!(machine, SYS_close, descriptor);
}

fn rename_file(machine: &mut Machine, old_name: &str, new_name: &str) {
    let [old_name, new_name] = [old_name, new_name].map(|name| CString::new(name).unwrap());
    assert_eq!(run_syscall!(machine, SYS_rename, old_name.as_ptr(), new_name.as_ptr()), 0);
}

/// Returns the name and the offset of the next entry besides `.` and `..`. Names have at most 4 bytes.
fn read_entry(machine: &mut Machine, directory: i64) -> Option<(String, i64)> {
    let record = machine.read_with_syscall(SYS_getdents64, directory, 24, 0).unwrap();
    machine.restore_kernel();
    match CStr::from_bytes_until_nul(record.get(19..)?).unwrap().to_str().unwrap() {
        "." | ".." => read_entry(machine, directory),
        name => Some((name.into(), i64::from_ne_bytes(record[8..16].try_into().unwrap()))),
    }
}

fn read_names(machine: &mut Machine, directory: i64) -> Vec<String> {
    std::iter::from_fn(|| Some(read_entry(machine, directory)?.0)).collect()
}

#[test]
fn omits_entries_that_are_created_during_a_listing_until_a_rewind() {
    let mut machine = create_files(&["a", "a.", "b"]);
    let directory = machine.open_path(".", O_RDONLY);
    assert_eq!(read_entry(&mut machine, directory).unwrap().0, "a");
    run_syscall!(machine, SYS_unlink, c"a.".as_ptr());
    rename_file(&mut machine, "a", "a.");
    create_file(&mut machine, "c");
    assert_eq!(machine.list_directory(".").unwrap().len(), 5);
    assert_eq!(read_names(&mut machine, directory), ["b"]);
    run_syscall!(machine, SYS_lseek, directory, 0, SEEK_SET);
    assert_eq!(read_names(&mut machine, directory), ["a.", "b", "c"]);
}

#[test]
fn lists_an_entry_that_a_rename_replaces_during_the_listing() {
    let mut machine = create_files(&["a", "b"]);
    let directory = machine.open_path(".", O_RDONLY);
    read_entry(&mut machine, directory);
    create_file(&mut machine, "new");
    rename_file(&mut machine, "new", "b");
    assert_eq!(read_names(&mut machine, directory), ["b"]);
}

#[test]
fn an_offset_outlives_the_removal_of_entries_in_any_open_file() {
    let mut machine = create_files(&["a", "b", "c", "d"]);
    let directory = machine.open_path(".", O_RDONLY);
    read_entry(&mut machine, directory);
    let (_, offset) = read_entry(&mut machine, directory).unwrap();
    read_names(&mut machine, directory);
    for name in [c"a", c"b"] {
        run_syscall!(machine, SYS_unlink, name.as_ptr());
    }
    for descriptor in [directory, machine.open_path(".", O_RDONLY)] {
        run_syscall!(machine, SYS_lseek, descriptor, offset, SEEK_SET);
        assert_eq!(read_names(&mut machine, descriptor), ["c", "d"]);
    }
    run_syscall!(machine, SYS_lseek, directory, i64::MAX, SEEK_SET);
    assert_eq!(read_entry(&mut machine, directory), None);
}

#[test]
fn the_state_of_a_polled_directory_stays_bounded() {
    let mut machine = create_files(&["10000"]);
    let [first, second] = [10_000..12_000, 12_000..14_000].map(|numbers| {
        for number in numbers {
            machine.list_directory(".").unwrap();
            rename_file(&mut machine, &number.to_string(), &(number + 1).to_string());
        }
        machine.restore_kernel()
    });
    assert!(second <= first + 8, "first={first}, second={second}");
}
