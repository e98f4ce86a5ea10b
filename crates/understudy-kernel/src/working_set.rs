//! The memory that the next step will probably touch.

use understudy_protocol::prefetch::PrefetchList;

use crate::kernel::Kernel;
use crate::open_file::Object;

/// The files that are listed. A server creates its listeners and epoll instances early.
const MAX_FILE_COUNT: usize = 16;

impl Kernel {
    /// Adds the state that waking a thread, receiving an input and sending an update touch.
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_value(self);
        self.process.list_working_set(list);
        list.add_slice(self.process.descriptors.get_slots());
        list.add_slice(&self.scratch[..0]);
        self.waits.list_working_set(list);
        self.network.list_working_set(list);
        // `self.files` also has an entry for every mapped file.
        let files =
            self.process.descriptors.iterate_entries().map(|(_, entry)| &self.files[entry.file]);
        for file in
            files.filter(|file| !matches!(file.object, Object::Node(_))).take(MAX_FILE_COUNT)
        {
            list.add_value(file);
            list.add_slice(&file.waiters);
            list.add_slice(&file.registrations);
            match &file.object {
                Object::Socket(socket) => socket.list_working_set(list),
                Object::Epoll(epoll) => epoll.list_working_set(list),
                _ => {}
            }
        }
    }
}
