//! Application service data units. They are carried as they came, so only what routes them is read.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The causes of transmission that commands have (IEC 60870-5-101, 7.2.3).
pub mod cause {
    pub const ACTIVATION: u8 = 6;
    pub const CONFIRMATION: u8 = 7;
    pub const DEACTIVATION: u8 = 8;
    pub const DEACTIVATION_CONFIRMATION: u8 = 9;
    pub const TERMINATION: u8 = 10;
    pub const UNKNOWN_TYPE: u8 = 44;
    pub const UNKNOWN_CAUSE: u8 = 45;
    pub const UNKNOWN_COMMON_ADDRESS: u8 = 46;
    pub const UNKNOWN_OBJECT: u8 = 47;
}

/// The type of a general interrogation.
const INTERROGATION: u8 = 100;
/// The common address of all stations at once.
pub const EVERY_STATION: u16 = u16::MAX;
/// What an APDU of 253 bytes leaves.
pub(crate) const MAX_BYTES: usize = 249;
/// Its type, count, cause, originator and common address, and its first object's address.
const HEAD_BYTES: usize = 9;
const CAUSE_BITS: u8 = 0x3f;
const NEGATIVE: u8 = 0x40;
const TEST: u8 = 0x80;
const SELECT: u8 = 0x80;
const TIME_TAG_BYTES: usize = 7;

/// One with at least one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Asdu(Vec<u8>);

impl Asdu {
    /// Takes bytes of a length that one can have.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        (HEAD_BYTES..=MAX_BYTES).contains(&bytes.len()).then(|| Self(bytes.into()))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn type_id(&self) -> u8 {
        self.0[0]
    }

    pub fn cause(&self) -> u8 {
        self.0[2] & CAUSE_BITS
    }

    pub fn is_negative(&self) -> bool {
        self.0[2] & NEGATIVE != 0 || self.cause() >= cause::UNKNOWN_TYPE
    }

    pub fn common_address(&self) -> u16 {
        u16::from_le_bytes([self.0[4], self.0[5]])
    }

    /// If it is one single, double or setpoint command: whether that only selects.
    pub fn selects(&self) -> Option<bool> {
        // The value, which ends with its qualifier.
        let value = match self.type_id() {
            45 | 46 | 58 | 59 => 1,
            48 | 49 | 61 | 62 => 3,
            50 | 63 => 5,
            _ => return None,
        };
        (self.0[1] == 1 && self.0.len() == HEAD_BYTES + value + self.time_tag_bytes())
            .then(|| self.0[HEAD_BYTES + value - 1] & SELECT != 0)
    }

    /// Whether it is an interrogation, or an answer to one.
    pub fn is_interrogation(&self) -> bool {
        self.type_id() == INTERROGATION && self.0[1] == 1 && self.0.len() == HEAD_BYTES + 1
    }

    pub fn originator(&self) -> u8 {
        self.0[3]
    }

    /// Its common address and its object's.
    pub fn object(&self) -> &[u8] {
        &self.0[4..HEAD_BYTES]
    }

    /// Whether it confirms some command, positively or negatively.
    pub fn is_confirmation(&self) -> bool {
        matches!(
            self.cause(),
            cause::CONFIRMATION | cause::DEACTIVATION_CONFIRMATION | cause::UNKNOWN_TYPE
                ..=cause::UNKNOWN_OBJECT
        )
    }

    /// What each answer to a command repeats: its type, object and value, and whether it selects. RTUs may put in their own
    /// time tags and qualifiers. It is empty for what is no command.
    pub fn subject(&self) -> Vec<u8> {
        if self.selects().is_none() {
            return Vec::new();
        }
        let state_bits = match self.type_id() {
            45 | 58 => 0b01,
            46 | 59 => 0b11,
            _ => 0,
        };
        // Some RTUs terminate a command in the words of its selection.
        let select = if self.cause() == cause::TERMINATION { 0 } else { SELECT };
        let qualifier = self.0.len() - self.time_tag_bytes() - 1;
        [&[self.type_id(), self.0[qualifier] & (select | state_bits)], &self.0[4..qualifier]].concat()
    }

    /// Whether it is a command that operates, as neither a selection nor a deactivation does.
    pub fn operates(&self) -> bool {
        self.cause() == cause::ACTIVATION && self.selects() == Some(false)
    }

    fn time_tag_bytes(&self) -> usize {
        if self.type_id() >= 58 { TIME_TAG_BYTES } else { 0 }
    }

    /// The same for another station.
    pub fn for_station(&self, common_address: u16) -> Self {
        Self([&self.0[..4], &common_address.to_le_bytes(), &self.0[6..]].concat())
    }

    /// The same with another cause.
    pub fn mirrored(&self, cause: u8) -> Self {
        let mut bytes = self.0.clone();
        bytes[2] = bytes[2] & TEST | cause;
        Self(bytes)
    }

    /// The same with another cause, and negative.
    pub fn refused(&self, cause: u8) -> Self {
        self.mirrored(cause | NEGATIVE)
    }
}

impl fmt::Display for Asdu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let object = u32::from_le_bytes([self.0[6], self.0[7], self.0[8], 0]);
        let (station, value) = (self.common_address(), hex::encode(&self.0[HEAD_BYTES..]));
        write!(f, "station {station}, object {object}, type {}, value {value}", self.type_id())
    }
}

impl From<Asdu> for String {
    fn from(asdu: Asdu) -> Self {
        hex::encode(asdu.0)
    }
}

impl TryFrom<String> for Asdu {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::decode(text).ok().and_then(|bytes| Self::new(&bytes)).ok_or("it is no ASDU")
    }
}
