"""Runs against the cluster of `language_clients::python_package_passes_its_tests`."""

import multiprocessing
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from datetime import UTC, datetime
from pathlib import Path

import pytest

from walbroker import Client, FencedError, GatewayError

GATEWAYS = os.environ["WALBROKER_TEST_GATEWAYS"].split(",")
TLS_DIRECTORY = Path(os.environ["WALBROKER_TEST_TLS_DIRECTORY"])


@pytest.fixture
def client():
    with Client(GATEWAYS, TLS_DIRECTORY) as client:
        yield client


@pytest.fixture
def timeline(client):
    return client.create_timeline().timeline


@pytest.fixture
def refusing_address():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def read_bytes(client, timeline, *lsns):
    return b"".join(chunk.data for chunk in client.read(timeline, *lsns))


def test_append_above_the_message_limit_is_readable(client, timeline):
    data = os.urandom(9_000_001)
    assert client.open_writer(timeline).append(data) == len(data)
    assert client.describe_timeline(timeline).commit_lsn == len(data)
    assert read_bytes(client, timeline) == data
    assert read_bytes(client, timeline, 5, 9) == data[5:9]


def test_concurrent_equal_appends_are_all_stored(client, timeline):
    writer = client.open_writer(timeline)
    with ThreadPoolExecutor(10) as executor:
        end_lsns = list(executor.map(writer.append, [b"+1\n"] * 10))
    assert sorted(end_lsns) == list(range(3, 31, 3))
    assert read_bytes(client, timeline) == b"+1\n" * 10


def test_subscription_starts_at_its_lsn(client, timeline):
    client.open_writer(timeline).append(b"record")
    chunk = next(client.subscribe(timeline, 2))
    assert (chunk, chunk.end_lsn) == ((2, b"cord"), 6)


def wait_for_exact_time(client, timeline, lsn):
    for _ in range(60):
        moment = datetime.now(UTC)
        time.sleep(1)
        answer = client.find_lsn(timeline, moment)
        if (answer.lsn, answer.is_exact) == (lsn, True):
            return moment
    pytest.fail(f"no time has the exact LSN {lsn}: {answer}")


def test_branch_before_every_sample_has_no_byte_or_is_refused_with_that_lsn(client, timeline):
    client.open_writer(timeline).append(b"record")
    # The answer is exact only if a sample has found the replicas empty.
    try:
        lsn = client.create_branch(timeline, time=datetime(2000, 1, 1, tzinfo=UTC)).fork_lsn
    except GatewayError as error:
        assert "no exact LSN" in str(error)
        lsn = error.lsn
    assert lsn == 0


def test_branch_inherits_the_log_below_its_fork(client, timeline):
    writer = client.open_writer(timeline)
    writer.append(b"shared, ")
    moment = wait_for_exact_time(client, timeline, 8)
    writer.append(b"parent")
    for fork, expected in [
        ({"lsn": 0}, b""),
        ({"lsn": 8}, b"shared, "),
        ({}, b"shared, parent"),
        ({"time": moment}, b"shared, "),
    ]:
        branch = client.create_branch(timeline, **fork)
        assert branch.fork_lsn == len(expected)
        assert client.create_branch(timeline, branch.timeline, **fork) == branch
        assert client.describe_timeline(branch.timeline).parent == timeline
        client.open_writer(branch.timeline).append(b"child")
        assert read_bytes(client, branch.timeline) == expected + b"child"


def test_branch_with_pages_needs_a_parent_with_a_page_server(client, timeline):
    with pytest.raises(GatewayError, match="page server"):
        client.create_branch(timeline, has_page_server=True)


def test_later_writer_fences_the_earlier_one(client, timeline):
    first = client.open_writer(timeline)
    first.append(b"first")
    with Client(GATEWAYS[::-1], TLS_DIRECTORY) as other_client:
        second = other_client.open_writer(timeline)
        with pytest.raises(FencedError):
            first.append(b"lost")
        second.append(b"second")
    assert read_bytes(client, timeline) == b"firstsecond"


