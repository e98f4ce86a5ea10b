//! The directories and files that exist before the program starts.

use std::ops::RangeBounds;

use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::time::WallTime;

use super::device::Device;
use super::generated::{FIRST_FILE_COUNT, GeneratedFile, iterate_files};
use super::host::HostCache;
use super::node::{Node, NodeId, NodeKind, convert_wall_time};
use super::process_directory::ProcessDirectory;
use super::system::SYSTEM_FILES;
use super::tree::{FileSystem, ROOT_NODE, join_path};
use crate::identity::{HOME_DIRECTORY, get_first_process_id};

const TEMPORARY_DIRECTORIES: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

/// The directories that show host entries beside their virtual ones.
const MERGED_DIRECTORIES: [&str; 3] = ["/etc", "/home", "/var"];

/// The generated files that an image has by itself.
const IMAGE_FILES: [&str; 4] = ["passwd", "group", "host.conf", "nsswitch.conf"];

const DEVICES: [(&str, Device); 5] = [
    ("/dev/null", Device::Null),
    ("/dev/zero", Device::Zero),
    ("/dev/full", Device::Full),
    ("/dev/random", Device::Random),
    ("/dev/urandom", Device::Urandom),
];

const SYMLINKS: [(&str, &str); 7] = [
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/proc/thread-self", "self"),
    ("/proc/mounts", "self/mounts"),
    ("/proc/self/root", "/"),
];

struct Builder<'a> {
    file_system: FileSystem,
    /// The host paths that the specification names.
    declared_paths: Vec<&'a String>,
    /// Whether one of them has an empty, `.` or `..` component, so that only the host knows where it leads.
    has_indirect_path: bool,
    start_time: WallTime,
}

impl Builder<'_> {
    fn create_node(&self, kind: NodeKind, permissions: u16) -> Node {
        Node::new(kind, permissions, convert_wall_time(self.start_time))
    }

    /// Adds a node at `path`, with its missing ancestors. `/proc/self` stands for its target.
    fn add_node(&mut self, path: &str, kind: NodeKind, permissions: u16) -> NodeId {
        let (parent_path, name) = path.rsplit_once('/').expect("layout paths are absolute");
        let parent = self.add_directory(&self.file_system.expand_process_path(parent_path));
        let node = self.create_node(kind, permissions);
        self.file_system.add_node(parent, name.as_bytes(), node)
    }

    fn add_symlink(&mut self, path: &str, target: &str) -> NodeId {
        self.add_node(path, NodeKind::Symlink(ByteBuf::from(target)), 0o777)
    }

    fn add_directory(&mut self, path: &str) -> NodeId {
        let mut directory = ROOT_NODE;
        let mut prefix = Vec::new();
        for name in path.split('/').skip(1).map(str::as_bytes) {
            prefix = join_path(&prefix, name);
            directory = self.file_system.find_cached_entry(directory, name).unwrap_or_else(|| {
                let kind = NodeKind::new_directory(self.is_merged(&prefix).then(|| prefix.clone()));
                let node = self.create_node(kind, 0o755);
                self.file_system.add_node(directory, name, node)
            });
        }
        directory
    }

    /// Returns whether the host supplies entries of the directory at `path`. A writable directory
    /// is merged only if it leads to a declared path, so that using it needs no file request.
    fn is_merged(&self, path: &[u8]) -> bool {
        if self.file_system.has_image {
            return path == b"/etc";
        }
        let is_among = |paths: &[&str]| paths.iter().any(|other| other.as_bytes() == path);
        let leads_to_declared_path = self.declared_paths.iter().any(|declared| {
            declared
                .as_bytes()
                .strip_prefix(path)
                .is_some_and(|rest| matches!(rest.first(), None | Some(b'/')))
        });
        is_among(&MERGED_DIRECTORIES)
            || (leads_to_declared_path || self.has_indirect_path)
                && (is_among(&TEMPORARY_DIRECTORIES) || is_among(&[HOME_DIRECTORY]))
    }

    fn add_process_directory(&mut self) -> ProcessDirectory {
        let id = self.file_system.first_process_id;
        self.add_symlink("/proc/self", &id.to_string());
        self.file_system.proc_directory = self.add_directory("/proc");
        let directory = self.file_system.add_process_directory(id);
        let root = self.add_directory(&format!("/proc/{id}"));
        self.file_system.nodes[root].is_protected = self.file_system.has_image;
        directory
    }

    /// Adds the generated files with an index in `range`.
    fn add_generated_files(&mut self, range: impl RangeBounds<u16>) {
        let files = (0..).zip(iterate_files()).filter(|(index, _)| range.contains(index));
        for (index, (directory, name, _)) in files {
            if self.file_system.has_image && directory == "/etc" && IMAGE_FILES.contains(&name) {
                continue;
            }
            let kind = NodeKind::Generated(GeneratedFile {
                index,
                process: self.file_system.first_process_id,
                thread: None,
            });
            self.add_node(&format!("{directory}/{name}"), kind, 0o444);
        }
    }

    fn add_home_directory(&mut self) -> NodeId {
        let home = self.add_directory(HOME_DIRECTORY);
        let owner = self.file_system.user.get_owner();
        let node = &mut self.file_system.nodes[home];
        (node.owner, node.is_protected) = (owner, false);
        node.reference_count += 1;
        home
    }

    /// Starts in the root directory, and lets root change the directories that a container can.
    fn prepare_image_root(&mut self) -> NodeId {
        self.file_system.nodes[ROOT_NODE].reference_count += 1;
        for path in ["", "/etc", "/dev", "/dev/shm"] {
            let directory = self.add_directory(path);
            self.file_system.nodes[directory].is_protected = false;
        }
        ROOT_NODE
    }
}

