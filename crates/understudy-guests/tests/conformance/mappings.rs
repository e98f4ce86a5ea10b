//! Mappings of files, and the limits on memory.

use std::io::Write;

use tempfile::NamedTempFile;
use understudy_protocol::program::ExitStatus::{self, Aborted, Exited};
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

use crate::harness::{Guest, TIMEOUT};

/// Declares a file with `content`, and appends its path to the arguments.
fn declare_file(guest: &mut Guest, content: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    let path = file.path().to_str().unwrap().to_owned();
    guest.program.arguments.push(path.clone());
    guest.program.read_paths.push(path);
    file
}

fn check_views(check_name: &str) {
    let mut guest = Guest::build_command(&format!("file_views.c {check_name}"));
    let _file = declare_file(&mut guest, &[b'h'; 8 * 4096]);
    // The native run changes the file, so it comes last.
    let transcript = guest.run_repeatably(&Exited(0));
    assert_eq!(String::from_utf8_lossy(&transcript.stdout), guest.run_natively(&Exited(0)));
    assert_eq!(transcript.unsupported_features, [""; 0]);
}

#[test]
fn shared_mappings_of_the_same_bytes_are_aliases() {
    check_views("aliases");
}

#[test]
fn a_mapping_through_a_read_only_descriptor_sees_later_writes() {
    check_views("read_only_descriptor");
}

#[test]
fn a_private_mapping_shows_its_file_after_mremap_and_madvise() {
    check_views("private_mapping");
}

#[test]
fn an_access_beyond_the_end_of_a_file_raises_sigbus() {
    check_views("end_of_file");
}

#[test]
fn a_file_that_is_mapped_again_shows_its_current_bytes() {
    check_views("remapping");
}

#[test]
fn a_mapping_never_shows_the_retained_pages_of_a_deleted_file() {
    let mut guest = Guest::build_command("file_views.c node_reuse");
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    for name in ["level", "level.other"] {
        std::fs::write(directory.path().join(name), "o").unwrap();
    }
    guest.program.arguments.push(format!("{path}/level"));
    guest.program.read_paths.push(path.to_owned());
    // A file request would end the step, which frees the retained pages.
    let options = RunnerOptions { captures_declared_paths: true, ..RunnerOptions::default() };
    assert_eq!(guest.run_to_exit(options).get_transcript().status.exit_status, Some(Exited(0)));
}

#[test]
fn a_shared_futex_is_the_same_in_every_mapping_of_its_file() {
    check_views("shared_futex");
}

#[test]
fn a_mapped_store_sets_the_modification_time_once() {
    check_views("modification_time");
}

#[test]
fn a_mapping_holds_the_lock_of_its_open_file() {
    check_views("file_lock");
}

#[test]
fn a_changed_private_page_ignores_its_file_even_after_they_were_equal() {
    check_views("detached_page");
}

#[test]
fn populating_an_inaccessible_page_fails() {
    check_views("population");
}

#[test]
fn a_store_beyond_the_end_of_a_file_is_not_part_of_it_after_growth() {
    let mut guest = Guest::build_command("file_views.c store_beyond_the_end");
    let _file = declare_file(&mut guest, &[b'h'; 4096]);
    guest.run_repeatably(&Exited(0));
}

#[test]
fn unmapping_a_large_mapping_stores_its_changed_and_cleared_pages() {
    check_views("large_write_back");
}

#[test]
fn random_operations_on_shared_mappings_agree_with_linux() {
    check_views("random_operations");
}

fn build_limited_guest(check_name: &str, limit_mebibytes: u64) -> Guest {
    let mut guest = Guest::build_command(&format!("memory_limits.c {check_name}"));
    guest.program.memory_limit_bytes = limit_mebibytes << 20;
    guest
}

/// Runs `guest` once, without memory digests, and checks how it ends.
fn check_exit(guest: &Guest, expected_status: ExitStatus) {
    let mut runner = LocalRunner::new(guest.program.clone(), RunnerOptions::default()).unwrap();
    runner.run_to_exit(TIMEOUT).unwrap();
    let transcript = runner.get_transcript();
    let stderr = String::from_utf8_lossy(&transcript.stderr);
    assert_eq!(transcript.status.exit_status, Some(expected_status), "{stderr}");
    assert!(transcript.stdout.is_empty());
}

