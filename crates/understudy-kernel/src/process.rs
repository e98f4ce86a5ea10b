//! The state that each process has by itself. Open files and nodes are shared.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::log::MachineVersion;

use crate::context::Context;
use crate::credentials::Credentials;
use crate::descriptors::Descriptor;
use crate::fs::mapping::MappableFile;
use crate::fs::node::NodeId;
use crate::fs::process_directory::ProcessDirectory;
use crate::guest::{Guest, ProcessId};
use crate::identity::MAX_DESCRIPTOR_COUNT;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::slab::Slab;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ProcessFiles {
    pub descriptors: Slab<Descriptor>,
    pub descriptor_limit: u32,
    /// A counted reference.
    pub working_directory: NodeId,
    pub umask: u16,
    pub credentials: Credentials,
    /// The soft limit of `RLIMIT_FSIZE`.
    pub file_size_limit: u64,
    /// The target of `/proc/self/exe`, from machine version 5. It is a counted reference.
    pub executable: Option<FileId>,
    /// That target without `executable`.
    pub executable_path: ByteBuf,
    /// `None` until a path leads into it.
    pub directory: Option<ProcessDirectory>,
}

impl Kernel {
    /// Makes later calls act on the process `id`.
    pub fn select_process(&mut self, id: ProcessId) {
        self.process.select_entry(id);
        self.process.credentials.update_file_user(&mut self.file_system.user);
    }

    /// Adds the process `id` as a copy of the selected one.
    pub fn copy_process(&mut self, id: ProcessId) {
        let child = ProcessFiles { directory: None, ..self.process.clone() };
        let files = child.descriptors.iterate_entries().map(|(_, descriptor)| descriptor.file);
        for file in files.chain(child.executable) {
            self.files[file].reference_count += 1;
        }
        self.file_system.nodes[child.working_directory].reference_count += 1;
        self.process.insert_entry(id, child);
    }

    /// Closes the close-on-exec descriptors of the selected process, forgets its threads, and points
    /// `/proc/self/exe` at `executable_path`. Call it for the first program too.
    pub fn commit_exec(&mut self, guest: &mut dyn Guest, executable_path: &[u8]) {
        self.remove_own_threads(guest);
        self.process.executable_path = ByteBuf::from(executable_path);
        self.change_credentials(Credentials::apply_exec);
        Context::new(self, guest).close_descriptors(|_, descriptor| descriptor.closes_on_exec);
    }

    /// Makes `/proc/self/exe` follow `file`, from [`Self::open_executable`], through renames and its removal. Call it
    /// before [`Self::commit_exec`] closes a descriptor that may be the last reference.
    pub fn keep_executable(&mut self, guest: &mut dyn Guest, file: &MappableFile) {
        let entry = file.entry.clone().filter(|_| self.machine_version >= MachineVersion::Fifth);
        let file = entry.map(|(node, it)| self.create_file(Object::Node(*it), node, libc::O_PATH));
        self.replace_executable(guest, file);
    }

    fn replace_executable(&mut self, guest: &mut dyn Guest, file: Option<FileId>) {
        if let Some(previous) = std::mem::replace(&mut self.process.executable, file) {
            Context::new(self, guest).release_file(previous);
        }
    }

    /// Closes every descriptor of the selected process and forgets its threads, as its exit does.
    pub fn close_process(&mut self, guest: &mut dyn Guest) {
        self.remove_own_threads(guest);
        Context::new(self, guest).close_descriptors(|_, _| true);
        self.replace_executable(guest, None);
    }

    /// Closes the descriptors of all processes, which ends the TCP connections of players.
    pub fn close_all_descriptors(&mut self, guest: &mut dyn Guest) {
        let selected_id = self.process.get_selected_id();
        for id in self.process.get_ids().to_vec() {
            self.select_process(id);
            self.close_process(guest);
        }
        self.select_process(selected_id);
    }

    /// Removes the closed process `id`, which is not selected.
    pub fn remove_process(&mut self, guest: &mut dyn Guest, id: ProcessId) {
        let Some(process) = self.process.remove_entry(id) else { return };
        let mut context = Context::new(self, guest);
        context.release_node(process.working_directory);
        if let Some(directory) = process.directory {
            context.remove_process_directory(id, directory);
        }
    }

    /// Sets the soft limit of `RLIMIT_NOFILE` for the process `id`.
    pub fn set_descriptor_limit(&mut self, id: ProcessId, limit: u64) {
        if let Some(process) = self.process.get_mut(id) {
            process.descriptor_limit = limit.min(MAX_DESCRIPTOR_COUNT.into()) as u32;
        }
    }

    /// Sets the soft limit of `RLIMIT_FSIZE` for the process `id`. It has no effect before machine version 5.
    pub fn set_file_size_limit(&mut self, id: ProcessId, limit: u64) {
        if let Some(process) = self.process.get_mut(id)
            && self.machine_version >= MachineVersion::Fifth
        {
            process.file_size_limit = limit;
        }
    }

    /// Returns the credentials of the selected process.
    pub fn get_credentials(&self) -> &Credentials {
        &self.process.credentials
    }

    /// Returns the credentials of the process `id`.
    pub fn find_credentials(&self, id: ProcessId) -> Option<&Credentials> {
        self.process.get(id).map(|process| &process.credentials)
    }

    /// Applies `change` to the credentials of the selected process.
    pub fn change_credentials<T>(&mut self, change: impl FnOnce(&mut Credentials) -> T) -> T {
        let result = change(&mut self.process.credentials);
        self.process.credentials.update_file_user(&mut self.file_system.user);
        result
    }
}

impl Context<'_> {
    /// Makes `signal` pending for the calling thread.
    pub fn raise_signal(&mut self, signal: i32) {
        self.guest.raise_signal(signal, self.kernel.process.credentials.user_ids.real);
    }
}
