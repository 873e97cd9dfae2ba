//! The one set-up in which every commit waits for a quorum: the server has loaded the module, and
//! `ingest` is its only synchronous standby.

use std::convert::Infallible;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::connection::Connection;
use crate::slots::DEFAULT_DATABASE;
use crate::{PostgresError, PrimarySettings};

const MONITOR_INTERVAL: Duration = Duration::from_secs(10);

const RELOAD_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RELOAD_POLL_COUNT: usize = 200;

/// Fails unless the server has the supported set-up.
pub(crate) async fn check_requirements(
    connection: &mut Connection,
    settings: &PrimarySettings,
) -> Result<(), PostgresError> {
    require_module(connection, settings).await?;
    let level = connection.show_setting("synchronous_commit").await?;
    if ["local", "off"].contains(&&*level) {
        return Err(PostgresError::AsynchronousCommit(level));
    }
    let name = settings.pg_application_name.clone();
    // The module refuses other standbys with this name. These two are a standby's defaults.
    if settings.pg_allow_missing_module {
        let cluster_name = connection.show_setting("cluster_name").await?;
        if name.eq_ignore_ascii_case("walreceiver") || name.eq_ignore_ascii_case(&cluster_name) {
            return Err(PostgresError::SharedStandbyName(name));
        }
    }
    let setting = connection.show_setting("synchronous_standby_names").await?;
    if !is_only_standby(&setting, &name) {
        return Err(PostgresError::WrongStandbyNames { setting, name });
    }
    Ok(())
}

/// Fails if the server has not loaded the module, unless `settings` allow that.
pub(crate) async fn require_module(
    connection: &mut Connection,
    settings: &PrimarySettings,
) -> Result<(), PostgresError> {
    if settings.pg_allow_missing_module {
        return Ok(());
    }
    match connection.show_setting("walbroker.module_version").await {
        Err(error) if error.is_undefined_object() => Err(PostgresError::MissingModule),
        result => result.map(drop),
    }
}

/// Logs an error while a reload has broken the set-up, which the module would prevent. Disconnecting
/// would make no commit wait, and would lose more of those that have not waited.
pub(crate) async fn monitor_requirements(settings: &PrimarySettings) -> Infallible {
    if !settings.pg_allow_missing_module {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(MONITOR_INTERVAL).await;
        if let Err(error) = connect_and_check(settings).await
            && !error.is_transient()
        {
            tracing::error!(%error, "the server may confirm commits that no log node has");
        }
    }
}

async fn connect_and_check(settings: &PrimarySettings) -> Result<(), PostgresError> {
    check_requirements(&mut Connection::open_replication(settings).await?, settings).await
}

/// Like [`check_requirements`], but accepts an empty `synchronous_standby_names` that
/// [`set_standby_name`] may change, and then returns true.
pub(crate) async fn needs_standby_name(
    connection: &mut Connection,
    settings: &PrimarySettings,
) -> Result<bool, PostgresError> {
    let result = check_requirements(connection, settings).await;
    let may_change_setting = async {
        let query = "SELECT has_parameter_privilege('synchronous_standby_names', 'ALTER SYSTEM') \
                     AND has_function_privilege('pg_reload_conf()', 'EXECUTE') \
                     AND current_setting('allow_alter_system', true) IS DISTINCT FROM 'off'";
        let mut session = Connection::open_session(settings, DEFAULT_DATABASE).await?;
        session.query_row(query).await
    };
    if matches!(&result, Err(PostgresError::WrongStandbyNames { setting, .. }) if setting.is_empty())
        && may_change_setting.await.is_ok_and(|row| row == ["t"])
    {
        return Ok(true);
    }
    result.map(|()| false)
}

/// Makes `ingest` the synchronous standby, and waits until the server has reloaded that setting.
pub(crate) async fn set_standby_name(settings: &PrimarySettings) -> Result<(), PostgresError> {
    let name = &settings.pg_application_name;
    let is_plain = name.bytes().all(|byte| byte.is_ascii_lowercase());
    let entry = if is_plain {
        name.clone()
    } else {
        escape_identifier(name)
    };
    let mut session = Connection::open_session(settings, DEFAULT_DATABASE).await?;
    let literal = escape_literal(&entry);
    let command = format!("ALTER SYSTEM SET synchronous_standby_names = {literal}");
    session.query_row(&command).await?;
    session.query_row("SELECT pg_reload_conf()").await?;
    let policy = ConstantBuilder::new()
        .with_delay(RELOAD_POLL_INTERVAL)
        .with_max_times(MAX_RELOAD_POLL_COUNT);
    (|| connect_and_check(settings)).retry(policy).await
}

/// Returns whether `setting` lists only `name`. The server has validated it as `LIST` or
/// `[FIRST | ANY] COUNT (LIST)`.
fn is_only_standby(setting: &str, name: &str) -> bool {
    let parts = setting.trim().strip_suffix(')');
    let (prefix, list) = parts
        .and_then(|text| text.split_once('('))
        .unwrap_or(("1", setting));
    let count = prefix.trim_matches(|character: char| !character.is_ascii_digit());
    let is_listed = |entry: &str| list.trim().eq_ignore_ascii_case(entry);
    count == "1" && name != "*" && (is_listed(name) || is_listed(&escape_identifier(name)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn setting_must_list_only_the_name_of_ingest() {
        for (setting, expected) in [
            ("walbroker", true),
            (r#" "WalBroker" "#, true),
            ("FIRST 1 (walbroker)", true),
            (r#"any 1("walbroker" ) "#, true),
            ("", false),
            ("*", false),
            ("walbroker2", false),
            ("2 (walbroker)", false),
            ("2 (walbroker, other)", false),
            ("walbroker, other", false),
            ("ANY 1 (walbroker, other)", false),
            (r#""1(walbroker)""#, false),
        ] {
            assert_eq!(is_only_standby(setting, "walbroker"), expected, "{setting}");
        }
    }
}
