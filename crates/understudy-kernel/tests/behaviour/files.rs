//! The overlay over host files, mappings, and the virtual directories.

mod changes;
mod fifos;
mod listings;
mod stale_files;

use libc::*;
use understudy_kernel::identity::PROCESS_ID;
use understudy_kernel::{Errno, FileError, WrittenKind};
use understudy_protocol::files::{DirectoryEntry, FileKind, FileResult, ResolvedPaths};
use understudy_protocol::output::ConsoleStream;

use crate::*;

fn read_whole_file(machine: &mut Machine, path: &str) -> String {
    let descriptor = machine.open_path(path, O_RDONLY);
    let content = machine.read_bytes(descriptor, 1 << 16).unwrap();
    run_syscall!(machine, SYS_close, descriptor);
    String::from_utf8(content).unwrap()
}

#[test]
fn writes_over_declared_paths_only_and_lists_what_was_written() {
    let mut machine = create_machine();
    for path in ["/game/config", "/game/map", "/usr/lib/library"] {
        machine.add_host_file(path, FileKind::Regular, b"host");
    }
    assert_eq!(machine.open_path("/usr/lib/library", O_WRONLY), negate_errno(EACCES));
    assert_eq!(machine.open_path("/usr/lib/new", O_WRONLY | O_CREAT), negate_errno(EACCES));
    assert_eq!(read_whole_file(&mut machine, "/game/map"), "host");
    for path in ["/game/config", "log", "/tmp/scratch"] {
        let descriptor = machine.open_path(path, O_WRONLY | O_CREAT | O_APPEND);
        assert_eq!(machine.write_bytes(descriptor, b"+new"), 4);
    }
    machine.restore_kernel();
    let mut written = Vec::new();
    for entry in machine.kernel.list_written_files(&mut machine.guest) {
        if let WrittenKind::Regular { handle, size } = entry.kind {
            let mut content = vec![0; size as usize];
            machine.kernel.read_file(&mut machine.guest, handle, 0, &mut content);
            written.push(format!("{} {}", entry.path.escape_ascii(), content.escape_ascii()));
        }
    }
    assert_eq!(written, ["/game/config host+new", "/home/match/log +new", "/tmp/scratch +new"]);
}

#[test]
fn keeps_the_nanoseconds_of_a_host_file_and_lists_them() {
    let mut machine = create_machine();
    machine.add_host_file("/game/save", FileKind::Regular, b"host");
    assert_eq!(run_syscall!(machine, SYS_rename, c"/game/save".as_ptr(), c"/game/old".as_ptr()), 0);
    let entries = machine.kernel.list_written_files(&mut machine.guest);
    let entry = entries.iter().find(|entry| entry.path == b"/game/old").unwrap();
    assert_eq!((entry.permissions, entry.modified), (0o644, [1, 2]));
}

#[test]
fn finds_the_data_of_a_sparse_file() {
    const DATA_OFFSET: u64 = 1 << 38;
    let mut machine = create_machine();
    let descriptor = machine.open_path("/tmp/sparse", O_RDWR | O_CREAT);
    assert_eq!(run_syscall!(machine, SYS_ftruncate, descriptor, 2 * DATA_OFFSET), 0);
    run_syscall!(machine, SYS_lseek, descriptor, DATA_OFFSET, SEEK_SET);
    assert_eq!(machine.write_bytes(descriptor, b"data"), 4);
    let entry = machine.kernel.list_written_files(&mut machine.guest).pop().unwrap();
    let WrittenKind::Regular { handle, .. } = entry.kind else { panic!("{entry:?}") };
    let find_offset = |offset| machine.kernel.find_data_offset(handle, offset);
    assert_eq!(find_offset(0), Some(DATA_OFFSET));
    assert_eq!(find_offset(DATA_OFFSET + 3), Some(DATA_OFFSET + 3));
    assert_eq!(find_offset(DATA_OFFSET + (1 << 30)), None);
}

#[test]
fn asks_the_host_once_and_ignores_later_changes() {
    let mut machine = create_machine();
    machine.add_host_file("/game/map", FileKind::Regular, b"old");
    for _ in 0..2 {
        assert_eq!(read_whole_file(&mut machine, "/game/map"), "old");
        assert_eq!(machine.open_path("/game/missing", O_RDONLY), negate_errno(ENOENT));
        assert!(
            machine.open_path("/tmp/file", O_CREAT) >= 0 && machine.open_path("file", O_CREAT) >= 0
        );
        assert_eq!(machine.request_count, 4);
        machine.add_host_file("/game/map", FileKind::Regular, b"replaced");
    }
}

