//! The generated header, and the handling of invalid arguments.

use std::ffi::{CStr, CString};
use std::net::UdpSocket;
use std::path::Path;
use std::ptr;
use std::time::{Duration, Instant};

use understudy_capi::*;
use understudy_client::{ConnectToken, Port, Transport};
use understudy_protocol::ids::MatchId;
use understudy_protocol::time::WallTime;
use understudy_protocol::token::{ClusterKey, TokenClaims};

#[test]
fn header_matches_the_source() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
    let builder =
        cbindgen::Builder::new().with_config(config).with_src(directory.join("src/lib.rs"));
    let expected_path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("understudy.h");
    builder.generate().unwrap().write_to_file(&expected_path);
    let header_path = directory.join("include/understudy.h");
    assert!(
        std::fs::read(&header_path).ok() == std::fs::read(&expected_path).ok(),
        "the header is out of date; run: cp {} {}",
        expected_path.display(),
        header_path.display()
    );
}

#[test]
fn enums_of_the_unity_package_match_the_source() {
    fn list_variants(source: &str) -> Vec<&str> {
        let lines = source.lines().filter_map(|line| line.trim().strip_suffix(','));
        lines
            .filter(|line| {
                line.split_once(" = ").is_some_and(|(_, value)| value.parse::<u32>().is_ok())
            })
            .collect()
    }
    let expected = list_variants(include_str!("../src/types.rs"));
    assert!(expected.contains(&"BufferFull = 1"));
    assert_eq!(
        list_variants(include_str!("../../../clients/unity/Runtime/MatchTypes.cs")),
        expected
    );
}

/// Returns a token whose only agent is `agent`, which never answers.
fn create_token(agent: &UdpSocket) -> CString {
    let claims = TokenClaims { player_id: 1, expires_at: WallTime(0), session_limit: 1 };
    let token = ConnectToken {
        match_id: MatchId(1),
        match_name: "duel".into(),
        ports: vec![Port { transport: Transport::Udp, number: 1 }],
        agents: vec![agent.local_addr().unwrap()],
        claims,
        secret: ClusterKey::generate_key()
            .derive_match_keys(MatchId(1))
            .derive_token_secret("duel", &claims),
    };
    CString::new(token.to_string()).unwrap()
}

fn get_error_message() -> String {
    // SAFETY: the function returns a terminated string that lives until the next failure.
    unsafe { CStr::from_ptr(understudy_get_error_message()) }.to_str().unwrap().to_owned()
}

fn create_client(
    token: Option<&CStr>,
    options: UnderstudyOptions,
) -> Result<Box<UnderstudyClient>, String> {
    let mut client = ptr::null_mut();
    let token = token.map_or(ptr::null(), CStr::as_ptr);
    // SAFETY: `token` is null or terminated, and `client` is writable.
    match unsafe { understudy_create_client(token, Some(&options), &mut client) } {
        // SAFETY: on success, `client` is the pointer of a new box.
        UnderstudyResult::Ok => Ok(unsafe { Box::from_raw(client) }),
        _ => Err(get_error_message()),
    }
}

#[test]
fn names_the_cause_of_an_invalid_argument() {
    let agent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let token = create_token(&agent);
    let truncated_token = CString::new(&token.as_bytes()[..25]).unwrap();
    let defaults = UnderstudyOptions::default();
    for (token, options, expected) in [
        (None, defaults, "token is null"),
        (Some(c"hello"), defaults, "must start with"),
        (Some(&*truncated_token), defaults, "truncated or corrupt"),
        (Some(&*token), UnderstudyOptions { tcp_port: 1, ..defaults }, "port tcp/1"),
        (Some(&*token), UnderstudyOptions { tcp_port: 1, udp_port: 1, ..defaults }, "both set"),
    ] {
        let message = create_client(token, options).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(understudy_poll_socket(None), UnderstudyResult::InvalidArgument);
    assert_eq!(understudy_get_status(None).socket_descriptor, -1);

    let mut client = create_client(Some(&token), defaults).unwrap();
    // SAFETY: `data` is null.
    let result = unsafe { understudy_send_input(Some(&mut client), ptr::null(), 1, None) };
    assert_eq!(
        (result, get_error_message()),
        (UnderstudyResult::InvalidArgument, "data is null".into())
    );
    assert_eq!(understudy_finish_input(Some(&mut client), None), UnderstudyResult::InvalidArgument);
    understudy_destroy_client(Some(client));
}

#[test]
fn reports_a_join_timeout() {
    let agent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let options = UnderstudyOptions { join_timeout_milliseconds: 20, ..Default::default() };
    let mut client = create_client(Some(&create_token(&agent)), options).unwrap();
    let deadline = Instant::now() + Duration::from_secs(10);
    while let Ok(milliseconds) =
        understudy_get_status(Some(&client)).timeout_milliseconds.try_into()
    {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(milliseconds));
        assert_eq!(understudy_poll_socket(Some(&mut client)), UnderstudyResult::Ok);
    }
    let event = understudy_poll_event(Some(&mut client));
    assert_eq!(
        (event.event_type, event.reason),
        (UnderstudyEventType::Disconnected, UnderstudyReason::JoinTimeout)
    );
    assert_eq!(understudy_poll_event(Some(&mut client)).event_type, UnderstudyEventType::None);
}
