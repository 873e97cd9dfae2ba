//! Parses the arguments that are a timeline id or an LSN.

use std::any::TypeId;

use clap::{Arg, Command};
use walbroker_core::{Lsn, TimelineId};

/// Selects the parser by the type of each argument, so a new one needs no code.
pub(crate) fn set_id_parsers(command: Command) -> Command {
    let set_parser = |argument: Arg| match argument.get_value_parser().type_id() {
        id if id == TypeId::of::<TimelineId>() => argument.value_parser(parse_timeline_id),
        id if id == TypeId::of::<Lsn>() => argument.value_parser(parse_lsn),
        _ => argument,
    };
    command.mut_args(set_parser).mut_subcommands(set_id_parsers)
}

/// An id from a file with CRLF line endings has a carriage return.
fn parse_timeline_id(text: &str) -> Result<TimelineId, String> {
    (text.trim().parse()).map_err(|error| {
        format!("{error}. `walbroker postgres list --json` has a database's timeline")
    })
}

fn parse_lsn(text: &str) -> Result<Lsn, String> {
    let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
    let postgres_lsn = (text.split_once('/'))
        .and_then(|(high, low)| Some(parse_half(high)? << 32 | parse_half(low)?));
    text.parse().map_err(|error| match postgres_lsn {
        Some(lsn) => format!("expected a decimal LSN, which is {lsn} for PostgreSQL's {text}"),
        None => format!("expected a decimal LSN: {error}"),
    })
}