#[test]
fn shows_a_declared_path_inside_a_writable_directory() {
    let mut machine = Machine::new(&ProgramSpec::new("/tmp/build/server", Vec::new()));
    machine.add_host_file("/tmp/build/server", FileKind::Regular, b"elf");
    assert!(machine.open_path("/tmp/new", O_CREAT) >= 0);
    assert_eq!(read_whole_file(&mut machine, "/tmp/build/server"), "elf");
    let result =
        machine.kernel.open_executable(&mut machine.guest, AT_FDCWD, b"/tmp/build/server", 0);
    assert_eq!(result, Err(FileError::Errno(Errno(EACCES))));
}

#[test]
fn keeps_a_shared_mapping_coherent_with_reads_and_writes() {
    let mut machine = create_machine();
    let descriptor = machine.open_path("shared", O_CREAT | O_RDWR);
    run_syscall!(machine, SYS_ftruncate, descriptor, 8192);
    let file = machine
        .kernel
        .prepare_mapping(descriptor as i32, PROT_READ | PROT_WRITE, true)
        .unwrap()
        .unwrap();
    let mut memory = vec![0u8; 8192];
    let address = memory.as_mut_ptr() as u64;
    machine
        .kernel
        .add_shared_mapping(&mut machine.guest, file.handle, address..address + 8192, 0, true)
        .unwrap();
    machine.write_bytes(descriptor, b"ab");
    assert_eq!(&memory[..2], b"ab");
    (memory[1], memory[5000]) = (b'c', b'd');
    assert_eq!(machine.read_with_syscall(SYS_pread64, descriptor, 2, 0).unwrap(), b"ac");
    machine.kernel.remove_shared_mappings(&mut machine.guest, address, 4096);
    (memory[1], memory[5001]) = (b'x', b'e');
    machine.kernel.remove_shared_mappings(&mut machine.guest, address + 4096, 4096);
    memory.fill(0xff);
    let content = machine.read_with_syscall(SYS_pread64, descriptor, 8192, 0).unwrap();
    assert_eq!([&content[..2], &content[5000..5002]], [b"ac", b"de"]);
}

#[test]
fn loses_no_change_of_overlapping_mappings() {
    let mut machine = create_machine();
    let descriptor = machine.open_path("shared", O_CREAT | O_RDWR);
    machine.write_bytes(descriptor, b"...");
    let file = machine.kernel.prepare_mapping(descriptor as i32, PROT_READ, true).unwrap().unwrap();
    let mut views = [[0u8; 4096]; 2];
    for view in &mut views {
        machine.kernel.read_file(&mut machine.guest, file.handle, 0, view);
        let address = view.as_mut_ptr() as u64;
        machine
            .kernel
            .add_shared_mapping(&mut machine.guest, file.handle, address..address + 4096, 0, true)
            .unwrap();
        view[0] = b'a';
    }
    (views[0][0], views[1][1]) = (b'b', b'c');
    assert_eq!(read_whole_file(&mut machine, "shared"), "bc.");
    machine.kernel.remove_shared_mappings(&mut machine.guest, views[1].as_ptr() as u64, 4096);
    assert_eq!(&views[0][..3], b"bc.");
    machine.assert_outputs(&[Output::Unsupported(
        "writable shared mapping of a part of a file that is mapped twice",
    )]);
}

#[test]
fn refuses_to_alias_anonymous_memory() {
    let mut machine = create_machine();
    let descriptor = run_syscall!(machine, SYS_memfd_create, c"ring".as_ptr(), 0);
    let file =
        machine.kernel.prepare_mapping(descriptor as i32, PROT_WRITE, true).unwrap().unwrap();
    let results = [0x1000..0x2000, 0x2000..0x3000].map(|addresses| {
        machine.kernel.add_shared_mapping(&mut machine.guest, file.handle, addresses, 0, true)
    });
    assert_eq!(results, [Ok(()), Err(Errno(ENODEV))]);
}

#[test]
fn writes_over_a_declared_path_that_is_a_symbolic_link() {
    let mut machine = create_machine();
    machine.add_host_file("/game", FileKind::Symlink(b"srv/./current".to_vec()), &[]);
    machine.add_host_file("/srv/current", FileKind::Symlink(b"../releases/5".to_vec()), &[]);
    machine.add_host_file("/releases/5/map", FileKind::Regular, b"host");
    assert!(machine.open_path("/game/log", O_CREAT | O_WRONLY) >= 0);
    assert_eq!(machine.open_path("/releases/log", O_CREAT | O_WRONLY), negate_errno(EACCES));
}

