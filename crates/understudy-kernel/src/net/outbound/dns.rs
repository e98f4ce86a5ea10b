//! The DNS messages of RFC 1035 that a stub resolver exchanges.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::destination::is_host_name;
use understudy_protocol::gateway::MAX_ADDRESS_COUNT;

const HEADER_BYTES: usize = 12;
const TYPE_A: u16 = 1;
const TYPE_AAAA: u16 = 28;
const CLASS_INTERNET: u16 = 1;
/// The bits of the first flags byte that are 0 in a standard query.
const RESPONSE_AND_OPCODE_MASK: u8 = 0xf8;
const RESPONSE_FLAG: u8 = 0x80;
const RECURSION_DESIRED_FLAG: u8 = 0x01;
const RECURSION_AVAILABLE_FLAG: u8 = 0x80;
/// A compression pointer to the name in the question.
const QUESTION_NAME_POINTER: u16 = 0xc000 | HEADER_BYTES as u16;
/// `getaddrinfo` does not tell the gateway the real value.
const TIME_TO_LIVE_SECONDS: u32 = 30;

#[derive(Debug, Clone, Copy)]
pub(super) enum ResponseCode {
    Success = 0,
    ServerFailure = 2,
    UnknownName = 3,
}

/// A standard query with one question.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Query {
    /// In lower case, without a final dot.
    pub name: String,
    record_type: u16,
    /// The header and the question, which the response repeats.
    prefix: ByteBuf,
}

impl Query {
    pub fn decode_message(message: &[u8]) -> Option<Self> {
        let (header, mut remainder) = message.split_first_chunk::<HEADER_BYTES>()?;
        if header[2] & RESPONSE_AND_OPCODE_MASK != 0 || header[4..6] != [0, 1] {
            return None;
        }
        let mut labels = Vec::new();
        loop {
            let (&length, after_length) = remainder.split_first()?;
            let label;
            (label, remainder) = after_length.split_at_checked(length.into())?;
            if label.is_empty() {
                break;
            }
            labels.push(str::from_utf8(label).ok()?);
        }
        let (&[type_high, type_low, ..], remainder) = remainder.split_first_chunk::<4>()?;
        Some(Self {
            name: labels.join(".").to_ascii_lowercase(),
            record_type: u16::from_be_bytes([type_high, type_low]),
            prefix: ByteBuf::from(&message[..message.len() - remainder.len()]),
        })
        .filter(|query| is_host_name(&query.name))
    }

    /// Returns whether the question is for IPv4 or IPv6 addresses.
    pub fn is_address_query(&self) -> bool {
        [TYPE_A, TYPE_AAAA].contains(&self.record_type)
    }

    /// Returns the response, with those of `addresses` whose family the question names.
    pub fn encode_response(&self, code: ResponseCode, addresses: &[IpAddr]) -> Vec<u8> {
        let answers = addresses.iter().filter_map(|address| match (address, self.record_type) {
            (IpAddr::V4(ip), TYPE_A) => Some(ip.octets().to_vec()),
            (IpAddr::V6(ip), TYPE_AAAA) => Some(ip.octets().to_vec()),
            _ => None,
        });
        let mut response = self.prefix.to_vec();
        response[2] = RESPONSE_FLAG | response[2] & RECURSION_DESIRED_FLAG;
        response[3] = RECURSION_AVAILABLE_FLAG | code as u8;
        response[6..HEADER_BYTES].fill(0);
        for octets in answers.take(MAX_ADDRESS_COUNT) {
            // The low byte of the answer count.
            response[7] += 1;
            let fields = [QUESTION_NAME_POINTER, self.record_type, CLASS_INTERNET];
            response.extend(fields.into_iter().flat_map(u16::to_be_bytes));
            response.extend(TIME_TO_LIVE_SECONDS.to_be_bytes());
            response.extend((octets.len() as u16).to_be_bytes());
            response.extend(octets);
        }
        response
    }
}
