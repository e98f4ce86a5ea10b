//! The directories of the processes in `/proc`. Their entries are created when a path or a listing needs them.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::files::Owner;
use understudy_protocol::log::MachineVersion;

use super::generated::{GeneratedFile, find_thread_file, iterate_files};
use super::node::{EXECUTABLE_DESCRIPTOR, Node, NodeId, NodeKind};
use super::tree::FileSystem;
use crate::context::Context;
use crate::guest::{ProcessId, ThreadId};

/// The files of a thread besides its name. Most show the state of the whole process.
const THREAD_FILES: [&str; 6] = ["cmdline", "fd", "maps", "stat", "statm", "status"];

/// The nodes of `/proc/N` that follow the state of the process. Each is a counted reference.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProcessDirectory {
    root: NodeId,
    executable_link: NodeId,
    descriptor_directory: NodeId,
    task_directory: NodeId,
}

impl ProcessDirectory {
    fn list_nodes(self) -> [NodeId; 4] {
        [self.executable_link, self.descriptor_directory, self.task_directory, self.root]
    }
}

fn parse_number(name: &[u8]) -> Option<u32> {
    str::from_utf8(name).ok()?.parse().ok()
}

fn create_symlink(target: impl Into<Vec<u8>>) -> NodeKind {
    NodeKind::Symlink(ByteBuf::from(target))
}

impl FileSystem {
    /// Adds a node of root with the time of `parent`.
    fn add_virtual_node(
        &mut self,
        parent: NodeId,
        name: &str,
        kind: NodeKind,
        permissions: u16,
    ) -> NodeId {
        let node = Node::new(kind, permissions, self.nodes[parent].modified);
        self.add_node(parent, name.as_bytes(), node)
    }

    /// Adds `/proc/<id>` without its generated files and constant links.
    pub(super) fn add_process_directory(&mut self, id: ProcessId) -> ProcessDirectory {
        let create_directory = || NodeKind::new_directory(None);
        let root =
            self.add_virtual_node(self.proc_directory, &id.to_string(), create_directory(), 0o555);
        self.add_virtual_node(root, "comm", NodeKind::ThreadName(id), 0o666);
        self.add_virtual_node(root, "cwd", NodeKind::DescriptorLink(id, libc::AT_FDCWD), 0o777);
        let directory = ProcessDirectory {
            root,
            executable_link: self.add_virtual_node(root, "exe", create_symlink(""), 0o777),
            descriptor_directory: self.add_virtual_node(root, "fd", create_directory(), 0o555),
            task_directory: self.add_virtual_node(root, "task", create_directory(), 0o555),
        };
        for node in directory.list_nodes() {
            self.nodes[node].reference_count += 1;
        }
        directory
    }

    fn add_child_directory(&mut self, id: ProcessId) -> ProcessDirectory {
        let directory = self.add_process_directory(id);
        for (name, target) in [("root", "/"), ("net", "../net")] {
            self.add_virtual_node(directory.root, name, create_symlink(target), 0o777);
        }
        for (index, (_, name, _)) in
            (0..).zip(iterate_files()).filter(|(_, file)| file.0 == "/proc/self")
        {
            let kind = NodeKind::Generated(GeneratedFile { index, process: id, thread: None });
            self.add_virtual_node(directory.root, name, kind, 0o444);
        }
        directory
    }

    fn add_thread_directory(
        &mut self,
        parent: NodeId,
        (id, thread): (ProcessId, ThreadId),
        has_files: bool,
    ) {
        let parent = self.add_virtual_node(
            parent,
            &thread.to_string(),
            NodeKind::new_directory(None),
            0o555,
        );
        self.add_virtual_node(parent, "comm", NodeKind::ThreadName(thread), 0o666);
        for name in THREAD_FILES {
            match find_thread_file(name, id, thread).filter(|_| has_files) {
                Some(file) => self.add_virtual_node(parent, name, NodeKind::Generated(file), 0o444),
                None => self.add_virtual_node(
                    parent,
                    name,
                    create_symlink(format!("../../{name}")),
                    0o777,
                ),
            };
        }
    }
}

