//! The server side of a WebSocket (RFC 6455) that only sends messages.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::exchange::Progress;

const HANDSHAKE_SUFFIX: &str = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

const FINAL_FRAGMENT: u8 = 0x80;
pub const TEXT: u8 = 0x1;
const CLOSE: u8 = 0x8;
const PING: u8 = 0x9;
const PONG: u8 = 0xa;

/// The longest payload whose length fits in the second byte of a frame.
const MAX_SHORT_LENGTH: usize = 125;

const UNACCEPTABLE_DATA_STATUS: u16 = 1003;

pub fn write_handshake(output: &mut Vec<u8>, key: &str) {
    let digest = sha1_smol::Sha1::from(format!("{key}{HANDSHAKE_SUFFIX}")).digest();
    let answer = STANDARD.encode(digest.bytes());
    output.extend(b"HTTP/1.1 101 Switching Protocols\r\n");
    output.extend(b"Upgrade: websocket\r\nConnection: Upgrade\r\n");
    output.extend(format!("Sec-WebSocket-Accept: {answer}\r\n\r\n").as_bytes());
}

pub fn write_frame(output: &mut Vec<u8>, opcode: u8, payload: &[u8]) {
    output.push(FINAL_FRAGMENT | opcode);
    match payload.len() {
        length @ ..=MAX_SHORT_LENGTH => output.push(length as u8),
        length @ ..=0xffff => output.extend([126].iter().chain(&(length as u16).to_be_bytes())),
        length => output.extend([127].iter().chain(&(length as u64).to_be_bytes())),
    }
    output.extend(payload);
}

/// Handles the frame at the start of `input`. Short messages are ignored, and a long one ends the watch.
pub fn handle_frame(output: &mut Vec<u8>, input: &[u8]) -> Progress {
    let Some((&[first_byte, second_byte], rest)) = input.split_first_chunk() else {
        return Progress::Incomplete;
    };
    let (is_masked, length) = (second_byte & 0x80 != 0, usize::from(second_byte & 0x7f));
    if !is_masked || length > MAX_SHORT_LENGTH {
        write_frame(output, CLOSE, &UNACCEPTABLE_DATA_STATUS.to_be_bytes());
        return Progress::Closed;
    }
    let Some((mask, masked_payload)) = rest.get(..4 + length).map(|it| it.split_at(4)) else {
        return Progress::Incomplete;
    };
    let payload: Vec<u8> =
        masked_payload.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect();
    match first_byte & 0xf {
        PING => write_frame(output, PONG, &payload),
        CLOSE => {
            write_frame(output, CLOSE, &payload);
            return Progress::Closed;
        }
        _ => {}
    }
    Progress::Consumed(2 + mask.len() + length)
}
