//! Merges flags, the environment and a TOML file, in that order of precedence.
//!
//! The file's entries become flags, so one parser validates the values of all three sources.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, Parser};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::ambiguity::{Ambiguity, check_argument};
use crate::id_arguments::set_id_parsers;
use crate::{
    DEFAULT_CLUSTER_DIRECTORY, ORIGIN_FILE_NAME, PROFILE_FILE_NAME, Profile, ProfileOrigin,
};

/// The id of the argument that names the file. It marks a command as a node.
const CONFIG_ID: &str = "config";
/// The id of the argument that marks any other command as a client.
const STORE_ID: &str = "store";
const NODES_ID: &str = "nodes";
const GATEWAYS_ID: &str = "gateways";
const PROFILE_ID: &str = "profile";
/// The id of the flag that runs a one-time action instead of the node. A supervisor would repeat it.
const RECOVER_STORE_ID: &str = "recover_store";

/// The settings could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// A value is missing or invalid, or the user asked for help.
    #[error(transparent)]
    Arguments(#[from] clap::Error),
    #[error(
        "no cluster is selected: pass --nodes, --store or --profile, or run `walbroker cluster up` in this directory"
    )]
    NoCluster,
    #[error(
        "{directory} was copied or moved from {origin}, and its profile leads to the cluster there: run `walbroker cluster up --directory {directory}` first"
    )]
    CopiedCluster { directory: PathBuf, origin: PathBuf },
    #[error("cannot read settings from {path}")]
    Read {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("invalid settings in {path}")]
    Syntax {
        path: PathBuf,
        source: Box<toml::de::Error>,
    },
    #[error("unknown key {key:?} in {path}; expected one of: {expected}")]
    UnknownKey {
        path: PathBuf,
        key: String,
        expected: String,
    },
    #[error("key {key:?} in {path} must be {expected}")]
    InvalidType {
        path: PathBuf,
        key: String,
        expected: &'static str,
    },
    #[error(
        "recover_store is set in the config file or the environment, so every start would recover the store and exit: remove it, and pass --recover-store on the command line once"
    )]
    PersistentRecovery,
    #[error("{key} is {value:?}, but {cause}")]
    Ambiguous {
        key: String,
        value: String,
        cause: Ambiguity,
    },
}

/// Parses `arguments`, of which the first is the program's name.
///
/// In a command that has `--config`, each `--some-flag` can also be set by the environment
/// variable `WALBROKER_SOME_FLAG` or by the key `some_flag` in that file.
///
/// Any other command that has `--store` gets `--profile`, which names a [`Profile`]. If neither is
/// set, the profile of the local cluster in the default directory applies. Its `--nodes`, `--store*`,
/// `--broker` and `--gateway` flags get environment variables too.
pub fn load_settings<P: Parser>(
    arguments: impl IntoIterator<Item = impl Into<OsString>>,
) -> Result<P, SettingsError> {
    let mut arguments: Vec<OsString> = arguments.into_iter().map(Into::into).collect();
    let command = add_setting_sources(set_id_parsers(P::command()));
    // A wrong argument is reported first, unless the file could supply what is missing.
    if let Err(error) = command.clone().try_get_matches_from(&arguments)
        && error.kind() != ErrorKind::MissingRequiredArgument
    {
        return Err(error.into());
    }
    let file_flags = read_file_flags(&command, &arguments)?;
    let flags_end = arguments
        .iter()
        .take_while(|&argument| argument != "--")
        .count();
    let has_recovery_flag = arguments[..flags_end].contains(&"--recover-store".into());
    arguments.splice(
        flags_end..flags_end,
        file_flags.into_iter().map(OsString::from),
    );
    let matches = command.clone().try_get_matches_from(arguments)?;
    check_values(&command, &matches)?;
    let (selected, values) = find_selected_command(&command, &matches);
    if has_argument(selected, RECOVER_STORE_ID)
        && values.get_flag(RECOVER_STORE_ID)
        && !has_recovery_flag
    {
        return Err(SettingsError::PersistentRecovery);
    }
    Ok(P::from_arg_matches(&matches)?)
}

