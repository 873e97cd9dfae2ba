//! Conversions between [`walbroker_core::protocol`] and `log.proto`.

/// A message that is valid Protocol Buffers, but not valid in the log protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedMessage {
    #[error("a required {0} is missing or has an unknown variant")]
    Missing(&'static str),
    #[error("unknown {name} value {value}")]
    UnknownEnum { name: &'static str, value: i32 },
    #[error("the terms and LSNs of a term history do not increase strictly")]
    UnorderedHistory,
    #[error("a membership does not have three distinct members and a valid replacement")]
    InvalidMembership,
    #[error("a group range does not have three members and a valid bit_count for its first_key")]
    InvalidGroupRange,
    #[error("hello is set after the first batch")]
    RepeatedHello,
}

impl From<MalformedMessage> for tonic::Status {
    fn from(error: MalformedMessage) -> Self {
        Self::invalid_argument(format!("malformed message: {error}"))
    }
}

/// A lossless conversion to the generated type `Wire`. Log bytes are shared, never copied.
pub trait Convert<Wire>: Sized {
    /// Converts to the generated type.
    fn into_wire(self) -> Wire;

    /// Validates and converts the generated type.
    fn from_wire(wire: Wire) -> Result<Self, MalformedMessage>;
}

/// Implements [`Convert`] from one expression for each direction.
macro_rules! convert_with {
    ($core:ty => $wire:ty, |$value:pat_param| $into:expr, |$encoded:pat_param| $from:expr) => {
        impl Convert<$wire> for $core {
            #[inline]
            fn into_wire(self) -> $wire {
                let $value = self;
                $into
            }

            #[inline]
            fn from_wire($encoded: $wire) -> Result<Self, MalformedMessage> {
                Ok($from)
            }
        }
    };
}

/// Extends a conversion to a required field, which `prost` represents as an `Option`.
macro_rules! convert_required {
    ($core:ty => $wire:ty) => {
        convert_with!($core => Option<$wire>, |value| Some(value.into_wire()), |wire| {
            Self::from_wire(wire.ok_or(MalformedMessage::Missing(stringify!($core)))?)?
        });
    };
}

/// Converts structs whose fields have the same names on both sides.
macro_rules! convert_structs {
    ($($core:ident => $wire:ty { $($field:ident),* })*) => {$(
        convert_with!(
            $core => $wire,
            |value| {
                type Wire = $wire;
                Wire { $($field: value.$field.into_wire()),* }
            },
            |wire| Self { $($field: Convert::from_wire(wire.$field)?),* }
        );
        convert_required!($core => $wire);
    )*};
}

/// Converts an enum and a `oneof` whose variants have the same names. Each `custom` entry is a
/// variant of the enum and of the `oneof`, written so that both are a pattern and an expression.
macro_rules! convert_variants {
    ($core:ident => $wire:ty {
        unit: $($unit:ident),*; tuple: $($tuple:ident),*
        $(; custom: $([$($value:tt)*] = [$($encoded:tt)*]),*)?
    }) => {
        const _: () = {
            type Wire = $wire;
            convert_with!(
                $core => Wire,
                |value| match value {
                    $(Self::$unit => Wire::$unit(crate::v1::LogEmpty {}),)*
                    $(Self::$tuple(inner) => Wire::$tuple(inner.into_wire()),)*
                    $($(Self::$($value)* => Wire::$($encoded)*,)*)?
                },
                |wire| match wire {
                    $(Wire::$unit(_) => Self::$unit,)*
                    $(Wire::$tuple(inner) => Self::$tuple(Convert::from_wire(inner)?),)*
                    $($(Wire::$($encoded)* => Self::$($value)*,)*)?
                }
            );
        };
        convert_required!($core => $wire);
    };
}

mod groups;
mod ingestion;
mod refusal;
mod request;
mod response;
mod values;
