//! Finds the role in a libpq connection string, such as `primary_conninfo`.
//!
//! `tokio_postgres::Config` refuses keywords that standbys need, such as `sslrootcert`.

use percent_encoding::percent_decode_str;

use crate::sender::USER_SUFFIX;

/// Returns whether a standby with `conninfo` streams from a gateway.
pub(crate) fn is_gateway_conninfo(conninfo: &str) -> bool {
    let uri = ["postgresql://", "postgres://"]
        .iter()
        .find_map(|scheme| conninfo.strip_prefix(scheme));
    let user = uri.map_or_else(|| find_keyword_user(conninfo), find_uri_user);
    user.is_some_and(|user| user.ends_with(USER_SUFFIX))
}

/// Parses `[USER[:PASSWORD]@]HOSTS[/DATABASE][?KEYWORD=VALUE&...]`.
fn find_uri_user(uri: &str) -> Option<String> {
    let decode_text = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let parts = uri.split_once('@').filter(|parts| !parts.0.contains('/'));
    let (credentials, location) = parts.unwrap_or(("", uri));
    let query = location.split_once('?').unwrap_or_default().1;
    let mut parameters = query.rsplit('&').filter_map(|pair| pair.split_once('='));
    let parameter = parameters.find(|&(keyword, _)| decode_text(keyword) == "user");
    let user = parameter.map(|pair| pair.1);
    user.or(credentials.split(':').next()).map(decode_text)
}

/// Parses `KEYWORD = VALUE ...`, where a value can have single quotes and backslashes. The last one applies.
fn find_keyword_user(mut text: &str) -> Option<String> {
    let mut user = None;
    while let Some((keyword, remainder)) = text.split_once('=') {
        let remainder = remainder.trim_ascii_start();
        let quoted = remainder.strip_prefix('\'');
        let (mut characters, mut value) = (quoted.unwrap_or(remainder).chars(), String::new());
        while let Some(character) = characters.next() {
            match character {
                '\\' => value.extend(characters.next()),
                '\'' if quoted.is_some() => break,
                _ if quoted.is_none() && character.is_ascii_whitespace() => break,
                _ => value.push(character),
            }
        }
        if keyword.trim_ascii() == "user" {
            user = Some(value);
        }
        text = characters.as_str();
    }
    user
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_effective_user_identifies_a_gateway() {
        for (conninfo, expected) in [
            ("user=shop@walbroker host=gateway", true),
            (r"password='it\'s' user = 'shop@walbroker'", true),
            ("user=postgres user=shop@walbroker", true),
            ("postgresql://shop%40walbroker:secret@gateway:5433", true),
            ("postgres://postgres@gateway/?user=shop@walbroker", true),
            ("postgres://gateway?port=5433&user=shop%40walbroker", true),
            ("", false),
            ("user=shop@walbroker user=postgres", false),
            ("user=postgres password=secret@walbroker", false),
            ("password='a user=shop@walbroker' user2=b", false),
            (r"password=a\ user=shop@walbroker", false),
            ("postgresql://postgres@walbroker-db-1/", false),
            ("postgresql://postgres@walbroker", false),
            ("postgresql://shop%40walbroker@db-1?user=postgres", false),
        ] {
            assert_eq!(is_gateway_conninfo(conninfo), expected, "{conninfo}");
        }
    }
}
