//! Directories and archives, as `umoci` and `skopeo` write them, and indexes of several platforms.

use std::fs;
use std::process::Command;

use understudy_testing::expect_success;

use crate::*;

#[test]
fn reads_what_umoci_and_skopeo_write() {
    let fixture = Fixture::new();
    let directory = fixture.directory.path();
    let script = "
        umoci init --layout built
        umoci new --image built:v1
        umoci unpack --rootless --image built:v1 bundle
        (cd bundle/rootfs; mkdir -p a/b c; printf 1 > a/b/gone; printf 2 > c/kept; ln c/kept c/link; ln -s c d)
        umoci repack --refresh-bundle --image built:v1 bundle
        rm -r bundle/rootfs/a/b
        umoci repack --image built:v2 bundle
        printf 3 > inserted
        umoci insert --rootless --image built:v2 inserted /inserted
        copy='skopeo --insecure-policy --tmpdir . copy --quiet'
        $copy --dest-compress-format zstd oci:built:v2 oci-archive:oci.tar
        $copy --format v2s2 oci:built:v2 docker-archive:docker.tar:game:v2
        gzip --keep docker.tar";
    expect_success(Command::new("sh").args(["-ec", script]).current_dir(directory));
    let format_reference =
        |text: &str| text.replacen(':', &format!(":{}/", directory.display()), 1);
    for text in [
        "oci:built:v2",
        "oci-archive:oci.tar",
        "docker-archive:docker.tar",
        "docker-archive:docker.tar:game:v2",
    ] {
        let fixture = Fixture::new();
        let image = fixture.import_reference(&format_reference(text)).unwrap();
        let expected = ["a/", "c/", "c/kept=2", "c/link=2", "d -> c", "inserted=3"];
        assert_eq!(fixture.list_tree(&image), expected, "{text}");
    }
    for (text, expected_text) in [
        ("oci:built", "one of the tags [\"v1\", \"v2\"]"),
        ("oci:built:v3", "no tag \"v3\""),
        ("oci:absent", "No such file"),
        ("oci-archive:built", "not a regular file"),
        ("oci-archive:docker.tar", "no member \"index.json\""),
        ("oci-archive:built/index.json", "not a valid tar archive"),
        ("docker-archive:docker.tar.gz", "the archive is compressed"),
    ] {
        fixture.assert_refusal(&format_reference(text), expected_text);
    }

    // Only the configuration has the digests of these layers.
    let mut archive = fs::read(directory.join("docker.tar")).unwrap();
    let offset = archive.windows(9).position(|bytes| bytes == b"inserted\0").unwrap();
    archive[offset + 512] ^= 1;
    fs::write(directory.join("docker.tar"), archive).unwrap();
    Fixture::new().assert_refusal(&format_reference("docker-archive:docker.tar"), "it is corrupt");
}

#[test]
fn selects_amd64_from_an_index_and_refuses_other_architectures() {
    let [native, foreign] = ["amd64", "arm64"].map(|architecture| {
        let archive = create_layer().add_file(architecture, 0o644, "").encode_archive();
        TestImage::from_archives(architecture, json!({}), vec![archive])
    });
    let fixture = Fixture::new();
    let index =
        TestImage::create_index(&[("arm64", &foreign), ("unknown", &foreign), ("amd64", &native)]);
    let image = fixture.import_image(&index);
    assert_eq!(fixture.list_tree(&image), ["amd64="]);
    assert_eq!(image.get_description().digest, index.get_digest());
    fixture.assert_refusal(
        &fixture.write_layout(&foreign),
        "built for the architecture \"linux/arm64\"",
    );
    let index = TestImage::create_index(&[("arm64", &foreign)]);
    fixture.assert_refusal(&fixture.write_layout(&index), "only for [\"linux/arm64\"]");
}

#[test]
fn a_hidden_file_does_not_exist_even_behind_a_link() {
    let (mut fixture, image) = (Fixture::new(), create_image(&[create_layer()]));
    let hidden_directory = fixture.directory.path().join("hidden");
    let hidden_reference = image.write_layout(&hidden_directory);
    let reference = fixture.write_layout(&image);
    let blob_name = format!("blobs/{}", image.layer_digests[0].replace(':', "/"));
    let blob_path = fixture.directory.path().join("layout").join(&blob_name);
    fs::remove_file(&blob_path).unwrap();
    std::os::unix::fs::symlink(hidden_directory.join(blob_name), blob_path).unwrap();
    Fixture::new().import_reference(&reference).unwrap();

    fixture.options.hidden_paths.push(hidden_directory);
    fixture.assert_refusal(&hidden_reference, "No such file");
    fixture.assert_refusal(&reference, "No such file");
}