#[test]
fn shows_a_declared_path_in_a_virtual_directory_that_is_a_link_on_the_host() {
    let mut machine = create_machine();
    machine.add_host_file("/data/home/game/map", FileKind::Regular, b"host");
    let arguments = pack_arguments!(c"/game".as_ptr(), F_OK);
    machine.kernel.handle_syscall(&mut machine.guest, 100, SYS_access, arguments);
    machine.apply_event(Event::FileResult(FileResult::ResolvedPaths(Box::new(ResolvedPaths {
        owned_paths: vec![b"/data/home/game".to_vec().into()],
        merged_directories: vec![("/home".into(), b"/data/home".to_vec().into())],
    }))));
    let descriptor = machine.open_path("/home/game/map", O_WRONLY | O_APPEND);
    machine.write_bytes(descriptor, b"+new");
    assert_eq!(read_whole_file(&mut machine, "/data/home/game/map"), "host+new");
    assert!(machine.open_path("/home/match/log", O_CREAT) >= 0);
}

#[test]
fn refuses_the_system_files_and_listings_that_differ_from_those_of_the_first_primary() {
    let mut machine = create_machine();
    machine.add_host_file("/usr/equal", FileKind::Regular, b"a");
    let directory = machine.open_path("/usr", O_RDONLY);
    let mut buffer = [0u8; 256];
    let listing_arguments = pack_arguments!(directory, buffer.as_mut_ptr(), buffer.len());
    let access_arguments = pack_arguments!(c"/usr/link".as_ptr(), F_OK);
    let mut metadata = machine.get_metadata("/usr/equal").unwrap();
    (metadata.kind, metadata.inode.is_stale) = (FileKind::Symlink(b"equal".into()), true);
    for (number, arguments, result) in [
        (SYS_access, access_arguments, FileResult::Metadata(metadata)),
        (SYS_getdents64, listing_arguments, FileResult::Error(ESTALE)),
    ] {
        machine.kernel.handle_syscall(&mut machine.guest, 100, number, arguments);
        machine.apply_event(Event::FileResult(result));
        machine.restore_kernel();
        assert_eq!(machine.run_syscall(number, arguments), negate_errno(ESTALE));
    }
    assert_eq!(read_whole_file(&mut machine, "/usr/equal"), "a");
}

#[test]
fn a_system_directory_overflows_with_the_first_entry_beyond_its_limit() {
    for (entry_count, overflows) in [(1_000_000, false), (1_000_001, true)] {
        let mut machine = create_machine();
        machine.add_host_file("/usr/large/0", FileKind::Regular, b"");
        let metadata = machine.get_metadata("/usr/large/0").unwrap();
        let (directory, mut buffer) = (machine.open_path("/usr/large", O_RDONLY), [0u8; 256]);
        let arguments = pack_arguments!(directory, buffer.as_mut_ptr(), buffer.len());
        let create_entry = |index| DirectoryEntry {
            name: format!("{index:07}").into(),
            metadata: metadata.clone(),
        };
        for result in [
            FileResult::ListingPart((0..999_000).map(create_entry).collect()),
            FileResult::Listing((999_000..entry_count).map(create_entry).collect()),
        ] {
            machine.kernel.handle_syscall(&mut machine.guest, 100, SYS_getdents64, arguments);
            machine.apply_event(Event::FileResult(result));
        }
        let result = machine.run_syscall(SYS_getdents64, arguments);
        assert!(if overflows { result == negate_errno(EOVERFLOW) } else { result > 0 }, "{result}");
    }
}

#[test]
fn finds_a_program_whose_path_leads_from_one_writable_directory_to_another() {
    let path = "/var/tmp/../../tmp/server";
    let mut machine = Machine::new(&ProgramSpec::new(path, Vec::new()));
    machine.add_host_file("/tmp/server", FileKind::Regular, b"elf");
    assert_eq!(read_whole_file(&mut machine, path), "elf");
}

#[test]
fn fails_a_write_at_the_memory_limit_and_frees_removed_data() {
    let mut machine = create_machine();
    let descriptor = machine.open_path("data", O_CREAT | O_RDWR);
    machine.write_bytes(descriptor, b"kept");
    machine.guest.is_store_full = true;
    assert_eq!(machine.write_bytes(descriptor, &[1; 20_000]), negate_errno(ENOSPC));
    assert_eq!(read_whole_file(&mut machine, "data"), "kept");
    run_syscall!(machine, SYS_unlink, c"data".as_ptr());
    assert_eq!(read_whole_file(&mut machine, &format!("/proc/self/fd/{descriptor}")), "kept");
    run_syscall!(machine, SYS_close, descriptor);
    assert!(machine.guest.store.is_empty());
}

