//! The C ABI of [`understudy_client::Client`]. `include/understudy.h` is generated from it.

mod types;

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;
use std::os::fd::AsRawFd;
use std::time::Duration;

use understudy_client::{Client, ClientError, ConnectOptions, Event, Port, SendError, Transport};

pub use crate::types::*;

thread_local! {
    static ERROR_MESSAGE: RefCell<CString> = RefCell::default();
}

/// A session with a match. No function blocks or starts a thread. One thread at a time may use it.
#[derive(Debug)]
pub struct UnderstudyClient {
    client: Client,
    disconnect_message: String,
}

type CallResult = Result<(), UnderstudyResult>;

fn record_error(result: UnderstudyResult, error: impl Display) -> UnderstudyResult {
    ERROR_MESSAGE.set(CString::new(error.to_string()).unwrap_or_default());
    result
}

fn reject_argument(error: impl Display) -> UnderstudyResult {
    record_error(UnderstudyResult::InvalidArgument, error)
}

fn require_pointer<T>(pointer: Option<T>, name: &str) -> Result<T, UnderstudyResult> {
    pointer.ok_or_else(|| reject_argument(format_args!("{name} is null")))
}

fn run_call(call: impl FnOnce() -> CallResult) -> UnderstudyResult {
    call().err().unwrap_or(UnderstudyResult::Ok)
}

fn store_input_count(result: Result<u64, SendError>, input_count: Option<&mut u64>) -> CallResult {
    let count = result.map_err(|error| record_error(error.into(), error))?;
    input_count.into_iter().for_each(|input_count| *input_count = count);
    Ok(())
}

fn convert_options(options: &UnderstudyOptions) -> Result<ConnectOptions, UnderstudyResult> {
    let defaults = ConnectOptions::default();
    let convert_timeout = |milliseconds: u32, default| match milliseconds {
        0 => default,
        _ => Duration::from_millis(milliseconds.into()),
    };
    Ok(ConnectOptions {
        port: match (options.udp_port, options.tcp_port) {
            (0, 0) => None,
            (number, 0) => Some(Port { transport: Transport::Udp, number }),
            (0, number) => Some(Port { transport: Transport::Tcp, number }),
            _ => return Err(reject_argument("udp_port and tcp_port are both set")),
        },
        route: None,
        join_timeout: convert_timeout(options.join_timeout_milliseconds, defaults.join_timeout),
        silence_timeout: convert_timeout(
            options.silence_timeout_milliseconds,
            defaults.silence_timeout,
        ),
    })
}

/// Returns the cause of the latest failure on this thread. The text is valid until the next one.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_get_error_message() -> *const c_char {
    ERROR_MESSAGE.with_borrow(|message| message.as_ptr())
}

/// Starts to join the match of `token`, and stores the new client in `*client`. `options` may be null.
///
/// # Safety
///
/// `token` is null or a terminated string. `client` is null or writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn understudy_create_client(
    token: *const c_char,
    options: Option<&UnderstudyOptions>,
    client: *mut *mut UnderstudyClient,
) -> UnderstudyResult {
    run_call(|| {
        let destination = require_pointer(std::ptr::NonNull::new(client), "client")?;
        require_pointer((!token.is_null()).then_some(()), "token")?;
        // SAFETY: `token` is not null, so the caller guarantees that it is a terminated string.
        let token = unsafe { CStr::from_ptr(token) }.to_string_lossy();
        let options = convert_options(&options.copied().unwrap_or_default())?;
        let client = Client::connect(token.parse().map_err(reject_argument)?, &options).map_err(
            |error| match error {
                ClientError::Connect(_) => reject_argument(error),
                ClientError::Socket(_) => record_error(UnderstudyResult::SocketError, error),
            },
        )?;
        let client = Box::new(UnderstudyClient { client, disconnect_message: String::new() });
        // SAFETY: `destination` is not null, so the caller guarantees that it is writable.
        unsafe { destination.write(Box::into_raw(client)) };
        Ok(())
    })
}

/// Frees `client`, which may be null. Unless it is disconnected, its session lasts until the idle
/// timeout of 30 s.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_destroy_client(client: Option<Box<UnderstudyClient>>) {
    drop(client);
}

