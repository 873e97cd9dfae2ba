//! Checks that a server's `synchronous_standby_names` makes every commit wait for `ingest`.

use std::convert::Infallible;
use std::time::Duration;

use crate::connection::Connection;
use crate::slots::DEFAULT_DATABASE;
use crate::{PostgresError, PrimarySettings};

const MONITOR_INTERVAL: Duration = Duration::from_secs(30);

/// Fails if the server can confirm a commit without the standby `settings.pg_application_name`.
/// Connected standbys are visible only with access to `database`.
pub(crate) async fn check_standby_names(
    connection: &mut Connection,
    settings: &PrimarySettings,
    database: &str,
) -> Result<(), PostgresError> {
    let row = connection
        .query_row("SHOW synchronous_standby_names")
        .await?;
    let (setting, name) = (row.concat(), settings.pg_application_name.clone());
    let cluster_name = connection.query_row("SHOW cluster_name").await?.concat();
    if !is_standby_required(&setting, &name, &cluster_name) {
        return Err(PostgresError::IngestNotRequired { setting, name });
    }
    if parse_setting(&setting).1.len() > 1
        && let Ok(Some(name)) = find_duplicate_name(settings, database).await
    {
        return Err(PostgresError::DuplicateStandbyName(name));
    }
    Ok(())
}

/// Logs an error while two standbys share a synchronous name. Disconnecting would be worse, because
/// PostgreSQL would then confirm every commit through those two.
pub(crate) async fn monitor_standby_names(settings: &PrimarySettings) -> Infallible {
    loop {
        tokio::time::sleep(MONITOR_INTERVAL).await;
        match find_duplicate_name(settings, DEFAULT_DATABASE).await {
            Ok(Some(name)) => tracing::error!("{}", PostgresError::DuplicateStandbyName(name)),
            // The server logs each refused connection.
            Err(error) if !error.is_transient() => {
                tracing::info!(%error, "cannot check pg_stat_replication for duplicate standby names");
                return std::future::pending().await;
            }
            Ok(None) | Err(_) => {}
        }
    }
}

/// Returns a name in `synchronous_standby_names` that several connected standbys have.
async fn find_duplicate_name(
    settings: &PrimarySettings,
    database: &str,
) -> Result<Option<String>, PostgresError> {
    let mut session = Connection::open_session(settings, database).await?;
    let setting = session.query_row("SHOW synchronous_standby_names").await?;
    // A base backup has two connections. The state is null for a role without `pg_read_all_stats`.
    let query = "SELECT string_agg(name, chr(10)) FROM (SELECT lower(application_name) AS name \
                 FROM pg_catalog.pg_stat_replication WHERE state IS DISTINCT FROM 'backup' \
                 GROUP BY 1 HAVING count(*) > 1) AS duplicates";
    let duplicates = session.query_row(query).await?.concat();
    let (_, names) = parse_setting(&setting.concat());
    Ok(names.into_iter().find(|name| {
        !name.eq_ignore_ascii_case(&settings.pg_application_name)
            && (duplicates.lines()).any(|duplicate| name.eq_ignore_ascii_case(duplicate))
    }))
}

/// Returns the count and the names of `setting`, which the server has validated as `LIST` or
/// `[FIRST | ANY] COUNT (LIST)`.
fn parse_setting(setting: &str) -> (usize, Vec<String>) {
    let (required_count, list) = match split_unquoted(setting, &['(', ')'])[..] {
        [prefix, list, _] => {
            let digits = prefix.trim_matches(|character: char| !character.is_ascii_digit());
            (digits.parse().unwrap_or(0), list)
        }
        _ => (1, setting),
    };
    let entries = split_unquoted(list, &[',']).into_iter().map(str::trim);
    let names = entries.map(|entry| {
        let unquoted = entry.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
        unquoted.unwrap_or(entry).replace("\"\"", "\"")
    });
    (required_count, names.collect())
}

/// In each form of `setting`, a wildcard or a name beyond the count can replace a disconnected standby.
/// So can a default name, which several standbys share: `walreceiver`, or the `cluster_name` that a base
/// backup copies.
fn is_standby_required(setting: &str, name: &str, cluster_name: &str) -> bool {
    let (required_count, entries) = parse_setting(setting);
    let mut other_count = 0;
    for entry in &entries {
        if ["*", "walreceiver", cluster_name]
            .iter()
            .any(|shared| entry.eq_ignore_ascii_case(shared))
        {
            return false;
        }
        other_count += usize::from(!entry.eq_ignore_ascii_case(name));
    }
    other_count < entries.len().min(required_count)
}

/// Splits `text` at each of `separators` outside double quotes.
fn split_unquoted<'a>(text: &'a str, separators: &[char]) -> Vec<&'a str> {
    let mut is_quoted = false;
    Vec::from_iter(text.split(|character| {
        is_quoted ^= character == '"';
        !is_quoted && separators.contains(&character)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn standby_is_required_only_if_no_other_can_replace_it() {
        for (setting, expected) in [
            ("walbroker", true),
            (r#" "WalBroker" "#, true),
            ("FIRST 1 (walbroker)", true),
            ("2 (walbroker, other)", true),
            (r#"any 2("a,(""b)",walbroker)"#, true),
            ("", false),
            ("*", false),
            ("walbroker2", false),
            ("2 (other)", false),
            ("walbroker, other", false),
            ("2 (walbroker, *)", false),
            ("ANY 2 (walbroker, first, second)", false),
        ] {
            assert_eq!(
                is_standby_required(setting, "walbroker", "main"),
                expected,
                "{setting}"
            );
        }
    }
}
