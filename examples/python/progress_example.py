"""Publishes progress as a log node and receives it as a subscriber, with stock grpcio."""

import argparse
import secrets

import grpc
from walbroker.v1 import broker_pb2, broker_pb2_grpc

TIMEOUT_SECONDS = 30
PUBLISHED_LSNS = (8192, 16384, 24576)


def publish_lsn(
    broker: broker_pb2_grpc.BrokerStub, cluster: str, timeline: str, sequence: int, lsn: int
) -> None:
    """Reports that log node 1 has flushed and committed `timeline` up to `lsn`."""
    request = broker_pb2.PublishRequest(
        cluster=cluster,
        reporter=broker_pb2.Reporter(node=1, role=broker_pb2.REPORTER_ROLE_LOG_NODE, rack="rack-1"),
        sequence=sequence,
        reports={timeline: broker_pb2.Progress(flush_lsn=lsn, commit_lsn=lsn, term=1)},
    )
    broker.Publish(request, timeout=TIMEOUT_SECONDS)


def exchange_reports(broker: broker_pb2_grpc.BrokerStub) -> None:
    """Publishes each of `PUBLISHED_LSNS`, and waits until the subscription delivers it."""
    # A random cluster id isolates these reports from those of a real fleet on the same broker.
    cluster, timeline = secrets.token_hex(16), secrets.token_hex(16)
    request = broker_pb2.WatchRequest(cluster=cluster, timelines=[timeline])
    responses = broker.Watch(request, timeout=TIMEOUT_SECONDS)
    # A response without reports is a heartbeat.
    reports = (report for response in responses for report in response.reports)
    for sequence, lsn in enumerate(PUBLISHED_LSNS, start=1):
        publish_lsn(broker, cluster, timeline, sequence, lsn)
        report = next(reports)
        print(f"node {report.node} committed {report.progress.commit_lsn}")
    responses.cancel()


def main() -> None:
    """Connects to the broker that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a broker without TLS")
    address: str = parser.parse_args().address
    with grpc.insecure_channel(address) as channel:
        try:
            grpc.channel_ready_future(channel).result(TIMEOUT_SECONDS)
        except grpc.FutureTimeoutError:
            parser.exit(1, f"cannot connect to {address} within {TIMEOUT_SECONDS} s\n")
        exchange_reports(broker_pb2_grpc.BrokerStub(channel))


if __name__ == "__main__":
    main()
