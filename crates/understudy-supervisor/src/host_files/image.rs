//! Capturing the files of a match whose root is an image. Its read paths cover the image like mounts.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use understudy_protocol::files::index::TreeIndex;
use understudy_protocol::files::{
    Declaration, FileKind, FileMetadata, FileResult, PathSource, ResolvedPaths,
};
use understudy_protocol::program::{ImageSpec, ProgramSpec};

use super::HostFiles;
use crate::host_paths::convert_path;
use crate::visibility::CaptureScope;
use crate::{ContentCache, LazyFiles, Progress, SystemFiles};

fn reject_path(path: &str, reason: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidInput,
        format!("cannot show {path} in the image: {reason}"),
    )
}

/// Returns the path without symbolic links that `read_path` leads to in the image. It adds the directories
/// on the way there to `ancestors`.
fn find_mount_point(
    index: TreeIndex<'_>,
    read_path: &str,
    ancestors: &mut BTreeMap<PathBuf, FileMetadata>,
) -> io::Result<PathBuf> {
    let components = index.resolve_path(read_path.as_bytes()).unwrap_or_default();
    let Some((last, parents)) = components.split_last() else {
        return Err(reject_path(read_path, "it leads to the root, or into a loop"));
    };
    if matches!(&components[0].name[..], b"dev" | b"proc" | b"sys") {
        return Err(reject_path(read_path, "the match has its own /dev, /proc and /sys"));
    }
    let mut path = PathBuf::from("/");
    for component in parents {
        let metadata = match component.node.and_then(|node| index.get_entry(node)) {
            Some(entry) => entry.metadata,
            None => FileMetadata { permissions: 0o755, ..ancestors[Path::new("/")].clone() },
        };
        path.push(convert_path(&component.name));
        if metadata.kind != FileKind::Directory {
            return Err(reject_path(read_path, format_args!("{} is a file", path.display())));
        }
        ancestors.insert(path.clone(), metadata);
    }
    Ok(path.join(convert_path(&last.name)))
}

impl SystemFiles {
    /// Puts the index of `image` and the read paths of `program` in `cache`. Returns the results that answer
    /// the first requests of the match, and the source of the others. The store of `cache` holds the image.
    pub fn capture_image(
        &self,
        program: &ProgramSpec,
        image: &ImageSpec,
        cache: &Arc<ContentCache>,
        is_recorded: bool,
        progress: &Progress,
    ) -> io::Result<(Vec<FileResult>, LazyFiles)> {
        let missing_index =
            || io::Error::other(format!("the index of image {} is damaged", image.digest));
        if !cache.import_original(&image.tree, progress)? {
            return Err(missing_index());
        }
        let tree = self.open_tree(&image.tree, cache)?;
        let root = tree.get_index().get_entry(0).ok_or_else(missing_index)?;
        let mut ancestors = BTreeMap::from([(PathBuf::from("/"), root.metadata)]);
        let mut mounts = BTreeMap::new();
        for path in &program.read_paths {
            mounts.insert(find_mount_point(tree.get_index(), path, &mut ancestors)?, path);
        }
        let is_covered = |path: &Path| path.ancestors().skip(1).any(|it| mounts.contains_key(it));
        ancestors.retain(|path, _| !mounts.contains_key(path) && !is_covered(path));

        let encode_path = |path: &PathBuf| path.as_os_str().as_bytes().to_vec();
        let owned_paths = mounts.keys().map(|path| encode_path(path).into()).collect();
        let paths = ResolvedPaths { owned_paths, merged_directories: Vec::new() };
        let mut results = vec![FileResult::ResolvedPaths(Box::new(paths))];
        for (mount_point, read_path) in mounts.iter().filter(|(path, _)| !is_covered(path)) {
            let target =
                std::fs::canonicalize(read_path).map_err(|it| reject_path(read_path, it))?;
            let read_paths = vec![(*read_path).clone()];
            let declared = ProgramSpec { read_paths, ..ProgramSpec::new("", Vec::new()) };
            let mut visibility = self.create_visibility(Some(&[])).with_program(&declared);
            visibility.hide_path(cache.get_directory());
            let files = HostFiles {
                visibility,
                plan: [(target, CaptureScope::Whole)].into(),
                tree: tree.clone(),
                store: self.get_scan_store().clone(),
                cache: cache.clone(),
            };
            for mut result in files.capture_declared_paths(is_recorded, progress)? {
                if let FileResult::Declaration(declaration) = &mut result {
                    declaration.path = encode_path(mount_point);
                }
                results.push(result);
            }
        }
        // The declaration of the root is the last.
        results.extend(ancestors.into_iter().rev().map(|(path, metadata)| {
            let (path, source) = (encode_path(&path), PathSource::LazyTree(image.tree.clone()));
            FileResult::Declaration(Box::new(Declaration { path, metadata, source }))
        }));
        Ok((results, LazyFiles::new(tree)))
    }
}
