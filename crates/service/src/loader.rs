//! Merges flags, the environment and a TOML file, in that order of precedence.
//!
//! The file's entries become flags, so one parser validates the values of all three sources.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::parser::ValueSource;
use clap::{Arg, ArgAction, Command, Parser};
use toml::{Table, Value};

/// The id of the argument that names the file. It marks a command as a node.
const CONFIG_ID: &str = "config";

/// The settings could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// A value is missing or invalid, or the user asked for help.
    #[error(transparent)]
    Arguments(#[from] clap::Error),
    #[error("cannot read config {path}")]
    Read {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("config {path} is not valid TOML")]
    Syntax {
        path: PathBuf,
        source: Box<toml::de::Error>,
    },
    #[error("unknown key {key:?} in config {path}; expected one of: {expected}")]
    UnknownKey {
        path: PathBuf,
        key: String,
        expected: String,
    },
    #[error("key {key:?} in config {path} must be {expected}")]
    InvalidType {
        path: PathBuf,
        key: String,
        expected: &'static str,
    },
}

/// Parses `arguments`, of which the first is the program's name.
///
/// In a command that has `--config`, each `--some-flag` can also be set by the environment
/// variable `WALBROKER_SOME_FLAG` or by the key `some_flag` in that file.
pub fn load_settings<P: Parser>(
    arguments: impl IntoIterator<Item = impl Into<OsString>>,
) -> Result<P, SettingsError> {
    let mut arguments: Vec<OsString> = arguments.into_iter().map(Into::into).collect();
    let command = add_environment_variables(P::command());
    arguments.extend(
        read_file_flags(&command, &arguments)?
            .into_iter()
            .map(OsString::from),
    );
    Ok(P::from_arg_matches(
        &command.try_get_matches_from(arguments)?,
    )?)
}

fn add_environment_variables(command: Command) -> Command {
    if !command
        .get_arguments()
        .any(|argument| argument.get_id() == CONFIG_ID)
    {
        return command.mut_subcommands(add_environment_variables);
    }
    command.mut_args(|argument| match get_key(&argument) {
        Some(key) => argument
            .env(format!("WALBROKER_{}", key.to_uppercase()))
            .hide_env_values(true),
        None => argument,
    })
}

fn get_key(argument: &Arg) -> Option<String> {
    argument.get_long().map(|name| name.replace('-', "_"))
}

/// Returns a flag for each entry of the file that neither `arguments` nor the environment sets.
fn read_file_flags(root: &Command, arguments: &[OsString]) -> Result<Vec<String>, SettingsError> {
    let root_matches = root
        .clone()
        .ignore_errors(true)
        .try_get_matches_from(arguments)?;
    let (mut command, mut matches) = (root, &root_matches);
    while let Some((name, inner_matches)) = matches.subcommand()
        && let Some(inner_command) = command.find_subcommand(name)
    {
        (command, matches) = (inner_command, inner_matches);
    }
    let Ok(Some(path)) = matches.try_get_one::<PathBuf>(CONFIG_ID) else {
        return Ok(Vec::new());
    };
    let settings = || {
        command
            .get_arguments()
            .filter(|argument| argument.get_id() != CONFIG_ID)
    };
    let mut flags = Vec::new();
    for (key, value) in read_table(path)? {
        let path = path.clone();
        let Some(argument) = settings().find(|argument| get_key(argument).as_ref() == Some(&key))
        else {
            let expected = settings()
                .filter_map(get_key)
                .collect::<Vec<_>>()
                .join(", ");
            return Err(SettingsError::UnknownKey {
                path,
                key,
                expected,
            });
        };
        let entry_flags =
            convert_entry(argument, &value).map_err(|expected| SettingsError::InvalidType {
                path,
                key,
                expected,
            })?;
        let source = matches.value_source(argument.get_id().as_str());
        if source.is_none_or(|source| source == ValueSource::DefaultValue) {
            flags.extend(entry_flags);
        }
    }
    Ok(flags)
}

fn read_table(path: &Path) -> Result<Table, SettingsError> {
    let text = std::fs::read_to_string(path).map_err(|source| SettingsError::Read {
        path: path.into(),
        source,
    })?;
    text.parse().map_err(|source| SettingsError::Syntax {
        path: path.into(),
        source: Box::new(source),
    })
}

/// Returns the flags that set `argument` to `value`, or a description of the expected type.
fn convert_entry(argument: &Arg, value: &Value) -> Result<Vec<String>, &'static str> {
    let flag = format!("--{}", argument.get_long().unwrap_or_default());
    let convert_scalar = |value: &Value| match value {
        Value::String(text) => Ok(format!("{flag}={text}")),
        Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Ok(format!("{flag}={value}")),
        _ => Err("a string or a number"),
    };
    match (argument.get_action(), value) {
        (ArgAction::SetTrue, Value::Boolean(is_set)) => {
            Ok(is_set.then_some(flag).into_iter().collect())
        }
        (ArgAction::SetTrue, _) => Err("true or false"),
        (ArgAction::Append, Value::Array(values)) => values.iter().map(convert_scalar).collect(),
        _ => Ok(vec![convert_scalar(value)?]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FleetSettings, NodeSettings};

    #[derive(Debug, Parser)]
    struct Settings {
        #[command(flatten)]
        node: NodeSettings,
        #[command(flatten)]
        fleet: FleetSettings,
    }

    const FILE: &str = "id = 7\nrack = '--a b'\nlisten = '127.0.0.1:1'\nbroker = ['a:1', 'b:2']\n";

    fn load_file(text: &str, flags: &[&str]) -> Result<Settings, SettingsError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        load_settings([&["node", "--config", file.path().to_str().unwrap()], flags].concat())
    }

    #[test]
    fn file_with_bom_and_crlf_supplies_required_settings() {
        let text = format!("\u{feff}{FILE}allow_insecure = true\n").replace('\n', "\r\n");
        let settings = load_file(&text, &[]).unwrap();
        assert_eq!(settings.fleet.rack, "--a b");
        assert_eq!(settings.fleet.brokers, ["a:1", "b:2"]);
        assert!(settings.node.transport.allow_insecure);
    }

    #[test]
    fn flags_replace_file_values() {
        let settings = load_file(FILE, &["--id=8", "--broker=c:3"]).unwrap();
        assert_eq!(settings.fleet.id.0, 8);
        assert_eq!(settings.fleet.brokers, ["c:3"]);
    }

    #[test]
    fn invalid_entries_are_refused_by_name() {
        for (line, expected) in [
            ("rak = 'a'", "unknown key \"rak\""),
            ("config = 'other.toml'", "unknown key \"config\""),
            ("allow_insecure = 'no'", "key \"allow_insecure\""),
            ("advertise = ['a:1']", "key \"advertise\""),
            ("log_level = 'inf'", "'inf' for '--log-level"),
        ] {
            let error = load_file(&format!("{FILE}{line}"), &[]).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
