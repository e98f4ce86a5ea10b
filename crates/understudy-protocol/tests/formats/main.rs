//! Hosts of different builds are paired if their protocol versions are equal, so a format must never
//! change under its version. These tests compare the definitions in the sources with a stored list.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use quote::ToTokens;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Item, Visibility};

/// The definitions in the sources by name, each on one line. Crates may use one name twice.
type Definitions = BTreeMap<String, BTreeSet<String>>;

/// Removes what has no effect on an encoding.
struct Normalizer;

impl VisitMut for Normalizer {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|it| it.path().is_ident("serde") || it.path().is_ident("repr"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

/// Returns the name of `item` if it is a type with an encoding or a fixed layout, or a constant.
fn find_name(item: &Item, includes_constants: bool) -> Option<String> {
    let is_encoded = |attributes: &[Attribute]| {
        let mut texts = attributes.iter().map(|it| it.meta.to_token_stream().to_string());
        texts.any(|it| {
            it.starts_with("repr") || (it.starts_with("derive") && it.contains("erialize"))
        })
    };
    match item {
        Item::Struct(item) if is_encoded(&item.attrs) => Some(item.ident.to_string()),
        Item::Enum(item) if is_encoded(&item.attrs) => Some(item.ident.to_string()),
        Item::Const(item) => {
            Some(item.ident.to_string()).filter(|it| includes_constants || it.ends_with("_VERSION"))
        }
        Item::Impl(item) => {
            let (path, _) = item.trait_.as_ref()?;
            let name = item.self_ty.to_token_stream().into_iter().next()?;
            path.is_ident("Serialize").then(|| name.to_string())
        }
        _ => None,
    }
}

fn read_definitions(path: &Path, includes_constants: bool, definitions: &mut Definitions) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            read_definitions(&entry.unwrap().path(), includes_constants, definitions);
        }
        return;
    }
    if path.extension().is_some_and(|extension| extension != "rs") {
        return;
    }
    let text = fs::read_to_string(path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
    for mut item in syn::parse_file(&text).unwrap().items {
        if let Some(name) = find_name(&item, includes_constants) {
            Normalizer.visit_item_mut(&mut item);
            // The formatter adds a trailing comma only to a list of several lines.
            let line = item.to_token_stream().to_string().replace(" , }", " }").replace(" ,)", ")");
            definitions.entry(name).or_default().insert(line);
        }
    }
}

fn get_crate_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(format!("understudy-{path}"))
}

/// Returns the types in `type_paths`, the types and constants in `constant_paths`, and all definitions
/// of this crate that these name.
fn list_definitions(type_paths: &[&str], constant_paths: &[&str]) -> BTreeSet<String> {
    let (mut roots, mut shared) = (Definitions::new(), Definitions::new());
    for (paths, includes_constants) in [(type_paths, false), (constant_paths, true)] {
        for path in paths {
            read_definitions(&get_crate_path(path), includes_constants, &mut roots);
        }
    }
    read_definitions(&get_crate_path("protocol/src"), true, &mut shared);
    let mut pending: Vec<_> = roots.into_values().flatten().collect();
    let mut lines = BTreeSet::new();
    while let Some(line) = pending.pop() {
        let words = line.split(|character: char| !character.is_alphanumeric() && character != '_');
        pending.extend(words.filter_map(|word| shared.remove(word)).flatten());
        lines.insert(line);
    }
    lines
}

/// Compares `actual` with the list of the version that it gives to the constant `version_name`.
fn assert_unchanged(version_name: &str, actual: &BTreeSet<String>) {
    let prefix = format!("const {version_name} : u32 = ");
    let version = actual.iter().find_map(|line| line.strip_prefix(&prefix)?.strip_suffix(" ;"));
    let file_name = format!("{}_{}.txt", version_name.to_lowercase(), version.unwrap());
    let path = get_crate_path("protocol/tests/formats").join(&file_name);
    let Ok(text) = fs::read_to_string(&path) else {
        fs::write(&path, actual.iter().flat_map(|line| [line, "\n"]).collect::<String>()).unwrap();
        panic!("wrote {file_name}; commit it in place of the list of the previous version");
    };
    let expected = text.lines().map(str::to_owned).collect();
    assert!(
        *actual == expected,
        "raise {version_name}, since these definitions differ from {file_name}. Only if no encoding \
         has changed, delete that file instead.\nremoved: {:#?}\nadded: {:#?}",
        Vec::from_iter(expected.difference(actual)),
        Vec::from_iter(actual.difference(&expected)),
    );
}

#[test]
fn the_interface_to_the_runtime_has_not_changed_under_its_version() {
    let constant_paths = [
        "channel/src/control.rs",
        "channel/src/cpu_features.rs",
        "channel/src/frames.rs",
        "channel/src/manifest.rs",
        "channel/src/shared_memory.rs",
        "protocol/src/computation.rs",
        "protocol/src/files",
        "protocol/src/gateway.rs",
        "protocol/src/log.rs",
        "protocol/src/output.rs",
    ];
    let definitions = list_definitions(&["channel/src"], &constant_paths);
    assert_unchanged("RUNTIME_INTERFACE_VERSION", &definitions);
}

#[test]
fn the_messages_between_agents_have_not_changed_under_their_version() {
    let type_paths = [
        "agent/src/load.rs",
        "agent/src/transfer",
        "core/src",
        "images/src/config.rs",
        "images/src/store/mod.rs",
        "network/src",
        "protocol/src/heartbeat.rs",
        "supervisor/src",
    ];
    let constant_paths = [
        "agent/src/transfer/messages.rs",
        "network/src/datagram.rs",
        "protocol/src/peer.rs",
        "protocol/src/replication",
        "supervisor/src/chunk.rs",
    ];
    assert_unchanged("PEER_PROTOCOL_VERSION", &list_definitions(&type_paths, &constant_paths));
}
