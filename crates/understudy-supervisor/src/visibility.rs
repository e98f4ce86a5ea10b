//! The policy that decides which host paths a match may see.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;
use understudy_protocol::files::{FileKind, FileMetadata, ResolvedPaths, VIRTUAL_DIRECTORIES};
use understudy_protocol::program::ProgramSpec;

use crate::host_paths::{convert_inode_metadata, convert_path};
use crate::interpreter::find_interpreter;

/// The libraries and runtimes of the system. Only what every user may read is visible in them.
const SYSTEM_PATHS: &[&str] = &[
    "/bin",
    "/lib",
    "/lib32",
    "/lib64",
    "/sbin",
    "/usr/bin",
    "/usr/games",
    "/usr/lib",
    "/usr/lib32",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/sbin",
    "/usr/share",
    "/usr/local/bin",
    "/usr/local/games",
    "/usr/local/lib",
    "/usr/local/lib64",
    "/usr/local/libexec",
    "/usr/local/share",
    "/etc/alternatives",
    "/etc/crypto-policies",
    "/etc/gai.conf",
    "/etc/ld.so.cache",
    "/etc/locale.alias",
    "/etc/localtime",
    "/etc/mime.types",
    "/etc/os-release",
    "/etc/protocols",
    "/etc/services",
    "/etc/ssl/certs",
    "/etc/ssl/openssl.cnf",
    "/etc/timezone",
];
/// The directories that are not made of stored files. A match has its own.
const VIRTUAL_FILE_SYSTEMS: &[&str] = &["/dev", "/sys"];
/// The name prefixes of the directories in `/etc` that belong to language runtimes.
const RUNTIME_CONFIGURATION_PREFIXES: &[&str] = &["java", "mono", "perl", "python"];
/// The entries of `PREFIX` that belong to the installation of an executable in `PREFIX/bin`.
const INSTALLATION_ENTRIES: &[&str] = &["lib", "lib64", "libexec", "pyvenv.cfg"];
/// Further entries of a Java installation, which the first one identifies.
const JAVA_INSTALLATION_ENTRIES: &[&str] = &["release", "conf"];
/// The limits of Linux on symbolic links in one path and on nested `#!` interpreters.
const MAX_SYMLINK_COUNT: usize = 40;
const MAX_INTERPRETER_DEPTH: usize = 5;

/// How much of a path a match may see.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// Nothing.
    Hidden,
    /// A directory or symbolic link on the way to a visible path.
    Traversal,
    /// All of it, if every user may read it.
    IfWorldReadable,
    /// All of it.
    Full,
}

/// All paths in the sets are free of symbolic links before their last component.
#[derive(Debug, Clone, Default)]
pub(crate) struct Visibility {
    /// What the hidden paths led to at the start. A later secret is in no tree.
    hidden_trees: BTreeSet<PathBuf>,
    /// The paths that the operator has named, and the installation of the program.
    declared_trees: BTreeSet<PathBuf>,
    /// The interpreters and their installations. The untrusted program names them, so only what every
    /// user may read is visible in them.
    interpreter_trees: BTreeSet<PathBuf>,
    system_trees: BTreeSet<PathBuf>,
    /// The system trees, and the paths on the way to them.
    system_paths: BTreeSet<PathBuf>,
    /// The declared trees, the interpreter trees and the working directory, and the paths on the way to them.
    traversed_paths: BTreeSet<PathBuf>,
    /// The successive names of the read paths and of the working directory.
    owned_paths: BTreeSet<PathBuf>,
}

/// How much of a path a match captures when it starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CaptureScope {
    /// All of it.
    Whole,
    /// Its metadata. All that is visible in it is captured separately.
    Traversal,
    /// Its metadata. Its further entries are those of the system tree.
    System,
}

/// The paths that make up a tree, each with its scope.
pub(crate) type CapturePlan = BTreeMap<PathBuf, CaptureScope>;

pub(crate) fn is_in_plan(plan: &CapturePlan, path: &Path) -> bool {
    plan.contains_key(path) || path.ancestors().any(|it| plan.get(it) == Some(&CaptureScope::Whole))
}