impl FileSystem {
    /// Returns the file system, and the working directory and `/proc` directory of the first process.
    pub fn new(
        program: &ProgramSpec,
        version: MachineVersion,
        start_time: WallTime,
    ) -> (Self, NodeId, ProcessDirectory) {
        let (owner, has_image) = (program.user.get_owner(), program.image.is_some());
        let host_directory = program.working_directory.as_ref().filter(|_| !has_image);
        let owned_paths = || program.read_paths.iter().chain(host_directory);
        let is_indirect = |path: &String| {
            path.split_terminator('/').skip(1).any(|name| matches!(name, "" | "." | ".."))
        };
        let mut builder = Builder {
            has_indirect_path: version >= MachineVersion::Third
                && program.working_directory.iter().chain([&program.program]).any(is_indirect),
            file_system: Self {
                first_process_id: get_first_process_id(program),
                user: program.user.clone(),
                has_image,
                has_whole_extents: version < MachineVersion::Third,
                host: HostCache::new(owned_paths(), owner, version),
                ..Self::default()
            },
            declared_paths: owned_paths().chain([&program.program]).collect(),
            start_time,
        };
        for (kind, permissions, is_owned) in [
            (NodeKind::new_directory(Some(b"/".to_vec())), 0o755, false),
            (NodeKind::Socket(None), 0o777, true),
            (NodeKind::Anonymous, 0o600, true),
        ] {
            let node = Node { link_count: 1, ..builder.create_node(kind, permissions) };
            let node = if is_owned { node.with_owner(owner) } else { node };
            builder.file_system.nodes.insert(node);
        }
        let working_directory = match has_image {
            true => builder.prepare_image_root(),
            false => builder.add_home_directory(),
        };
        let process_directory = builder.add_process_directory();
        for path in if has_image { &["/dev/shm"][..] } else { &TEMPORARY_DIRECTORIES } {
            let directory = builder.add_directory(path);
            builder.file_system.nodes[directory].permissions = 0o1777;
        }
        for (path, device) in DEVICES {
            builder.add_node(path, NodeKind::Device(device), 0o666);
        }
        for (path, target) in SYMLINKS {
            builder.add_symlink(path, target);
        }
        builder.add_generated_files(..FIRST_FILE_COUNT);
        if version > MachineVersion::First {
            builder.add_symlink("/proc/self/net", "../net");
            builder.file_system.list_incomplete_directories();
        }
        (builder.file_system, working_directory, process_directory)
    }

    fn expand_process_path(&self, path: &str) -> String {
        path.replace("/proc/self", &format!("/proc/{}", self.first_process_id))
    }

    /// Finds the deepest existing ancestor of each directory of the system files.
    fn list_incomplete_directories(&mut self) {
        for path in SYSTEM_FILES.iter().flat_map(|(paths, _)| *paths) {
            let path = self.expand_process_path(path);
            let ancestors = path.split('/').skip(1).scan(ROOT_NODE, |directory, name| {
                *directory = self.find_cached_entry(*directory, name.as_bytes())?;
                Some(*directory)
            });
            self.incomplete_directories.extend(ancestors.last());
        }
        self.incomplete_directories.sort();
        self.incomplete_directories.dedup();
    }

    /// Adds the system files if one of them could be the entry `name` of `directory`, or any entry for
    /// `None`. Few programs read them, and they would double the state of the others.
    pub fn complete_directory(&mut self, directory: NodeId, name: Option<&[u8]>, time: WallTime) {
        if self.incomplete_directories.contains(&directory)
            && name.is_none_or(|name| self.find_cached_entry(directory, name).is_none())
        {
            self.incomplete_directories.clear();
            let file_system = std::mem::take(self);
            let mut builder = Builder {
                file_system,
                declared_paths: Vec::new(),
                has_indirect_path: false,
                start_time: time,
            };
            builder.add_generated_files(FIRST_FILE_COUNT..);
            *self = builder.file_system;
        }
    }
}