/// Handles the packets that have arrived, runs the timers, and sends what is due. Call it on every
/// frame, and then `understudy_poll_event` until there is no event.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_poll_socket(
    client: Option<&mut UnderstudyClient>,
) -> UnderstudyResult {
    run_call(|| {
        let result = require_pointer(client, "client")?.client.poll_socket();
        result.map_err(|error| record_error(UnderstudyResult::SocketError, error))
    })
}

/// Returns the next event. Its type is `UNDERSTUDY_EVENT_TYPE_NONE` if there is none, or if `client`
/// is null.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_poll_event(client: Option<&mut UnderstudyClient>) -> UnderstudyEvent {
    use UnderstudyEventType as Type;
    let Some(UnderstudyClient { client, disconnect_message }) = client else {
        return UnderstudyEvent::new(Type::None, &[]);
    };
    match client.poll_event() {
        None => UnderstudyEvent::new(Type::None, &[]),
        Some(Event::Connected) => UnderstudyEvent::new(Type::Connected, &[]),
        Some(Event::Update(payload)) => UnderstudyEvent::new(Type::Update, payload),
        Some(Event::UpdateEnd) => UnderstudyEvent::new(Type::UpdateEnd, &[]),
        Some(Event::Disconnected(reason)) => {
            *disconnect_message = reason.to_string();
            let event = UnderstudyEvent::new(Type::Disconnected, disconnect_message.as_bytes());
            UnderstudyEvent { reason: (&reason).into(), ..event }
        }
    }
}

/// Sends a datagram, or a segment of the TCP stream. It may be called before the join is accepted.
///
/// Unless `input_count` is null, it receives the number of inputs sent so far. The input has been
/// applied, exactly once, when `acknowledged_input_count` reaches that number.
///
/// # Safety
///
/// `data` is null or points to `length` readable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn understudy_send_input(
    client: Option<&mut UnderstudyClient>,
    data: *const u8,
    length: usize,
    input_count: Option<&mut u64>,
) -> UnderstudyResult {
    run_call(|| {
        let client = &mut require_pointer(client, "client")?.client;
        let payload = match length {
            0 => &[],
            _ if data.is_null() => return Err(reject_argument("data is null")),
            1..=UNDERSTUDY_MAX_MESSAGE_BYTES => {
                // SAFETY: `data` is not null, so the caller guarantees `length` readable bytes.
                unsafe { std::slice::from_raw_parts(data, length) }
            }
            _ => return Err(reject_argument(SendError::TooLarge(length))),
        };
        store_input_count(client.send_input(payload), input_count)
    })
}

/// Ends the inputs of a TCP stream, like `shutdown(SHUT_WR)`. The end counts as an input.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_finish_input(
    client: Option<&mut UnderstudyClient>,
    input_count: Option<&mut u64>,
) -> UnderstudyResult {
    run_call(|| {
        store_input_count(require_pointer(client, "client")?.client.finish_input(), input_count)
    })
}

/// Leaves the match once all inputs are acknowledged, or after 5 s. Keep polling until the
/// disconnection.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_close_client(
    client: Option<&mut UnderstudyClient>,
) -> UnderstudyResult {
    run_call(|| require_pointer(client, "client").map(|client| client.client.close()))
}

/// Returns the state of `client`. If `client` is null, the descriptor and the timeout are -1.
#[unsafe(no_mangle)]
pub extern "C" fn understudy_get_status(client: Option<&UnderstudyClient>) -> UnderstudyStatus {
    let client = client.map(|client| &client.client);
    let connection = client.map(Client::get_connection);
    UnderstudyStatus {
        acknowledged_input_count: connection
            .map_or(0, |connection| connection.get_acknowledged_input_count()),
        epoch: connection.map_or(0, |connection| connection.get_epoch().0),
        socket_descriptor: client.map_or(-1, |client| client.get_socket().as_raw_fd()),
        timeout_milliseconds: (client.and_then(Client::get_timeout))
            .map_or(-1, |timeout| timeout.as_nanos().div_ceil(1_000_000) as i32),
    }
}
