//! Flattening layers, as the OCI image specification describes it.

use understudy_images::testing::EntryType;
use understudy_protocol::files::Owner;

use crate::*;

fn flatten_layers(layers: &[LayerBuilder]) -> Vec<String> {
    let fixture = Fixture::new();
    fixture.list_tree(&fixture.import_image(&create_image(layers)))
}

#[track_caller]
fn assert_layer_refusal(layer: LayerBuilder, expected_text: &str) {
    let fixture = Fixture::new();
    let base = create_layer().add_file("large", 0o644, generate_bytes(1, 1 << 20));
    fixture.assert_refusal(&fixture.write_layout(&create_image(&[base, layer])), expected_text);
}

#[test]
fn a_whiteout_removes_only_what_lower_layers_have() {
    let base = (create_layer().add_file("./a/old", 0o644, "1").add_file("a/sub/old", 0o644, "2"))
        .add_file("b/kept", 0o644, "3")
        .add_file("b/removed/file", 0o644, "4")
        .add_file("/replaced", 0o644, "5");
    // Each whiteout follows an entry of its own layer that it must keep.
    let changes =
        (create_layer().add_file("a/sub/new", 0o644, "6").add_file("a/.wh..wh..opq", 0, ""))
            .add_file("b/.wh.removed", 0, "")
            .add_file("replaced", 0o644, "7")
            .add_file(".wh.replaced", 0, "")
            .add_file("absent/.wh.file", 0, "");
    let expected = ["a/", "a/sub/", "a/sub/new=6", "b/", "b/kept=3", "replaced=7"];
    assert_eq!(flatten_layers(&[base.clone(), changes]), expected);
    let opaque_root = create_layer().add_file("empty", 0o644, "").add_file(".wh..wh..opq", 0, "");
    assert_eq!(flatten_layers(&[base, create_layer(), opaque_root]), ["empty="]);
}

#[test]
fn an_entry_replaces_one_of_another_type_and_a_directory_keeps_its_entries() {
    let base =
        (create_layer().add_file("to_file/child", 0o644, "").add_file("to_directory", 0o644, ""))
            .add_file("stays/child", 0o644, "")
            .add_symlink("link", "stays")
            .add_file("to_device", 0o644, "");
    let changes =
        (create_layer().add_file("to_file", 0o644, "1").add_directory("to_directory", 0o755))
            .add_directory("stays/", 0o700)
            .add_directory("link", 0o755)
            .add_file("link/.wh..wh..opq", 0, "")
            .add_header(EntryType::Char, "to_device", 0o666, "", 0);
    let expected = ["link/", "stays/", "stays/child=", "to_directory/", "to_file=1"];
    assert_eq!(flatten_layers(&[base, changes]), expected);
}

#[test]
fn a_symbolic_link_in_a_path_stays_within_the_image() {
    let outside = TempDir::new().unwrap();
    let target = outside.path().to_str().unwrap();
    let base = (create_layer().add_symlink("lib", "usr/lib").add_symlink("up", "../../.."))
        .add_symlink("out", target);
    let changes = (create_layer().add_file("lib/a", 0o644, "1").add_file("up/b", 0o644, "2"))
        .add_file("out/c", 0o644, "3");
    let lines = flatten_layers(&[base, changes]);
    for expected in ["usr/lib/a=1", "b=2", &format!("{}/c=3", &target[1..])] {
        assert!(lines.iter().any(|line| line == expected), "{expected} is not in {lines:?}");
    }
    assert_eq!(outside.path().read_dir().unwrap().count(), 0);
}

#[test]
fn hard_links_share_their_content_owner_and_mode_across_layers() {
    let long_name = "n".repeat(200);
    let base = (create_layer().set_owner(700, 3_000_000_000).add_file(&long_name, 0o4750, "old"))
        .add_hard_link("second", &long_name);
    let changes =
        (create_layer().add_hard_link("dir/third", "./second").add_file(&long_name, 0o644, "new"))
            .add_directory("tmp", 0o1777);
    let fixture = Fixture::new();
    let image = fixture.import_image(&create_image(&[base, changes]));
    let expected = ["dir/", "dir/third=old", &format!("{long_name}=new"), "second=old", "tmp/"];
    assert_eq!(fixture.list_tree(&image), expected);
    let index = fixture.read_index(&image);
    let [second, third, replaced, directory] = ["second", "dir/third", &long_name, "tmp"]
        .map(|path| TreeIndex(&index).find_entry(path.as_bytes()).unwrap().metadata);
    assert_eq!(second, third);
    assert_eq!((second.permissions, second.inode.hard_links.unwrap().count), (0o4750, 2));
    assert_eq!(second.inode.owner, Some(Owner { user_id: 700, group_id: 3_000_000_000 }));
    assert_eq!((replaced.inode.hard_links, directory.permissions), (None, 0o1777));
}