/// Refuses an ambiguous value from any source.
fn check_values(root: &Command, root_matches: &ArgMatches) -> Result<(), SettingsError> {
    let (command, matches) = find_selected_command(root, root_matches);
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        for value in matches.get_raw(id).into_iter().flatten() {
            let value = value.to_string_lossy();
            check_argument(argument, &value).map_err(|cause| SettingsError::Ambiguous {
                key: get_key(argument).unwrap_or_else(|| id.to_owned()),
                value: value.into_owned(),
                cause,
            })?;
        }
    }
    Ok(())
}

/// Returns the innermost subcommand that `matches` names, and its values.
fn find_selected_command<'a>(
    mut command: &'a Command,
    mut matches: &'a ArgMatches,
) -> (&'a Command, &'a ArgMatches) {
    while let Some((name, inner_matches)) = matches.subcommand()
        && let Some(inner_command) = command.find_subcommand(name)
    {
        (command, matches) = (inner_command, inner_matches);
    }
    (command, matches)
}

fn add_setting_sources(command: Command) -> Command {
    if has_argument(&command, CONFIG_ID) {
        add_environment_variables(command, |_| true)
    } else if has_argument(&command, STORE_ID) {
        let help = format!(
            "TOML file with nodes, store, store_endpoint, broker, gateway and tls_directory [default without --nodes or --store: {DEFAULT_CLUSTER_DIRECTORY}/{PROFILE_FILE_NAME}]"
        );
        let profile = Arg::new(PROFILE_ID)
            .long(PROFILE_ID)
            .env("WALBROKER_PROFILE");
        add_environment_variables(command, |key| {
            key.starts_with(STORE_ID) || key == NODES_ID || key == "broker" || key == "gateway"
        })
        .arg(
            profile
                .value_name("FILE")
                .value_parser(clap::value_parser!(PathBuf))
                .help(help),
        )
    } else {
        command.mut_subcommands(add_setting_sources)
    }
}

fn add_environment_variables(command: Command, is_selected: fn(&str) -> bool) -> Command {
    command.mut_args(|argument| match get_key(&argument) {
        Some(key) if is_selected(&key) => {
            let takes_value = argument.get_action().takes_values();
            argument
                .env(format!("WALBROKER_{}", key.to_uppercase()))
                .hide_env_values(true)
                .ignore_case(takes_value)
        }
        _ => argument,
    })
}

fn has_argument(command: &Command, id: &str) -> bool {
    command
        .get_arguments()
        .any(|argument| argument.get_id() == id)
}

fn get_key(argument: &Arg) -> Option<String> {
    argument.get_long().map(|name| name.replace('-', "_"))
}

fn iter_settings(command: &Command) -> impl Iterator<Item = (String, &Arg)> {
    let arguments = command
        .get_arguments()
        .filter(|argument| argument.get_id() != CONFIG_ID);
    arguments.filter_map(|argument| Some((get_key(argument)?, argument)))
}

