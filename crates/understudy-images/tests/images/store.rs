//! What a store keeps: through restarts, damage and eviction.

use std::collections::HashSet;
use std::fs;
use std::io::Read;
use std::time::Duration;

use understudy_images::ImageKey;

use crate::*;

const FILE_BYTES: usize = 1 << 20;

/// Imports an image with one file that all share and one of its own, and returns its key.
fn import_version(fixture: &Fixture, version: u64) -> ImageKey {
    let layers = [0, version].map(|seed| {
        create_layer().add_file(&format!("{seed}"), 0o644, generate_bytes(seed, FILE_BYTES))
    });
    ImageKey::Digest(fixture.import_image(&create_image(&layers)).get_description().digest.clone())
}

#[test]
fn evicts_the_least_recently_used_images_beyond_the_size_and_none_that_is_in_use() {
    let fixture = Fixture::new();
    let keys = [1, 2, 3, 4].map(|version| import_version(&fixture, version));
    assert_eq!(
        fixture.count_blobs(),
        14,
        "four indexes, and five layers with a listing and a file"
    );
    let list_kept = || {
        let images = fixture.store.list_images();
        keys.each_ref().map(|key| images.iter().any(|it| it.get_description().has_key(key)))
    };
    let used_trees =
        HashSet::from([fixture.store.find_image(&keys[0]).unwrap().get_description().tree.hash]);
    fixture.store.find_image(&keys[1]).unwrap();

    fixture.store.evict_images(&HashSet::new(), Duration::MAX, 0);
    assert_eq!(list_kept(), [true; 4]);
    fixture.store.evict_images(&used_trees, Duration::ZERO, 5 * FILE_BYTES as u64 / 2);
    assert_eq!(list_kept(), [true, true, false, true]);
    let held_image = fixture.store.find_image(&keys[3]).unwrap();
    fixture.store.evict_images(&HashSet::new(), Duration::ZERO, 0);
    assert_eq!((list_kept(), fixture.count_blobs()), ([false, false, false, true], 5));
    assert_eq!(fixture.list_tree(&held_image).len(), 2);
}

#[test]
fn keeps_its_images_through_a_restart_and_repairs_a_damaged_one_by_the_next_import() {
    let mut fixture = Fixture::new();
    let key = import_version(&fixture, 1);
    let blob = (
        understudy_protocol::ids::ContentHash(blake3::hash(&generate_bytes(1, FILE_BYTES)).into()),
        FILE_BYTES as u64,
    );
    let path = fixture.store.find_location(&blob.0).unwrap().path;
    let directory = fixture.directory.path().join("store");
    let reopen_store = || ImageStore::open_directory(&directory).unwrap();
    fixture.store = reopen_store();
    assert!(fixture.store.find_image(&key).is_some());

    for length in [FILE_BYTES, 10] {
        fs::write(&path, vec![1; length]).unwrap();
        fixture.store = reopen_store();
        let result =
            fixture.store.open_blob(&blob).and_then(|mut it| it.read_to_end(&mut Vec::new()));
        assert!(result.is_err() && fixture.store.find_image(&key).is_none());
        assert_eq!(fixture.store.list_images()[0].list_missing_blobs(), [blob]);
        import_version(&fixture, 1);
        assert_eq!(fixture.list_tree(&fixture.store.find_image(&key).unwrap()).len(), 2);
    }

    let description_path =
        directory.join("descriptions").read_dir().unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&description_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(description_path, bytes).unwrap();
    assert!(reopen_store().list_images().is_empty());
}

#[test]
fn an_image_beyond_the_size_evicts_no_smaller_one() {
    let fixture = Fixture::new();
    let key = import_version(&fixture, 1);
    fixture.import_image(&create_image(&[create_layer().add_file(
        "large",
        0o644,
        vec![1; 4 * FILE_BYTES],
    )]));
    fixture.store.evict_images(&HashSet::new(), Duration::ZERO, 3 * FILE_BYTES as u64);
    assert_eq!(
        (fixture.store.list_images().len(), fixture.store.find_image(&key).is_some()),
        (1, true)
    );
}
