//! Stores the project's own types as protobuf messages.
//!
//! It differs from the code that `prost` generates in two ways. An unknown tag is an error, because
//! a process that dropped the field would write the value back without it. And the types need no
//! mirror structs: [`define_message!`](crate::define_message) assigns the tags, and does not compile
//! while a field lacks one.
//!
//! ```
//! use walbroker_core::{Lsn, define_message, tagged::Value};
//!
//! #[derive(Debug, PartialEq)]
//! struct Bookmark {
//!     name: String,
//!     lsn: Option<Lsn>,
//! }
//! define_message!(Bookmark { name = 1, lsn = 2 });
//!
//! let bookmark = Bookmark { name: "a".to_owned(), lsn: Some(Lsn(7)) };
//! let mut encoded = Vec::new();
//! bookmark.encode_value(&mut encoded);
//! assert_eq!(Bookmark::decode_message(&encoded), Ok(bookmark));
//! ```

mod values;

use std::collections::BTreeMap;

pub use prost::encoding::WireType;
use prost::encoding::{decode_key, decode_varint, encode_key, encode_varint, encoded_len_varint};

/// Why bytes are not a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{type_name} has the unknown tag {tag}")]
    UnknownTag { type_name: &'static str, tag: u64 },
    #[error("expected {0}")]
    Expected(&'static str),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
}

/// What a message has under one tag.
#[derive(Clone, Copy, Debug)]
pub enum Payload<'a> {
    /// Reads as zero, or as no bytes.
    Absent,
    Varint(u64),
    Bytes(&'a [u8]),
}

impl<'a> Payload<'a> {
    /// Fails for a length-delimited payload, and for a value outside the range of `T`.
    #[inline]
    pub fn to_integer<T: TryFrom<u64>>(self) -> Result<T, DecodeError> {
        let value = match self {
            Self::Absent => 0,
            Self::Varint(value) => value,
            Self::Bytes(_) => return Err(DecodeError::Expected("a varint")),
        };
        T::try_from(value).map_err(|_| DecodeError::Expected("a smaller integer"))
    }

    /// Fails for a varint.
    #[inline]
    pub fn to_bytes(self) -> Result<&'a [u8], DecodeError> {
        match self {
            Self::Absent => Ok(&[]),
            Self::Bytes(bytes) => Ok(bytes),
            Self::Varint(_) => Err(DecodeError::Expected("a length-delimited field")),
        }
    }
}

/// A type that is stored as one varint, or as one length-delimited payload.
pub trait Value: Sized {
    const WIRE_TYPE: WireType = WireType::LengthDelimited;

    /// Appends the payload, without its key or length.
    fn encode_value(&self, output: &mut Vec<u8>);

    /// Inverts [`Self::encode_value`].
    fn decode_value(payload: Payload<'_>) -> Result<Self, DecodeError>;

    /// Decodes a length-delimited value that fills `input`.
    fn decode_message(input: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_value(Payload::Bytes(input))
    }
}

/// Selects a type's usual [`Field`] implementation.
pub enum DefaultEncoding {}

/// A field of a message: a [`Value`], or an `Option`, `Vec` or `BTreeMap` of values.
pub trait Field<Encoding = DefaultEncoding>: Sized {
    /// Appends any number of payloads under `tag`.
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>);

    /// Adds `payload` to the result of the previous ones. A message without the tag causes one
    /// call, with [`Payload::Absent`].
    fn decode_field(previous: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError>;
}

impl<T: Value> Field for T {
    #[inline]
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>) {
        let start = output.len();
        let value_start = append_field(tag, T::WIRE_TYPE, output, |output| {
            self.encode_value(output)
        });
        // A zero varint and a zero length both equal an absent field.
        if output[value_start..] == [0] {
            output.truncate(start);
        }
    }

    #[inline]
    fn decode_field(_: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError> {
        T::decode_value(payload)
    }
}

impl<T: Value> Field for Option<T> {
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>) {
        encode_repeated(self, tag, output);
    }

    fn decode_field(_: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError> {
        match payload {
            Payload::Absent => Ok(None),
            _ => T::decode_value(payload).map(Some),
        }
    }
}

impl<T: Value> Field for Vec<T> {
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>) {
        encode_repeated(self, tag, output);
    }

    fn decode_field(previous: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError> {
        decode_repeated::<T, _>(previous, payload)
    }
}

impl<K: Field + Ord, V: Field> Field for BTreeMap<K, V> {
    fn encode_field(&self, tag: u32, output: &mut Vec<u8>) {
        for (key, value) in self {
            append_field(tag, WireType::LengthDelimited, output, |output| {
                key.encode_field(1, output);
                value.encode_field(2, output);
            });
        }
    }

