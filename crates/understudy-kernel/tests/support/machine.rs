//! The virtual kernel with a guest and an in-memory host.

use std::collections::BTreeMap;

use understudy_kernel::{Guest, Kernel, Outcome, ThreadId};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::files::{
    ContentReference, DirectoryEntry, FileKind, FileMetadata, FileRequest, FileResult,
    InodeMetadata, Owner,
};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::log::{Event, MachineVersion};
use understudy_protocol::program::ProgramSpec;

use super::guest::TestGuest;
use super::system::System;

pub const MAIN_THREAD: ThreadId = 100;

pub struct Machine {
    pub kernel: Kernel,
    pub guest: TestGuest,
    /// The kind and content of each host file, by absolute path.
    pub host_files: BTreeMap<String, (FileKind, Vec<u8>)>,
    /// The owner of all host files, if they stand for an image.
    pub file_owner: Option<Owner>,
    pub request_count: usize,
}

impl Machine {
    pub fn new(program: &ProgramSpec) -> Self {
        Self::with_version(program, MachineVersion::CURRENT)
    }

    pub fn with_version(program: &ProgramSpec, version: MachineVersion) -> Self {
        let guest = TestGuest::default();
        Self {
            kernel: Kernel::new(program, version, guest.get_wall_time()),
            guest,
            host_files: BTreeMap::new(),
            file_owner: None,
            request_count: 0,
        }
    }

    /// Adds a host file with its ancestors.
    pub fn add_host_file(&mut self, path: &str, kind: FileKind, content: &[u8]) {
        for (length, _) in path.match_indices('/').skip(1) {
            self.host_files.insert(path[..length].to_owned(), (FileKind::Directory, Vec::new()));
        }
        self.host_files.insert(path.to_owned(), (kind, content.to_vec()));
    }

    pub fn apply_event(&mut self, event: Event<'_>) {
        self.kernel.apply_event(&mut self.guest, &event);
    }

    /// Replaces the kernel with its decoded encoding, and returns the length of that.
    pub fn restore_kernel(&mut self) -> usize {
        let encoding = encode_value(&self.kernel);
        self.kernel = decode_value(&encoding).unwrap();
        encoding.len()
    }

    pub fn get_metadata(&self, path: &str) -> Option<FileMetadata> {
        let (kind, content) = self.host_files.get(path)?;
        let permissions = match kind {
            FileKind::Regular | FileKind::Fifo => 0o644,
            FileKind::Directory => 0o755,
            FileKind::Symlink(_) => 0o777,
        };
        Some(FileMetadata {
            kind: kind.clone(),
            permissions,
            size: content.len() as u64,
            modified_seconds: 1,
            modified_nanoseconds: 2,
            inode: InodeMetadata { owner: self.file_owner, ..Default::default() },
        })
    }

    pub fn answer_request(&mut self, request: FileRequest) {
        self.request_count += 1;
        let path = str::from_utf8(request.get_path()).unwrap();
        let result = match request {
            FileRequest::Metadata(_) => self
                .get_metadata(path)
                .map_or(FileResult::Error(libc::ENOENT), FileResult::Metadata),
            FileRequest::Listing(_) | FileRequest::ListingAfter(..) => {
                let describe_child = |child: &String| {
                    let (parent, name) = child.rsplit_once('/')?;
                    (parent == path.trim_end_matches('/')).then_some(DirectoryEntry {
                        name: name.into(),
                        metadata: self.get_metadata(child)?,
                    })
                };
                FileResult::Listing(self.host_files.keys().filter_map(describe_child).collect())
            }
            FileRequest::Content(_) => {
                let (hash, content) =
                    (ContentHash([self.guest.contents.len() as u8; 32]), &self.host_files[path].1);
                self.guest.contents.insert(hash, content.clone());
                FileResult::Content(ContentReference {
                    hash,
                    size: content.len() as u64,
                    path: path.into(),
                })
            }
        };
        self.apply_event(Event::FileResult(result));
    }

    /// Attempts a syscall, answering its file requests.
    pub fn attempt_syscall(
        &mut self,
        thread: ThreadId,
        number: i64,
        arguments: [u64; 6],
    ) -> Outcome {
        loop {
            match self.kernel.handle_syscall(&mut self.guest, thread, number, arguments).unwrap() {
                Outcome::NeedsFile(request) => self.answer_request(request),
                outcome => return outcome,
            }
        }
    }
}

impl System for Machine {
    fn run_syscall(&mut self, number: i64, arguments: [u64; 6]) -> i64 {
        match self.attempt_syscall(MAIN_THREAD, number, arguments) {
            Outcome::Done(value) | Outcome::EmptyPoll(value) => value,
            outcome => {
                panic!("syscall {number} with arguments {arguments:?} did not return: {outcome:?}")
            }
        }
    }
}
