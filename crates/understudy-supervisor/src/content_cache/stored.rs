//! Importing the files of images from the store of this host.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;

use understudy_protocol::files::ContentReference;
use understudy_protocol::files::store::ContentStore;

use super::import::{ImportKey, copy_bytes};
use super::{ContentCache, TEMPORARY_PREFIX};
use crate::Progress;

impl ContentCache {
    /// Makes `store` a source of originals. A cache has at most one.
    pub fn attach_store(&self, store: Arc<dyn ContentStore>) {
        self.store.set(store).expect("the cache has no store yet");
    }

    /// Returns whether the store has supplied `reference`.
    pub(super) fn import_stored(
        &self,
        reference: &ContentReference,
        progress: &Progress,
    ) -> io::Result<bool> {
        let ContentReference { hash, size, .. } = *reference;
        let Some(store) = self.store.get() else { return Ok(false) };
        let Some(location) = store.find_location(&hash) else { return Ok(false) };
        let key = ImportKey::Stored(hash);
        let import = self.import_once(key, size, Some(hash), progress, |entry, progress| {
            let mut file = match File::open(&location.path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    return Ok((Vec::new(), false));
                }
                result => result?,
            };
            // A large file can have gigabytes, so the entry shares its blocks where that is possible.
            let create_link =
                |path: &_| fs::hard_link(&location.path, path).and_then(|()| File::open(path));
            if location.blob == hash
                && let Ok(link) = tempfile::Builder::new()
                    .prefix(TEMPORARY_PREFIX)
                    .make_in(&self.directory, create_link)
            {
                (entry.file, entry.is_linked) = (link, true);
            }
            file.seek(SeekFrom::Start(location.offset))?;
            copy_bytes(file.take(size), entry, progress)?;
            Ok((Vec::new(), entry.get_identity() == (hash, size)))
        })?;
        if import.identity.0 != hash {
            store.report_damage(&location.blob);
        }
        Ok(import.identity.0 == hash)
    }
}