    fn decode_field(previous: Option<Self>, payload: Payload<'_>) -> Result<Self, DecodeError> {
        decode_repeated::<(K, V), _>(previous, payload)
    }
}

fn encode_repeated<'a, T: Value + 'a>(
    values: impl IntoIterator<Item = &'a T>,
    tag: u32,
    output: &mut Vec<u8>,
) {
    for value in values {
        append_field(tag, T::WIRE_TYPE, output, |output| {
            value.encode_value(output)
        });
    }
}

fn decode_repeated<T: Value, C: Default + Extend<T>>(
    previous: Option<C>,
    payload: Payload<'_>,
) -> Result<C, DecodeError> {
    let mut collection = previous.unwrap_or_default();
    collection.extend(Option::<T>::decode_field(None, payload)?);
    Ok(collection)
}

/// Returns the offset that follows the key.
#[inline]
fn append_field(
    tag: u32,
    wire_type: WireType,
    output: &mut Vec<u8>,
    encode_payload: impl FnOnce(&mut Vec<u8>),
) -> usize {
    encode_key(tag, wire_type, output);
    let start = output.len();
    if wire_type == WireType::Varint {
        encode_payload(output);
        return start;
    }
    // Most lengths take one byte. A longer one moves the payload, which saves a pass to measure it.
    output.push(0);
    encode_payload(output);
    let (end, length) = (output.len(), (output.len() - start - 1) as u64);
    let extra_bytes = encoded_len_varint(length) - 1;
    if extra_bytes > 0 {
        output.resize(end + extra_bytes, 0);
        output.copy_within(start + 1..end, start + 1 + extra_bytes);
    }
    encode_varint(length, &mut &mut output[start..]);
    start
}

/// Removes the first field of a message from `input`, and returns it with its tag.
#[inline]
pub fn take_field<'a>(input: &mut &'a [u8]) -> Result<(u32, Payload<'a>), DecodeError> {
    let (tag, wire_type) = decode_key(input)?;
    let payload = match wire_type {
        WireType::Varint => Payload::Varint(decode_varint(input)?),
        WireType::LengthDelimited => {
            let length = take_packed(input).map(|length: u64| length as usize)?;
            let bytes = input.split_off(..length);
            Payload::Bytes(bytes.ok_or(DecodeError::Expected("the rest of a field"))?)
        }
        _ => return Err(DecodeError::Expected("a varint or length-delimited field")),
    };
    Ok((tag, payload))
}

/// Removes the first of a sequence of varints, which [`Value::encode_value`] has appended.
#[inline]
pub fn take_packed<T: Value>(input: &mut &[u8]) -> Result<T, DecodeError> {
    T::decode_value(Payload::Varint(decode_varint(input)?))
}

/// Implements [`Value`] for a struct, given a tag for each field.
///
/// `field = TAG as Encoding` selects another [`Field`] implementation. The
/// fields in a final `unstored { .. }` list decode as their default values.
#[macro_export]
macro_rules! define_message {
    (
        $name:ty { $($field:ident = $tag:literal $(as $encoding:ty)?),* $(,)? }
        $(unstored { $($unstored:ident),* $(,)? })?
    ) => {
        impl $crate::tagged::Value for $name {
            fn encode_value(&self, output: &mut Vec<u8>) {
                use $crate::tagged::Field;
                $(<_ as Field<$($encoding)?>>::encode_field(&self.$field, $tag, output);)*
            }

            fn decode_value(
                payload: $crate::tagged::Payload<'_>,
            ) -> Result<Self, $crate::tagged::DecodeError> {
                use $crate::tagged::{DecodeError, Field, Payload, take_field};
                $(let mut $field = None;)*
                let mut input = payload.to_bytes()?;
                while !input.is_empty() {
                    let (tag, payload) = take_field(&mut input)?;
                    // The lint rejects a tag that two fields share.
                    #[deny(unreachable_patterns)]
                    match tag {
                        $($tag => {
                            $field = Some(<_ as Field<$($encoding)?>>::decode_field($field, payload)?)
                        })*
                        _ => {
                            let (type_name, tag) = (stringify!($name), tag.into());
                            return Err(DecodeError::UnknownTag { type_name, tag });
                        }
                    }
                }
                Ok(Self {
                    $($field: match $field {
                        Some(value) => value,
                        None => <_ as Field<$($encoding)?>>::decode_field(None, Payload::Absent)?,
                    },)*
                    $($($unstored: Default::default(),)*)?
                })
            }
        }
    };
}

/// Implements [`Value`] for an enum without fields, given each variant's number.
#[macro_export]
macro_rules! define_enumeration {
    ($name:ty { $($variant:ident = $tag:literal),* $(,)? }) => {
        impl $crate::tagged::Value for $name {
            const WIRE_TYPE: $crate::tagged::WireType = $crate::tagged::WireType::Varint;

            fn encode_value(&self, output: &mut Vec<u8>) {
                let tag: u64 = match self {
                    $(Self::$variant => $tag,)*
                };
                tag.encode_value(output);
            }

            fn decode_value(
                payload: $crate::tagged::Payload<'_>,
            ) -> Result<Self, $crate::tagged::DecodeError> {
                #[deny(unreachable_patterns)]
                match payload.to_integer()? {
                    $($tag => Ok(Self::$variant),)*
                    tag => {
                        let type_name = stringify!($name);
                        Err($crate::tagged::DecodeError::UnknownTag { type_name, tag })
                    }
                }
            }
        }
    };
}

#[cfg(test)]
mod tests;
