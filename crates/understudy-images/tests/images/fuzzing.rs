//! Arbitrary input gives a whole image or an error. `IMAGE_FUZZ_ROUNDS` lengthens each test.

use fastrand::Rng;
use understudy_images::ImageReference;
use understudy_images::testing::EntryType;
use understudy_protocol::program::ProgramSpec;

use crate::*;

fn iterate_generators() -> impl Iterator<Item = Rng> {
    let round_count = std::env::var("IMAGE_FUZZ_ROUNDS").map_or(300, |text| text.parse().unwrap());
    (0..round_count).map(Rng::with_seed)
}

fn join_words(random: &mut Rng, words: &[&str], separator: &str) -> String {
    let words: Vec<_> = (0..random.usize(1..4)).map(|_| *random.choice(words).unwrap()).collect();
    words.join(separator)
}

fn generate_layer(random: &mut Rng) -> LayerBuilder {
    const NAMES: &[&str] =
        &["a", "a", "b", "b", "c", "etc", "passwd", "", ".", "..", ".wh.a", ".wh..wh..opq"];
    (0..random.usize(..5)).fold(create_layer(), |layer, _| {
        let [path, target] = [(); 2].map(|()| join_words(random, NAMES, "/"));
        match random.u8(..10) {
            0..3 => layer.add_file(
                &path,
                random.u32(..0o10000),
                join_words(random, &["a", "0", "", "\n"], ":"),
            ),
            3..6 => layer.add_directory(&path, 0o755),
            6..8 => layer.add_symlink(&path, &target),
            8 => layer.add_hard_link(&path, &target),
            _ => layer.add_header(
                EntryType::new(*random.choice(b"03467xgLKSV").unwrap()),
                &path,
                0,
                &target,
                0,
            ),
        }
    })
}

fn mutate_bytes(random: &mut Rng, bytes: &mut Vec<u8>) {
    let index = random.usize(..bytes.len());
    match random.u8(..4) {
        0 => bytes.truncate(index),
        1 => drop(bytes.remove(index)),
        _ => bytes[index] = *random.choice(b"\0\xff\x80 079ax/.:\"{[-").unwrap(),
    }
}

/// Changes a field of a tar header, and keeps its checksum valid.
fn mutate_header(random: &mut Rng, archive: &mut [u8]) {
    let headers = archive.chunks_exact_mut(512).filter(|block| block[257..].starts_with(b"ustar"));
    let Some(header) = random.choice(headers.collect::<Vec<_>>()) else { return };
    header[random.usize(90..170)] = *random.choice(b"\0\xff\x80 017xS").unwrap();
    header[148..156].fill(b' ');
    let checksum: u32 = header.iter().copied().map(u32::from).sum();
    header[148..155].copy_from_slice(format!("{checksum:06o}\0").as_bytes());
}

/// Returns whether the import has succeeded.
fn check_import(fixture: &Fixture, reference: &str) -> bool {
    let Ok(image) = fixture.import_reference(reference) else {
        assert_eq!(fixture.count_blobs(), 0);
        return false;
    };
    fixture.list_tree(&image);
    let _ = image.configure_program(ProgramSpec::new("", Vec::new()));
    true
}

#[track_caller]
fn assert_both_outcomes(outcomes: impl Iterator<Item = bool>) {
    let (accepted, refused): (Vec<_>, Vec<_>) = outcomes.partition(|is_accepted| *is_accepted);
    assert!(
        accepted.len().min(refused.len()) >= 10,
        "{} accepted, {} refused",
        accepted.len(),
        refused.len()
    );
}

#[test]
fn arbitrary_layers() {
    assert_both_outcomes(iterate_generators().map(|mut random| {
        let mut archives: Vec<_> =
            (0..3).map(|_| generate_layer(&mut random).encode_archive()).collect();
        match random.u8(..4) {
            0 => mutate_bytes(&mut random, &mut archives[0]),
            1 => mutate_header(&mut random, &mut archives[0]),
            _ => {}
        }
        let (fixture, config) =
            (Fixture::new(), json!({"Cmd": ["a"], "Env": ["PATH=/a:b:"], "WorkingDir": "b"}));
        check_import(
            &fixture,
            &fixture.write_layout(&TestImage::from_archives("amd64", config, archives)),
        )
    }));
}

#[test]
fn arbitrary_configurations() {
    const WORDS: &[&str] =
        &["", "0", "a", ":", "=", "/", "..", "-1", "SIG", "RTMIN", "+", "4294967296", "é", "\0"];
    assert_both_outcomes(iterate_generators().map(|mut random| {
        let [text, users] = [(); 2].map(|()| join_words(&mut random, WORDS, ""));
        let config =
            match *random.choice(&["User", "StopSignal", "WorkingDir", "Env", "Cmd"]).unwrap() {
                key @ ("Env" | "Cmd") => json!({key: [text]}),
                key => json!({key: text}),
            };
        let layer = create_layer().add_file("etc/passwd", 0o644, [&users[..]; 7].join(":"));
        let fixture = Fixture::new();
        check_import(&fixture, &fixture.write_layout(&TestImage::new(config, &[layer])))
    }));
}

#[test]
fn arbitrary_archives_and_manifests() {
    assert_both_outcomes(iterate_generators().map(|mut random| {
        let mut image = create_image(&[create_layer().add_file("file", 0o644, "content")]);
        if random.u8(..4) == 0 {
            let mut manifest = image.blobs[image.get_digest()].clone();
            mutate_bytes(&mut random, &mut manifest);
            image.descriptor = image.add_blob("manifest.v1+json", manifest);
        }
        let get_name = |digest: &String| format!("blobs/{}", digest.replace(':', "/"));
        let config =
            image.blobs.iter().find(|(_, blob)| blob.starts_with(b"{\"architecture")).unwrap().0;
        let manifest = json!([{"Config": get_name(config), "Layers": ["link/layer.tar"]}]);
        let members = (image.blobs.iter())
            .fold(create_layer(), |it, (digest, blob)| it.add_file(&get_name(digest), 0, blob));
        let mut archive = (members.add_file("manifest.json", 0, manifest.to_string()))
            .add_file(
                "index.json",
                0,
                json!({"schemaVersion": 2, "manifests": [image.descriptor]}).to_string(),
            )
            .add_symlink("link/layer.tar", &format!("../{}", get_name(&image.layer_digests[0])))
            .encode_archive();
        if random.bool() {
            mutate_bytes(&mut random, &mut archive)
        } else {
            mutate_header(&mut random, &mut archive)
        }
        let fixture = Fixture::new();
        let path = fixture.directory.path().join("archive");
        std::fs::write(&path, archive).unwrap();
        let format = random.choice(["oci-archive", "docker-archive"]).unwrap();
        check_import(&fixture, &format!("{format}:{}", path.display()))
    }));
}

#[test]
fn an_arbitrary_reference_is_refused_or_equals_its_printed_form() {
    let digest = format!("sha256:{}", "a".repeat(64));
    let words = [
        "oci:",
        "docker-archive:",
        "docker://",
        "host.test",
        ":5000",
        "/",
        "name",
        ":",
        "@",
        "é",
        &digest,
    ];
    assert_both_outcomes(iterate_generators().map(|mut random| {
        let text = [(); 2].map(|()| join_words(&mut random, &words, "")).concat();
        let reference = text.parse::<ImageReference>();
        reference
            .inspect(|it| {
                assert_eq!(it.to_string().parse::<ImageReference>().unwrap(), *it, "{text}")
            })
            .is_ok()
    }));
}