#[test]
fn provides_the_virtual_files() {
    let mut machine = create_machine();
    machine.add_host_file("/etc/passwd", FileKind::Regular, b"host");
    machine.kernel.commit_exec(&mut machine.guest, b"/game/server");
    assert!(
        read_whole_file(&mut machine, "/etc/passwd")
            .contains("\nmatch:x:1000:1000:match:/home/match:")
    );
    assert_eq!(machine.read_link("/proc/self/exe").unwrap(), b"/game/server");
    assert_eq!(machine.read_link("/proc/self/cwd").unwrap(), b"/home/match");
    assert_eq!(read_whole_file(&mut machine, "/proc/self/task/101/maps"), "Maps");
    let name_file = machine.open_path("/proc/self/comm", O_WRONLY);
    machine.write_bytes(name_file, b"server");
    run_syscall!(machine, SYS_close, name_file);
    let statistics = read_whole_file(&mut machine, "/proc/self/stat");
    let fields: Vec<&str> = statistics.split_whitespace().collect();
    assert_eq!((fields.len(), fields[1], fields[19], fields[23]), (52, "(server)", "2", "2"));
    let names: Vec<String> =
        machine.list_directory("/dev/fd").unwrap().into_iter().map(|(name, _)| name).collect();
    assert_eq!(names, [".", "..", "0", "1", "2", "3"]);
    assert_eq!(machine.list_directory(".").unwrap().len(), 2);
    let random = machine.open_path("/dev/urandom", O_RDONLY);
    assert_eq!(machine.read_bytes(random, 3).unwrap(), [1, 2, 3]);
}

#[test]
fn sends_a_file_to_a_reopened_standard_stream() {
    let mut machine = create_machine();
    machine.add_host_file("/game/banner", FileKind::Regular, b"hello");
    let input = machine.open_path("/game/banner", O_RDONLY);
    let output = machine.open_path("/dev/stderr", O_WRONLY | O_CREAT | O_APPEND);
    assert_eq!(run_syscall!(machine, SYS_sendfile, output, input, 0, 100), 5);
    assert_eq!(run_syscall!(machine, SYS_sendfile, output, input, 0, 100), 0);
    assert_eq!(run_syscall!(machine, SYS_write, 1, 0, 1), negate_errno(EFAULT));
    machine.assert_outputs(&[Output::Console { stream: ConsoleStream::Stderr, bytes: b"hello" }]);
}

#[test]
fn reports_changes_to_a_watched_directory() {
    let mut machine = create_machine();
    let inotify = run_syscall!(machine, SYS_inotify_init1, IN_NONBLOCK);
    assert_eq!(
        run_syscall!(machine, SYS_inotify_add_watch, inotify, c".".as_ptr(), IN_ALL_EVENTS),
        1
    );
    let descriptor = machine.open_path("a", O_CREAT | O_WRONLY);
    machine.write_bytes(descriptor, b"x");
    run_syscall!(machine, SYS_close, descriptor);
    run_syscall!(machine, SYS_rename, c"a".as_ptr(), c"b".as_ptr());
    run_syscall!(machine, SYS_unlink, c"b".as_ptr());
    let records = machine.read_bytes(inotify, 4096).unwrap();
    let events: Vec<_> = records
        .chunks(32)
        .map(|record| (u32::from_ne_bytes(record[4..8].try_into().unwrap()), record[16]))
        .collect();
    assert_eq!(
        events,
        [
            (IN_CREATE, b'a'),
            (IN_MODIFY, b'a'),
            (IN_CLOSE_WRITE, b'a'),
            (IN_MOVED_FROM, b'a'),
            (IN_MOVED_TO, b'b'),
            (IN_DELETE, b'b')
        ]
    );
}

#[test]
fn closes_only_marked_descriptors_on_exec_and_enforces_the_limit() {
    let mut machine = create_machine();
    machine.kernel.set_descriptor_limit(PROCESS_ID, 5);
    assert_eq!(
        [O_CLOEXEC, 0, 0].map(|flags| machine.open_path("/dev/null", flags)),
        [3, 4, negate_errno(EMFILE)]
    );
    machine.kernel.commit_exec(&mut machine.guest, b"/game/server");
    assert_eq!(
        [3, 4].map(|descriptor| run_syscall!(machine, SYS_fcntl, descriptor, F_GETFD)),
        [negate_errno(EBADF), 0]
    );
}