impl Visibility {
    /// Returns what every program may see. `system_paths` replaces the system paths of this host.
    pub fn for_system<'a>(
        system_paths: Option<&[PathBuf]>,
        hidden_paths: impl Iterator<Item = &'a Path>,
    ) -> Self {
        let mut visibility = Self::default();
        visibility.traversed_paths.insert("/".into());
        hidden_paths.for_each(|path| visibility.hide_path(path));
        let runtime_configurations =
            fs::read_dir("/etc").into_iter().flatten().flatten().filter(|entry| {
                let name = entry.file_name();
                RUNTIME_CONFIGURATION_PREFIXES
                    .iter()
                    .any(|prefix| name.as_bytes().starts_with(prefix.as_bytes()))
            });
        let host_paths = SYSTEM_PATHS.iter().map(PathBuf::from);
        let host_paths = host_paths.chain(runtime_configurations.map(|entry| entry.path()));
        for path in system_paths.map_or_else(|| host_paths.collect(), <[_]>::to_vec) {
            let target = visibility.traverse_path(&path).pop();
            visibility.system_trees.extend(target);
        }
        visibility.system_paths =
            std::mem::replace(&mut visibility.traversed_paths, ["/".into()].into());
        visibility
    }

    /// Adds what `program` may see beside the system.
    pub fn with_program(&self, program: &ProgramSpec) -> Self {
        let mut visibility = self.clone();
        for path in &program.read_paths {
            let aliases = visibility.declare_path(Path::new(path), Access::Full);
            visibility.owned_paths.extend(aliases);
        }
        if let Some(directory) = &program.working_directory {
            let aliases = visibility.traverse_path(Path::new(directory));
            visibility.owned_paths.extend(aliases);
        }
        let search_path = program.environment.iter().rfind(|(name, _)| name == "PATH");
        let search_path = search_path.map_or("", |(_, value)| value);
        visibility.declare_executable(Path::new(&program.program), search_path, 0);
        visibility
    }

    /// Hides what `path` leads to now.
    pub fn hide_path(&mut self, path: &Path) {
        self.hidden_trees.extend(fs::canonicalize(path).or_else(|_| std::path::absolute(path)));
    }

    pub fn get_access(&self, path: &Path) -> Access {
        let is_within =
            |trees: &BTreeSet<PathBuf>| path.ancestors().any(|tree| trees.contains(tree));
        if is_within(&self.hidden_trees) {
            Access::Hidden
        } else if is_within(&self.declared_trees) {
            Access::Full
        } else if is_within(&self.system_trees) || is_within(&self.interpreter_trees) {
            Access::IfWorldReadable
        } else if self.traversed_paths.contains(path) || self.system_paths.contains(path) {
            Access::Traversal
        } else {
            Access::Hidden
        }
    }

    fn is_in_system_tree(&self, path: &Path) -> bool {
        path.ancestors().any(|tree| self.system_trees.contains(tree))
    }

    /// Returns whether `path` is in a system tree or on the way to one.
    pub fn is_system_path(&self, path: &Path) -> bool {
        self.system_paths.contains(path) || self.is_in_system_tree(path)
    }

    /// Like [`Self::get_access`] for a `path` whose parent has `parent_access`.
    pub fn get_child_access(&self, path: &Path, parent_access: Access) -> Access {
        match parent_access {
            _ if self.hidden_trees.contains(path) => Access::Hidden,
            Access::Full => Access::Full,
            Access::IfWorldReadable if self.declared_trees.contains(path) => Access::Full,
            Access::IfWorldReadable => Access::IfWorldReadable,
            _ => self.get_access(path),
        }
    }

    /// Returns an interpreter, or a part of its installation, that is invisible only because some
    /// users may not read it.
    pub fn find_private_interpreter(&self) -> Option<&Path> {
        self.interpreter_trees.iter().map(PathBuf::as_path).find(|path| {
            self.get_access(path) == Access::IfWorldReadable
                && path.metadata().is_ok_and(|metadata| metadata.mode() & libc::S_IROTH == 0)
        })
    }

    pub fn get_resolved_paths(&self) -> ResolvedPaths {
        let encode_path = |path: &PathBuf| path.as_os_str().as_bytes().to_vec().into();
        let resolve_directory = |directory: &&str| {
            let target = fs::canonicalize(directory).ok()?;
            (self.traversed_paths.contains(&target))
                .then(|| (directory.to_string(), encode_path(&target)))
        };
        ResolvedPaths {
            owned_paths: self.owned_paths.iter().map(encode_path).collect(),
            merged_directories: VIRTUAL_DIRECTORIES.iter().filter_map(resolve_directory).collect(),
        }
    }

    /// Returns a value that identifies the paths of `plan` without the hidden ones.
    pub fn hash_scope(&self, plan: &CapturePlan) -> [u8; 32] {
        let hidden_trees: Vec<_> =
            self.hidden_trees.iter().filter(|path| is_in_plan(plan, path)).collect();
        blake3::hash(format!("{plan:?} {hidden_trees:?}").as_bytes()).into()
    }

    /// Returns the paths of the system tree.
    pub fn plan_system_tree(&self) -> CapturePlan {
        let get_scope = |path: &PathBuf| match self.system_trees.contains(path) {
            true => (path.clone(), CaptureScope::Whole),
            false => (path.clone(), CaptureScope::Traversal),
        };
        self.system_paths.iter().map(get_scope).collect()
    }

    /// Returns what the read paths that are or contain system directories show beside the system tree.
    /// `private_paths` are the entries that the system tree omits for their permissions.
    pub fn list_system_additions(&self, private_paths: &[Vec<u8>]) -> BTreeSet<PathBuf> {
        let is_declared = |path: &Path| self.get_access(path) == Access::Full;
        let directories = self.system_paths.iter().filter(|path| {
            is_declared(path) && !self.is_in_system_tree(path) && !path.is_symlink()
        });
        let entries = directories.flat_map(fs::read_dir).flatten().flatten();
        let paths = entries
            .map(|entry| entry.path())
            .chain(private_paths.iter().map(|path| convert_path(path).to_owned()));
        paths.filter(|path| is_declared(path) && self.is_copyable(path)).collect()
    }

    /// Returns the read paths that are system directories, or directories in one that lead to a system path.
    pub fn list_declared_system_directories(&self) -> impl Iterator<Item = &PathBuf> {
        self.owned_paths.intersection(&self.declared_trees).filter(|path| {
            self.get_access(path) == Access::Full
                && self.is_in_system_tree(path)
                && !self.is_copyable(path)
        })
    }

    fn is_copyable(&self, path: &Path) -> bool {
        !(self.system_paths.contains(path) && path.is_dir())
            && (path.starts_with("/dev/shm")
                || !VIRTUAL_FILE_SYSTEMS.iter().any(|directory| path.starts_with(directory)))
    }

    /// Returns the paths that a match captures when it starts, with its `system_additions`.
    pub fn plan_declared_paths(&self, system_additions: &BTreeSet<PathBuf>) -> CapturePlan {
        let is_whole = |path: &Path| {
            let trees = [&self.declared_trees, &self.interpreter_trees];
            system_additions.contains(path)
                || trees.iter().any(|trees| trees.contains(path)) && self.is_copyable(path)
        };
        let get_scope = |path: &Path| match path {
            _ if is_whole(path) => CaptureScope::Whole,
            _ if self.is_system_path(path) => CaptureScope::System,
            _ => CaptureScope::Traversal,
        };
        (self.traversed_paths.iter().chain(system_additions))
            .flat_map(|path| path.ancestors())
            .filter(|path| {
                self.get_access(path) != Access::Hidden && !path.ancestors().skip(1).any(is_whole)
            })
            .map(|path| (path.to_owned(), get_scope(path)))
            .collect()
    }

    fn declare_path(&mut self, path: &Path, access: Access) -> Vec<PathBuf> {
        let aliases = self.traverse_path(path);
        let trees = match access {
            Access::Full => &mut self.declared_trees,
            _ => &mut self.interpreter_trees,
        };
        trees.extend(aliases.last().cloned());
        aliases
    }

    /// Declares an executable, the installations that it belongs to, and its interpreters.
    fn declare_executable(&mut self, path: &Path, search_path: &str, depth: usize) {
        if depth > MAX_INTERPRETER_DEPTH || !path.is_file() {
            return;
        }
        let access = if depth == 0 { Access::Full } else { Access::IfWorldReadable };
        for alias in self.declare_path(path, access) {
            let directory = alias.parent().filter(|directory| directory.ends_with("bin"));
            if let Some(prefix) = directory.and_then(Path::parent)
                && !directory.is_some_and(|directory| self.system_trees.contains(directory))
            {
                self.declare_installation(prefix, access);
            }
        }
        if let Some(interpreter) = find_interpreter(path, search_path) {
            self.declare_executable(&interpreter, search_path, depth + 1);
        }
    }

    /// Declares the installation in the canonical `prefix`. A symbolic link that leaves `prefix` leads
    /// only to what is visible anyway.
    fn declare_installation(&mut self, prefix: &Path, access: Access) {
        let is_java = prefix.join(JAVA_INSTALLATION_ENTRIES[0]).is_file();
        let java_entries = JAVA_INSTALLATION_ENTRIES.iter().filter(|_| is_java);
        for path in INSTALLATION_ENTRIES.iter().chain(java_entries).map(|name| prefix.join(name)) {
            match path.canonicalize() {
                Ok(target) if target.starts_with(prefix) => drop(self.declare_path(&path, access)),
                Ok(_) => drop(self.traversed_paths.insert(path)),
                Err(_) => {}
            }
        }
    }

    /// Resolves `path` and records every component that this visits. Returns the successive names
    /// of the file, ending with its canonical path, or nothing if it does not exist.
    fn traverse_path(&mut self, path: &Path) -> Vec<PathBuf> {
        let (mut resolved, mut remainder) = (PathBuf::from("/"), path.to_owned());
        let (mut aliases, mut symlink_count) = (Vec::new(), 0);
        loop {
            let mut components = remainder.components();
            let Some(component) = components.next() else { break };
            let mut next_remainder = components.as_path().to_owned();
            match component {
                Component::RootDir => resolved = "/".into(),
                Component::ParentDir => drop(resolved.pop()),
                Component::Normal(name) => {
                    resolved.push(name);
                    if resolved.symlink_metadata().is_err() || symlink_count > MAX_SYMLINK_COUNT {
                        return Vec::new();
                    }
                    self.traversed_paths.insert(resolved.clone());
                    if let Ok(target) = resolved.read_link() {
                        if next_remainder.as_os_str().is_empty() {
                            aliases.push(resolved.clone());
                        }
                        symlink_count += 1;
                        resolved.pop();
                        next_remainder = target.join(next_remainder);
                    }
                }
                Component::CurDir | Component::Prefix(_) => {}
            }
            remainder = next_remainder;
        }
        aliases.push(resolved);
        aliases
    }
}

/// Returns what the match learns about a file, or `ENOENT` if `access` does not cover it.
pub(crate) fn convert_metadata(
    metadata: &Metadata,
    access: Access,
    read_target: impl FnOnce() -> io::Result<Vec<u8>>,
) -> io::Result<FileMetadata> {
    let is_visible = match access {
        Access::Hidden => false,
        Access::Traversal => !metadata.is_file(),
        Access::IfWorldReadable => metadata.mode() & libc::S_IROTH != 0,
        Access::Full => true,
    };
    let kind = match metadata.mode() & libc::S_IFMT {
        libc::S_IFREG if is_visible => FileKind::Regular,
        libc::S_IFDIR if is_visible => FileKind::Directory,
        libc::S_IFIFO if access == Access::Full => FileKind::Fifo,
        libc::S_IFLNK if is_visible => FileKind::Symlink(read_target()?),
        _ => return Err(Errno::NOENT.into()),
    };
    let permissions = (metadata.mode() & 0o777) as u16;
    Ok(FileMetadata {
        kind,
        permissions,
        size: metadata.len(),
        modified_seconds: metadata.mtime(),
        modified_nanoseconds: metadata.mtime_nsec() as u32,
        inode: convert_inode_metadata(metadata),
    })
}