#[test]
fn the_holes_of_a_mapped_file_use_no_memory() {
    check_exit(&build_limited_guest("sparse_file", 128), Exited(0));
}

#[test]
fn the_host_content_of_a_mapped_file_uses_no_memory() {
    let mut guest = build_limited_guest("declared_file", 128);
    let mut content = vec![1; 64 << 20];
    content[5] = 0;
    let _file = declare_file(&mut guest, &content);
    check_exit(&guest, Exited(0));
}

#[test]
fn copies_of_a_written_file_fail_before_they_exhaust_the_memory() {
    check_exit(&build_limited_guest("repeated_mappings", 128), Exited(0));
}

#[test]
fn unmapping_stores_a_mapping_that_fills_the_memory() {
    check_exit(&build_limited_guest("write_back", 128), Exited(0));
}

#[test]
fn scattered_writes_count_only_their_pages() {
    check_exit(&build_limited_guest("scattered_writes", 128), Exited(0));
}

#[test]
fn scattered_writes_under_a_mapping_add_no_regions() {
    check_exit(&build_limited_guest("mapped_scattered_writes", 1024), Exited(0));
}

#[test]
fn random_writes_read_back_and_are_released() {
    check_exit(&build_limited_guest("random_writes", 128), Exited(0));
}

#[test]
fn removed_files_add_no_regions() {
    check_exit(&build_limited_guest("removed_files", 2048), Exited(0));
}

#[test]
fn a_region_survives_more_fragments_than_the_host_has_mappings() {
    check_exit(&build_limited_guest("moved_pages", 1024), Exited(0));
}

#[test]
fn one_read_into_sparse_memory_ends_at_the_memory_limit() {
    let reason = format!("the program exceeded its memory limit of {} bytes", 128 << 20);
    check_exit(&build_limited_guest("huge_read", 128), Aborted(reason));
}

#[test]
fn a_digest_protects_few_of_the_pages_that_are_cleared_in_every_step() {
    let guest = build_limited_guest("cleared_pages", 128);
    let options = RunnerOptions { digest_interval: Some(1), ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(guest.program.clone(), options).unwrap();
    for round_count in 1..20 {
        runner.run_until(TIMEOUT, |transcript| transcript.stdout.len() >= round_count).unwrap();
        // Each protected page would take a fault in the next step.
        let unprotected_bytes = runner.get_process().snapshots.count_written_bytes().unwrap();
        assert!(unprotected_bytes > 48 << 20, "{unprotected_bytes}");
    }
}

/// Returns the minor page faults of `guest` up to its first output.
fn count_page_faults(guest: &Guest) -> u64 {
    let mut runner = LocalRunner::new(guest.program.clone(), RunnerOptions::default()).unwrap();
    runner.run_until(TIMEOUT, |transcript| !transcript.stdout.is_empty()).unwrap();
    let path = format!("/proc/{}/stat", runner.get_process().steps.get_process_id());
    let status = std::fs::read_to_string(path).unwrap();
    status.split(' ').nth(9).unwrap().parse().unwrap()
}

#[test]
fn mapping_a_file_again_in_one_step_does_not_copy_it_again() {
    const FILE_PAGE_COUNT: u64 = (20 << 20) / 4096;
    let fault_count = count_page_faults(&build_limited_guest("remapping", 128));
    assert!(fault_count < 10 * FILE_PAGE_COUNT, "{fault_count}");
}

#[test]
fn unmapping_a_writable_mapping_does_not_read_its_untouched_pages() {
    const FILE_PAGE_COUNT: u64 = (1 << 30) / 4096;
    let fault_count = count_page_faults(&build_limited_guest("untouched_pages", 2048));
    assert!(fault_count < FILE_PAGE_COUNT / 10, "{fault_count}");
}
