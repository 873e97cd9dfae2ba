//! Refuses values that parse, but whose author probably means something else.
//!
//! Each check accepts text that is not of its type, for which the type's parser has the error.
//! [`crate::load_settings`] checks every argument by its type, and a duration inside another value
//! goes through [`parse_duration`].

use std::any::TypeId;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Arg;

/// A smaller number without a unit could be meant as MiB or GiB.
const MIN_UNITLESS_SIZE: ByteSize = ByteSize::mib(1);

/// Why a value has two plausible meanings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ambiguity {
    #[error("the unit M is ambiguous: write m for minutes, or months")]
    MinutesOrMonths,
    #[error("the units m and M are ambiguous: write min or months")]
    MinutesInLongDuration,
    #[error("a number lacks its unit")]
    SplitNumber,
    #[error("the size needs a unit, such as B, KiB, MiB or GiB")]
    MissingSizeUnit,
    #[error("the unit could mean bits: sizes are in bytes, such as MB or MiB")]
    BitsOrBytes,
    #[error("~ and $ are not expanded: write the full path, or prefix it with ./")]
    UnexpandedPath,
    #[error("the path starts or ends with whitespace: remove it, or enclose it in ./ and /")]
    PaddedPath,
}

/// Checks the text of a duration.
pub fn check_duration(text: &str) -> Result<(), Ambiguity> {
    if humantime::parse_duration(text).is_err() {
        return Ok(());
    }
    if iter_units(text).any(|unit| unit == "M") {
        return Err(Ambiguity::MinutesOrMonths);
    }
    // The parser reads "1 30s" as 130 s.
    let mut numbers = text.split(char::is_alphabetic);
    if numbers.any(|number| number.trim().contains(char::is_whitespace)) {
        return Err(Ambiguity::SplitNumber);
    }
    Ok(())
}

/// Parses a duration that passes [`check_duration`].
pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    check_duration(text)?;
    Ok(humantime::parse_duration(text)?)
}

/// Like [`parse_duration`], for a value that is plausibly months, so that `6m` can mean six of them.
pub fn parse_long_duration(text: &str) -> anyhow::Result<Duration> {
    if iter_units(text).any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err(Ambiguity::MinutesInLongDuration.into());
    }
    parse_duration(text)
}

fn iter_units(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphabetic())
}

/// Checks the text of a size or of a rate in bytes per second.
pub fn check_size(text: &str) -> Result<(), Ambiguity> {
    let Ok(size) = text.parse::<ByteSize>() else {
        return Ok(());
    };
    let unit = text.trim_matches(|character: char| !character.is_alphabetic());
    if unit.is_empty() && (ByteSize(1)..MIN_UNITLESS_SIZE).contains(&size) {
        return Err(Ambiguity::MissingSizeUnit);
    }
    if unit.starts_with(char::is_uppercase) && unit.ends_with('b') {
        return Err(Ambiguity::BitsOrBytes);
    }
    Ok(())
}

/// Checks a path, which no shell has expanded if it comes from a file or a service definition.
pub fn check_path(text: &str) -> Result<(), Ambiguity> {
    if text != text.trim() {
        return Err(Ambiguity::PaddedPath);
    }
    match text.starts_with(['~', '$']) {
        true => Err(Ambiguity::UnexpandedPath),
        false => Ok(()),
    }
}

/// Selects the check by the type or the `value_name` of `argument`, so a new setting needs no code.
pub(crate) fn check_argument(argument: &Arg, text: &str) -> Result<(), Ambiguity> {
    let value_type = argument.get_value_parser().type_id();
    let value_name = argument.get_value_names().and_then(<[_]>::first);
    match value_name.map_or("", |name| name.as_str()) {
        "SIZE" => check_size(text),
        "TENANT=SIZE,..." => text
            .split(',')
            .filter_map(|entry| entry.split_once('='))
            .try_for_each(|(_, size)| check_size(size)),
        "LOCATION" => check_path(text),
        _ if value_type == TypeId::of::<PathBuf>() => check_path(text),
        _ if value_type == TypeId::of::<Duration>() => check_duration(text),
        _ if value_type == TypeId::of::<humantime::Duration>() => check_duration(text),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ambiguous_values_are_refused() {
        for text in ["15m", "15min", "1m 30s", "1.5 h", "300ms", "6months", "0"] {
            assert_eq!(check_duration(text), Ok(()), "{text}");
        }
        for text in ["15M", "15 M", "1h30M", "1M30s"] {
            assert_eq!(check_duration(text), Err(Ambiguity::MinutesOrMonths));
        }
        assert_eq!(check_duration("1 30s"), Err(Ambiguity::SplitNumber));
        for text in ["128B", "128 MiB", "128mb", "1.5GB", "0", "1048576"] {
            assert_eq!(check_size(text), Ok(()), "{text}");
        }
        for text in ["128", " 65536 ", "1.5"] {
            assert_eq!(check_size(text), Err(Ambiguity::MissingSizeUnit));
        }
        for text in ["100Mb", "1 Gib"] {
            assert_eq!(check_size(text), Err(Ambiguity::BitsOrBytes));
        }
        assert_eq!(check_path("./~/data"), Ok(()));
        for text in [" /volume", "/volume\n"] {
            assert_eq!(check_path(text), Err(Ambiguity::PaddedPath));
        }
        for text in ["~/data", "$HOME/data"] {
            assert_eq!(check_path(text), Err(Ambiguity::UnexpandedPath));
        }
    }
}
