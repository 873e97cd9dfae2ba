//! Checks that a server's `synchronous_standby_names` makes every commit wait for `ingest`.

use crate::connection::Connection;
use crate::{PostgresError, PrimarySettings};

/// Fails if the server can confirm a commit without the standby `settings.pg_application_name`.
pub(crate) async fn check_standby_names(
    connection: &mut Connection,
    settings: &PrimarySettings,
) -> Result<(), PostgresError> {
    let row = connection
        .query_row("SHOW synchronous_standby_names")
        .await?;
    let (setting, name) = (row.concat(), settings.pg_application_name.clone());
    let cluster_name = connection.query_row("SHOW cluster_name").await?.concat();
    if !is_standby_required(&setting, &name, &cluster_name) {
        return Err(PostgresError::IngestNotRequired { setting, name });
    }
    Ok(())
}

/// `setting` is `LIST` or `[FIRST | ANY] COUNT (LIST)`, which the server has validated. In each form,
/// a wildcard or a name beyond `COUNT` can replace a disconnected standby. So can a default name,
/// which several standbys share: `walreceiver`, or the `cluster_name` that a base backup copies.
fn is_standby_required(setting: &str, name: &str, cluster_name: &str) -> bool {
    let (required_count, list) = match split_unquoted(setting, &['(', ')'])[..] {
        [prefix, list, _] => {
            let digits = prefix.trim_matches(|character: char| !character.is_ascii_digit());
            (digits.parse().unwrap_or(0), list)
        }
        _ => (1, setting),
    };
    let mut other_count = 0;
    let entries = split_unquoted(list, &[',']);
    for entry in entries.iter().map(|entry| entry.trim()) {
        let unquoted = entry.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
        let entry = unquoted.unwrap_or(entry).replace("\"\"", "\"");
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