#[test]
fn files_of_all_sizes_keep_their_bytes_and_every_host_builds_the_same_tree() {
    let add_file = |layer: LayerBuilder, index| {
        layer.add_file(&format!("small/{index}"), 0o644, generate_bytes(index, 300_000))
    };
    let mut holes = vec![0; 3 << 20];
    holes[1 << 20] = 1;
    let layers =
        [(0..40).fold(create_layer(), add_file), create_layer().add_file("holes", 0o644, holes)];
    let [first, second] = [Fixture::new(), Fixture::new()].map(|fixture| {
        let image = fixture.import_image(&create_image(&layers));
        assert_eq!(fixture.list_tree(&image).len(), 42);
        assert_eq!(fixture.count_blobs(), 6, "the index, two listings, two packs and a large file");
        image.get_description().clone()
    });
    assert_eq!(first, second);
}

#[test]
fn a_layer_may_end_right_after_the_content_of_its_last_file_but_not_within_it() {
    let archive = create_layer().add_file("file", 0o644, "content").encode_archive();
    let create_image = |length: usize| {
        TestImage::from_archives("amd64", json!({}), vec![archive[..length].to_vec()])
    };
    let fixture = Fixture::new();
    fixture
        .assert_refusal(&fixture.write_layout(&create_image(518)), "ends after 6 of its 7 bytes");
    assert_eq!(fixture.list_tree(&fixture.import_image(&create_image(519))), ["file=content"]);
}

#[test]
fn refuses_paths_that_escape_or_lead_nowhere() {
    for (layer, expected_text) in [
        (
            create_layer().add_file("a/../../evil", 0o644, ""),
            "entry \"a/../../evil\": its path escapes",
        ),
        (create_layer().add_hard_link("key", "../../etc/shadow"), "hard link: its path escapes"),
        (create_layer().add_hard_link("key", "/etc/shadow"), "is no file of the image"),
        (create_layer().add_file("a/.wh...", 0, ""), "the whiteout names no file"),
        (create_layer().add_symlink("a", "a").add_file("a/b", 0, ""), "loop of symbolic links"),
        (create_layer().add_file("large/b", 0, ""), "is not a directory"),
        (create_layer().add_file(".", 0, ""), "the root is not a directory"),
        (create_layer().add_file(&"a/".repeat(3000), 0, ""), "exceeds 4095 bytes"),
    ] {
        assert_layer_refusal(layer, expected_text);
    }
}

#[test]
fn refuses_a_decompression_bomb_at_its_header() {
    let layer = create_layer().add_header(EntryType::Regular, "bomb", 0o644, "", 9 << 30);
    assert_layer_refusal(layer, "decompression bomb");
    let layer = create_layer().add_header(EntryType::XHeader, "header", 0, "", 1 << 40);
    assert_layer_refusal(layer, "the headers of an entry exceed");
}

#[test]
fn refuses_a_corrupt_layer_by_its_digest_in_each_compression() {
    let layers =
        [1, 2, 3].map(|seed| create_layer().add_file("file", 0o644, generate_bytes(seed, 5000)));
    for index in 0..layers.len() {
        for is_truncated in [false, true] {
            let (fixture, mut image) = (Fixture::new(), create_image(&layers));
            let blob = image.blobs.get_mut(&image.layer_digests[index]).unwrap();
            if is_truncated {
                blob.truncate(3000)
            } else {
                blob[3000] ^= 1
            }
            let message = fixture.assert_refusal(&fixture.write_layout(&image), "it is corrupt");
            assert!(message.starts_with(&format!("layer {} (sha256:", index + 1)), "{message}");
        }
    }
}
