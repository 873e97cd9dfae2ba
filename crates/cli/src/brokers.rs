//! Queries that any of a cluster's brokers can answer.

use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tonic::transport::Channel;
use walbroker_proto::v1::broker_client::BrokerClient;
use walbroker_proto::{Identity, Transport};

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) const REBUILDING_WARNING: &str =
    "the broker has just started or resumed, so its view may be incomplete";

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct BrokerAddresses {
    /// Address of a broker; repeat it for a standby
    #[arg(
        long = "broker",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = walbroker_service::parse_address,
        required = true
    )]
    pub(crate) brokers: Vec<String>,
}

impl BrokerAddresses {
    /// Sends `query` to every broker. Returns the first answer that satisfies `is_complete`, so
    /// that a restarted broker does not hide its standby's view, or else the last answer.
    pub(crate) async fn query_brokers<T>(
        &self,
        transport: &Transport,
        query: impl AsyncFn(BrokerClient<Channel>) -> tonic::Result<tonic::Response<T>>,
        is_complete: impl Fn(&T) -> bool,
    ) -> anyhow::Result<T> {
        let query = async |channel| Ok(query(BrokerClient::new(channel)).await?.into_inner());
        self.query_channels(transport, query, |answer| !is_complete(answer))
            .await
    }

    /// Like [`Self::query_brokers`], for any service of a broker. Returns the first answer for which
    /// `count_missing` gives the default value, or else the last one with the lowest value.
    pub(crate) async fn query_channels<T, Count: Ord + Default>(
        &self,
        transport: &Transport,
        query: impl AsyncFn(Channel) -> tonic::Result<T>,
        count_missing: impl Fn(&T) -> Count,
    ) -> anyhow::Result<T> {
        let query_broker = async |address: &String| {
            let exchange = async {
                let channel = transport.connect_channel(address, Identity::Broker).await?;
                query(channel)
                    .await
                    .map_err(|status| anyhow!("broker {address}: {}", status.message()))
            };
            tokio::time::timeout(QUERY_TIMEOUT, exchange)
                .await
                .with_context(|| {
                    format!("broker {address} did not answer within {QUERY_TIMEOUT:?}")
                })?
        };
        let mut queries: FuturesUnordered<_> = self.brokers.iter().map(query_broker).collect();
        let (mut incomplete_answers, mut errors) = (Vec::new(), Vec::new());
        while let Some(result) = queries.next().await {
            match result {
                Ok(answer) if count_missing(&answer) == Count::default() => return Ok(answer),
                Ok(answer) => incomplete_answers.push(answer),
                Err(error) => errors.push(walbroker_proto::format_error_chain(error.as_ref())),
            }
        }
        (incomplete_answers
            .into_iter()
            .rev()
            .min_by_key(count_missing))
        .with_context(|| errors.join("; "))
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn broker_list_may_have_spaces() {
        let command = BrokerAddresses::augment_args(Command::new("test"));
        let matches = command.get_matches_from(["test", "--broker", "a:1, b:2"]);
        let addresses = BrokerAddresses::from_arg_matches(&matches).unwrap();
        assert_eq!(addresses.brokers, ["a:1", "b:2"]);
    }
}