/// Returns a flag for each entry of the file that neither `arguments` nor the environment sets.
fn read_file_flags(root: &Command, arguments: &[OsString]) -> Result<Vec<String>, SettingsError> {
    let root_matches = root
        .clone()
        .ignore_errors(true)
        .try_get_matches_from(arguments)?;
    let (command, matches) = find_selected_command(root, &root_matches);
    let Some((path, table)) = read_entries(command, matches)? else {
        return Ok(Vec::new());
    };
    let mut flags = Vec::new();
    for (key, value) in table {
        let path = path.clone();
        let Some((_, argument)) = iter_settings(command).find(|(name, _)| *name == key) else {
            let keys: Vec<_> = iter_settings(command).map(|(name, _)| name).collect();
            return Err(SettingsError::UnknownKey {
                path,
                key,
                expected: keys.join(", "),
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

/// Returns the path and entries of the config or profile that applies to `command`.
fn read_entries(
    command: &Command,
    matches: &ArgMatches,
) -> Result<Option<(PathBuf, Table)>, SettingsError> {
    let get_path = |id| has_argument(command, id).then(|| matches.get_one::<PathBuf>(id).cloned());
    let is_set = |id| has_argument(command, id) && matches.contains_id(id);
    let default_profile = Path::new(DEFAULT_CLUSTER_DIRECTORY).join(PROFILE_FILE_NAME);
    let path = match (get_path(CONFIG_ID), get_path(PROFILE_ID)) {
        (Some(Some(path)), _) => return read_file(&path).map(|table| Some((path, table))),
        (_, Some(Some(path))) => path,
        // An explicit cluster must never be combined with the local cluster's other settings.
        (_, Some(None)) if ![STORE_ID, NODES_ID, GATEWAYS_ID].into_iter().any(is_set) => {
            if !default_profile.exists() {
                return Err(SettingsError::NoCluster);
            }
            default_profile
        }
        _ => return Ok(None),
    };
    require_original_directory(&path)?;
    let mut table =
        Table::try_from(read_file::<Profile>(&path)?).expect("the profile was parsed from TOML");
    // Nodes take precedence over a store, but a profile must not override a flag.
    if is_set(STORE_ID) {
        table.remove(NODES_ID);
    }
    if is_set(GATEWAYS_ID) {
        table.retain(|key, _| key != NODES_ID && !key.starts_with(STORE_ID));
    }
    table.retain(|key, _| iter_settings(command).any(|(name, _)| name == key));
    Ok(Some((path, table)))
}

/// Fails if `profile` is in a copy of a local cluster's directory that has not been started.
fn require_original_directory(profile: &Path) -> Result<(), SettingsError> {
    let path = profile.with_file_name(ORIGIN_FILE_NAME);
    let (true, Ok(mut directory)) = (profile.ends_with(PROFILE_FILE_NAME), path.canonicalize())
    else {
        return Ok(());
    };
    directory.pop();
    let origin = read_file::<ProfileOrigin>(&path)?.directory;
    if origin != directory {
        return Err(SettingsError::CopiedCluster { directory, origin });
    }
    Ok(())
}

fn read_file<T: DeserializeOwned>(path: &Path) -> Result<T, SettingsError> {
    let text = std::fs::read_to_string(path).map_err(|source| SettingsError::Read {
        path: path.into(),
        source,
    })?;
    toml::from_str(&normalize_spacing(&text)).map_err(|source| SettingsError::Syntax {
        path: path.into(),
        source: Box::new(source),
    })
}

/// Accepts CR as a line ending, and any Unicode space before a line's first string.
fn normalize_spacing(text: &str) -> String {
    let normalize_line = |line: &str| {
        let (head, strings) = line.split_at(line.find(['"', '\'']).unwrap_or(line.len()));
        head.replace(char::is_whitespace, " ") + strings + "\n"
    };
    let lines = text.lines().flat_map(|line| line.split('\r'));
    lines.map(normalize_line).collect()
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
    fn spacing_and_case_are_normalized_outside_free_text() {
        let text = format!("{FILE}log_format = 'JSON'\n").replace('\n', "\r");
        let settings =
            load_file(&text.replace(' ', "\u{a0}").replace(",\u{a0}", ","), &[]).unwrap();
        assert_eq!(settings.fleet.rack, "--a\u{a0}b");
        assert_eq!(settings.node.log_format, crate::LogFormat::Json);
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
            ("batch_interval = '0M'", "batch_interval is \"0M\""),
            ("event_log = '~/events'", "event_log is \"~/events\""),
            ("log_level = 'inf'", "'inf' for '--log-level"),
        ] {
            let error = load_file(&format!("{FILE}{line}"), &[]).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
