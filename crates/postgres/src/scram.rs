//! The client's side of SCRAM-SHA-256 without channel binding, as in RFC 5802.
//!
//! That of `postgres-protocol` refuses over 100,000 iterations, which `scram_iterations` may exceed.

use std::borrow::Cow;
use std::num::NonZeroU32;

use aws_lc_rs::{digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD, Engine};

use crate::PostgresError;

/// Limits the processor time that a server can demand for a login to a few seconds.
const MAX_ITERATION_COUNT: u32 = 10_000_000;

/// It announces no channel binding.
const GS2_HEADER: &str = "n,,";

pub(crate) struct ScramClient {
    nonce: String,
}

/// The last messages of an exchange.
pub(crate) struct ScramProof {
    pub(crate) client_message: String,
    /// Only a server that knows the password can send this.
    pub(crate) expected_server_message: String,
}

impl ScramClient {
    pub(crate) fn new() -> Self {
        let nonce = BASE64_STANDARD.encode(rand::random::<[u8; 18]>());
        Self { nonce }
    }

    /// PostgreSQL takes the user from the startup message.
    pub(crate) fn format_first_message(&self) -> String {
        format!("{GS2_HEADER}n=,r={}", self.nonce)
    }

    /// Answers the server's first message, `challenge`. It can block for seconds.
    pub(crate) fn compute_proof(
        &self,
        password: &str,
        challenge: &str,
    ) -> Result<ScramProof, PostgresError> {
        let (nonce, salt, iteration_count) = parse_challenge(challenge)
            .filter(|(nonce, ..)| nonce.starts_with(&self.nonce))
            .ok_or_else(|| PostgresError::Authentication("invalid SCRAM challenge".into()))?;
        if iteration_count.get() > MAX_ITERATION_COUNT {
            return Err(PostgresError::Authentication(format!(
                "the role's password has {iteration_count} SCRAM iterations: set it again with scram_iterations of at most {MAX_ITERATION_COUNT}"
            )));
        }
        // PostgreSQL uses a password unchanged if it cannot normalize it.
        let password = stringprep::saslprep(password).unwrap_or(Cow::Borrowed(password));
        let (algorithm, mut key) = (pbkdf2::PBKDF2_HMAC_SHA256, [0; 32]);
        pbkdf2::derive(
            algorithm,
            iteration_count,
            &salt,
            password.as_bytes(),
            &mut key,
        );

        let prefix = format!("c={},r={nonce}", BASE64_STANDARD.encode(GS2_HEADER));
        let first_message = self.format_first_message();
        let transcript = [&first_message[GS2_HEADER.len()..], challenge, &prefix].join(",");
        let client_key = sign_text(key, "Client Key");
        let stored_key = digest::digest(&digest::SHA256, client_key.as_ref());
        let client_signature = sign_text(stored_key, &transcript);
        let pairs = client_key.as_ref().iter().zip(client_signature.as_ref());
        let proof = Vec::from_iter(pairs.map(|(left, right)| left ^ right));
        let server_signature = sign_text(sign_text(key, "Server Key"), &transcript);
        Ok(ScramProof {
            client_message: format!("{prefix},p={}", BASE64_STANDARD.encode(proof)),
            expected_server_message: format!("v={}", BASE64_STANDARD.encode(server_signature)),
        })
    }
}

fn sign_text(key: impl AsRef<[u8]>, text: &str) -> hmac::Tag {
    hmac::sign(
        &hmac::Key::new(hmac::HMAC_SHA256, key.as_ref()),
        text.as_bytes(),
    )
}

/// Returns the nonce, the salt and the iteration count.
fn parse_challenge(challenge: &str) -> Option<(&str, Vec<u8>, NonZeroU32)> {
    let mut fields = challenge.split(',');
    let mut take_field = |prefix| fields.next()?.strip_prefix(prefix);
    Some((
        take_field("r=")?,
        BASE64_STANDARD.decode(take_field("s=")?).ok()?,
        take_field("i=")?.parse().ok()?,
    ))
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;

    #[test]
    fn messages_equal_those_of_another_client_for_any_password() {
        // Normalization removes the soft hyphen, and prohibits the control character.
        for password in ["secret", "se\u{ad}cret", "se\u{ad}\u{7}cret"] {
            let mut other = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
            let first_message = String::from_utf8(other.message().to_vec()).unwrap();
            let nonce = first_message.split_once("r=").unwrap().1.to_owned();
            let challenge = format!("r={nonce}server,s=c2FsdA==,i=16");
            let client = ScramClient { nonce };
            assert_eq!(client.format_first_message(), first_message);
            let proof = client.compute_proof(password, &challenge).unwrap();
            other.update(challenge.as_bytes()).unwrap();
            assert_eq!(proof.client_message.as_bytes(), other.message());
            (other.finish(proof.expected_server_message.as_bytes())).unwrap();
        }
    }

    #[test]
    fn invalid_challenge_is_refused() {
        let client = ScramClient {
            nonce: "own".into(),
        };
        for (challenge, expected) in [
            ("r=other,s=c2FsdA==,i=16", "invalid"),
            ("r=own1,s=c2FsdA==,i=0", "invalid"),
            ("r=own1,s=c2FsdA==", "invalid"),
            ("r=own1,s=c2FsdA==,i=10000001", "scram_iterations"),
        ] {
            let error = client.compute_proof("secret", challenge).err().unwrap();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