def test_hold_is_created_advanced_and_released(client, timeline):
    client.open_writer(timeline).append(bytes(20))
    hold = client.create_hold(timeline, "backup", 10)
    assert client.create_hold(timeline, "backup", 10) == hold
    advanced = client.advance_hold(timeline, hold, 20)
    assert advanced.lsn == 20
    assert list(client.describe_timeline(timeline).holds) == [advanced]
    client.release_hold(timeline, hold)
    assert not client.describe_timeline(timeline).holds


def test_lsn_for_a_time_omits_later_appends(client, timeline):
    writer = client.open_writer(timeline)
    writer.append(b"early")
    time.sleep(3)
    moment = datetime.now(UTC)
    writer.append(b"late")
    answer = client.find_lsn(timeline, moment)
    assert (answer.lsn, answer.is_exact) == (5, True)
    with pytest.raises(ValueError, match="time zone"):
        client.find_lsn(timeline, moment.replace(tzinfo=None))


def test_error_has_its_reason_and_lsn(client, timeline):
    with pytest.raises(GatewayError) as error:
        read_bytes(client, timeline, 0, 1)
    assert (error.value.reason, error.value.lsn) == ("after_end", 0)
    with pytest.raises(GatewayError) as error:
        next(client.subscribe("f" * 32))
    assert error.value.reason == "unknown_timeline"


def test_client_skips_an_unreachable_gateway(timeline, refusing_address):
    with Client([refusing_address, *GATEWAYS], TLS_DIRECTORY) as client:
        assert client.describe_timeline(timeline).timeline == timeline


def test_calls_fail_after_the_timeout_without_a_gateway(timeline, refusing_address):
    with Client([refusing_address], timeout=0.3) as client:
        for call in (client.open_writer, lambda timeline: next(client.subscribe(timeline))):
            with pytest.raises(GatewayError, match=refusing_address) as error:
                call(timeline)
            assert error.value.is_transient


@pytest.mark.parametrize("gateways", ["127.0.0.1:1", []])
def test_gateways_must_be_a_list(gateways):
    with pytest.raises(ValueError, match="gateways"):
        Client(gateways)


def test_forked_process_cannot_use_the_writer(client, timeline):
    writer = client.open_writer(timeline)
    # Another thread's append can hold the lock at the fork.
    for lock in (nullcontext(), writer._lock):
        with lock:
            worker = multiprocessing.get_context("fork").Process(
                target=expect_refusals, args=(client, writer), daemon=True
            )
            worker.start()
        worker.join(60)
        assert worker.exitcode == 0
    writer.append(b"parent")
    assert read_bytes(client, timeline) == b"parent"


def expect_refusals(client, writer):
    for call in (
        lambda: writer.append(b"child"),
        lambda: client.describe_timeline(writer.timeline),
        lambda: next(client.subscribe(writer.timeline)),
    ):
        with pytest.raises(RuntimeError, match="its own Client"):
            call()
    client.close()


@pytest.mark.parametrize("is_committed", [False, True])
def test_failed_append_precedes_every_other(client, timeline, monkeypatch, is_committed):
    writer = client.open_writer(timeline)
    call_unary = client._gateways.call_unary

    def time_out(*arguments):
        if is_committed:
            call_unary(*arguments)
        raise GatewayError("unavailable", "timeout")

    with monkeypatch.context() as patch:
        patch.setattr(client._gateways, "call_unary", time_out)
        with pytest.raises(GatewayError, match="timeout"):
            writer.append(b"first;")
    for data in (b"second;", b"first"):
        with pytest.raises(GatewayError, match="repeated first") as error:
            writer.append(data)
        assert error.value.is_transient
    writer.append(b"first;")
    writer.append(b"second;")
    assert read_bytes(client, timeline) == b"first;second;"


def test_fenced_writer_stays_fenced_for_other_bytes(client, timeline):
    writer = client.open_writer(timeline)
    client.open_writer(timeline)
    for data in (b"first", b"second"):
        with pytest.raises(FencedError):
            writer.append(data)
