//! The core file of the latest crash: a written file that is in no directory.

use understudy_protocol::crash::CORE_FILE_PATH;

use super::data::FileData;
use super::export::{WrittenEntry, WrittenKind};
use super::mapping::FileHandle;
use super::node::{Node, NodeId, NodeKind, convert_wall_time};
use crate::guest::Guest;
use crate::kernel::Kernel;

/// It holds the secrets of the process.
const CORE_FILE_PERMISSIONS: u16 = 0o600;

impl Kernel {
    /// Empties the core file, and frees its memory.
    pub fn clear_core_file(&mut self, guest: &mut dyn Guest) {
        let node = self.ensure_core_node(guest);
        self.file_system.get_data_mut(node).set_size(guest, 0);
    }

    /// Appends `bytes` to the core file. Returns false if the memory limit does not allow that.
    pub fn extend_core_file(&mut self, guest: &mut dyn Guest, bytes: &[u8]) -> bool {
        let node = self.ensure_core_node(guest);
        let size = self.file_system.get_data(node).size;
        self.file_system.write_data(guest, node, size, bytes).is_ok()
    }

    fn ensure_core_node(&mut self, guest: &mut dyn Guest) -> NodeId {
        let file_system = &mut self.file_system;
        *file_system.core_node.get_or_insert_with(|| {
            let kind = NodeKind::Regular(FileData::default());
            let now = convert_wall_time(guest.get_wall_time());
            file_system.nodes.insert(Node::new(kind, CORE_FILE_PERMISSIONS, now))
        })
    }

    /// Adds the core file to `entries`, unless it is empty or the program has used its path.
    pub(super) fn list_core_file(&self, entries: &mut Vec<WrittenEntry>) {
        let Some(id) = self.file_system.core_node else { return };
        let (path, size) = (CORE_FILE_PATH.as_bytes(), self.file_system.get_data(id).size);
        let uses_path = |entry: &WrittenEntry| {
            entry.path.strip_prefix(path).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
        };
        if size > 0 && !entries.iter().any(uses_path) {
            let Node { permissions, modified, .. } = self.file_system.nodes[id];
            let kind = WrittenKind::Regular { handle: FileHandle(id), size };
            entries.push(WrittenEntry { path: path.into(), permissions, modified, kind });
        }
    }
}