impl Context<'_> {
    /// Brings `directory` up to date if it is in `/proc`: all its entries, or only `name`. Other directories get
    /// the system files, if they lack them.
    pub(super) fn refresh_process_directory(&mut self, directory: NodeId, name: Option<&[u8]>) {
        if directory == self.kernel.file_system.proc_directory {
            self.refresh_process_list(name);
        }
        let owner = self.kernel.process.iterate_entries().find_map(|(id, process)| {
            Some((
                id,
                process,
                process.directory.filter(|it| it.list_nodes().contains(&directory))?,
            ))
        });
        match owner {
            Some((id, process, nodes)) if directory == nodes.descriptor_directory => {
                let descriptors = process.descriptors.iterate_entries().map(|(number, _)| number);
                for number in self.refresh_numbered_entries(directory, descriptors.collect(), name)
                {
                    let kind = NodeKind::DescriptorLink(id, number as i32);
                    self.kernel.file_system.add_virtual_node(
                        directory,
                        &number.to_string(),
                        kind,
                        0o777,
                    );
                }
            }
            Some((id, _, nodes)) if directory == nodes.task_directory => {
                let threads = self.guest.get_process_statistics(id).unwrap_or_default().thread_ids;
                let has_files = self.kernel.machine_version > MachineVersion::First;
                for thread in self.refresh_numbered_entries(directory, threads, name) {
                    self.kernel.file_system.add_thread_directory(
                        directory,
                        (id, thread),
                        has_files,
                    );
                }
            }
            Some((id, process, nodes)) => {
                let link = match process.executable {
                    Some(_) => NodeKind::DescriptorLink(id, EXECUTABLE_DESCRIPTOR),
                    None => NodeKind::Symlink(process.executable_path.clone()),
                };
                self.kernel.file_system.nodes[nodes.executable_link].kind = link;
            }
            None => {}
        }
        let time = self.guest.get_wall_time();
        self.kernel.file_system.complete_directory(directory, name, time);
    }

    /// Points `/proc/self` at the caller, and adds the directories of all processes or of the process `name`.
    fn refresh_process_list(&mut self, name: Option<&[u8]>) {
        let (file_system, processes) = (&mut self.kernel.file_system, &mut self.kernel.process);
        if let Some(link) = file_system.find_cached_entry(file_system.proc_directory, b"self") {
            file_system.nodes[link].kind = create_symlink(processes.get_selected_id().to_string());
        }
        let requested_id = name.map(parse_number);
        for (id, process) in processes.iterate_entries_mut() {
            if requested_id.is_none_or(|requested_id| requested_id == Some(id)) {
                let directory =
                    process.directory.get_or_insert_with(|| file_system.add_child_directory(id));
                let credentials = &process.credentials;
                file_system.nodes[directory.root].owner = Owner {
                    user_id: credentials.user_ids.effective,
                    group_id: credentials.group_ids.effective,
                };
            }
        }
    }

    /// Removes the entries of `directory` that are not among the ascending `numbers`. Returns those of `numbers`
    /// that it lacks: all of them, or only `name`.
    fn refresh_numbered_entries(
        &mut self,
        directory: NodeId,
        mut numbers: Vec<u32>,
        name: Option<&[u8]>,
    ) -> Vec<u32> {
        self.remove_entries(directory, &|name| {
            parse_number(name).is_none_or(|number| numbers.binary_search(&number).is_err())
        });
        let (file_system, requested_number) = (&self.kernel.file_system, name.map(parse_number));
        numbers.retain(|&number| {
            requested_number.is_none_or(|requested| requested == Some(number))
                && file_system.find_cached_entry(directory, number.to_string().as_bytes()).is_none()
        });
        numbers
    }

    pub fn remove_process_directory(&mut self, id: ProcessId, directory: ProcessDirectory) {
        let name = id.to_string();
        self.remove_entries(self.kernel.file_system.proc_directory, &|other| {
            other == name.as_bytes()
        });
        directory.list_nodes().into_iter().for_each(|node| self.release_node(node));
    }

    /// Removes the entries of `directory` that `is_removed` selects, with all that they contain.
    fn remove_entries(&mut self, directory: NodeId, is_removed: &dyn Fn(&[u8]) -> bool) {
        let Ok(content) = self.kernel.file_system.get_directory(directory) else { return };
        let entries = content.entries.iter().filter(|(name, _)| is_removed(name));
        for (name, id) in entries.map(|(name, &id)| (name.clone(), id)).collect::<Vec<_>>() {
            self.remove_entries(id, &|_| true);
            if self.kernel.file_system.nodes[id].is_directory() {
                self.kernel.reparent_open_entries(id, directory);
            }
            self.kernel.file_system.unlink_node(directory, &name, id);
            self.free_unused_node(id);
        }
    }
}
