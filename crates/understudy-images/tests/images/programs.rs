//! How the configuration of an image and the options of a start make up the program.

use serde_json::Value;
use understudy_protocol::program::ProgramSpec;

use crate::*;

fn configure_program(config: Value, spec: ProgramSpec) -> Result<ProgramSpec> {
    let layer = (create_layer().add_symlink("bin", "usr/bin").add_file("usr/bin/tini", 0o755, ""))
        .add_file("usr/local/bin/tini", 0o644, "not executable")
        .add_file("opt/server", 0o755, "")
        .add_file("etc/passwd", 0o644, "game:x:700:701::/srv:/bin/sh\n")
        .add_file("etc/group", 0o644, "audio:x:29:game\n");
    let fixture = Fixture::new();
    let reference = fixture.write_layout(&TestImage::new(config, &[layer]));
    fixture.import_reference(&reference)?.configure_program(spec)
}

fn create_spec(program: &str, arguments: &[&str]) -> ProgramSpec {
    ProgramSpec::new(program, arguments.iter().map(ToString::to_string).collect())
}

#[test]
fn a_command_replaces_cmd_and_a_program_replaces_the_entry_point_too() {
    let config = json!({"Entrypoint": ["tini", "--"], "Cmd": ["a"], "Env": ["PATH=/usr/local/bin:/bin:/opt"]});
    for (spec, expected) in [
        (create_spec("", &[]), "/bin/tini -- a"),
        (create_spec("", &["b", "c"]), "/bin/tini -- b c"),
        (create_spec("server", &[]), "/opt/server "),
        (create_spec("./run", &["d"]), "./run d"),
    ] {
        let spec = configure_program(config.clone(), spec).unwrap();
        assert_eq!(format!("{} {}", spec.program, spec.arguments.join(" ")), expected);
    }
    let spec =
        configure_program(json!({"Entrypoint": [""], "Cmd": ["tini"]}), create_spec("", &[]));
    assert_eq!(spec.unwrap().program, "/usr/bin/tini");
}

#[test]
fn applies_the_environment_directory_user_and_stop_signal() {
    let config = json!({
        "Cmd": ["tini"], "Env": ["A=1=2", "B=image", "PATH=/bin"], "WorkingDir": "/srv/new", "User": "game",
        "StopSignal": "SIGINT", "ExposedPorts": {"80/tcp": {}}, "Volumes": null,
    });
    let environment = vec![("B".into(), "start".into())];
    let spec =
        configure_program(config, ProgramSpec { environment, ..create_spec("", &[]) }).unwrap();
    let variables: Vec<_> =
        spec.environment.iter().map(|(name, value)| format!("{name}={value}")).collect();
    assert_eq!(variables, ["A=1=2", "B=start", "HOME=/srv", "PATH=/bin"]);
    assert_eq!(spec.working_directory.as_deref(), Some("/srv/new"));
    assert_eq!((spec.user.user_id, spec.user.group_id), (700, 701));
    assert_eq!((spec.user.supplementary_group_ids, spec.image.unwrap().stop_signal), (vec![29], 2));
}

#[test]
fn names_the_setting_that_is_wrong() {
    for (config, expected_text) in [
        (json!(null), "neither Entrypoint nor Cmd"),
        (json!({"Cmd": ["absent"]}), "no executable \"absent\" in PATH"),
        (json!({"User": "absent"}), "not in its /etc/passwd"),
        (json!({"StopSignal": "SIGNONE"}), "StopSignal"),
        (json!({"Env": ["NAME"]}), "is not NAME=VALUE"),
        (json!({"WorkingDir": "/opt/server"}), "its WorkingDir"),
        (json!({"Cmd": ["a\0"]}), "NUL character"),
        (json!({"Cmd": "text"}), "its configuration: it is malformed"),
    ] {
        let message = format!("{:#}", configure_program(config, create_spec("", &[])).unwrap_err());
        assert!(message.contains(expected_text), "expected {expected_text:?} in: {message}");
    }
}
