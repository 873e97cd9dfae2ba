"""Retries against a scripted gateway."""

import math
import os
import pickle
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import grpc
import pytest

from walbroker import Client, FencedError, GatewayError
from walbroker.v1 import gateway_pb2 as messages


@contextmanager
def run_gateway(**handlers):
    server = grpc.server(ThreadPoolExecutor(8))
    server.add_generic_rpc_handlers(
        [grpc.method_handlers_generic_handler("walbroker.v1.Gateway", handlers)]
    )
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(0)


def refuse_call(context, reason):
    context.set_trailing_metadata([("walbroker-reason", reason)])
    context.abort(grpc.StatusCode.UNAVAILABLE, "the cause")


@pytest.mark.parametrize("timeout", [30, math.inf])
def test_retry_uses_a_new_connection_to_the_same_address(timeout):
    peers = []

    def describe(_request, context):
        peers.append(context.peer())
        if context.peer() == peers[0]:
            refuse_call(context, "unavailable")
        return b""

    with (
        run_gateway(DescribeTimeline=grpc.unary_unary_rpc_method_handler(describe)) as address,
        Client([address], timeout=timeout) as client,
    ):
        client.describe_timeline("")
    assert len(peers) == 2


def test_timeout_raises_the_last_answer():
    calls, is_finished = [], threading.Event()

    def describe(request, context):
        calls.append(request)
        if len(calls) > 1:
            is_finished.wait()
        refuse_call(context, "overloaded")

    with (
        run_gateway(DescribeTimeline=grpc.unary_unary_rpc_method_handler(describe)) as address,
        Client([address], timeout=5) as client,
        pytest.raises(GatewayError, match="overloaded: the cause"),
    ):
        try:
            client.describe_timeline("")
        finally:
            is_finished.set()


def test_subscription_outlasts_its_timeout_while_the_gateway_answers():
    end_time = time.monotonic() + 6

    def subscribe(_request, context):
        if time.monotonic() < end_time:
            refuse_call(context, "unavailable")
        yield messages.SubscribeResponse(data=b"record").SerializeToString()

    with (
        run_gateway(Subscribe=grpc.unary_stream_rpc_method_handler(subscribe)) as address,
        Client([address], timeout=4) as client,
    ):
        assert next(client.subscribe("", 0)).data == b"record"


def test_retry_reads_the_current_certificate(tmp_path):
    directory = os.environ["WALBROKER_TEST_TLS_DIRECTORY"]
    shutil.copytree(directory, tmp_path, dirs_exist_ok=True)
    # The gateway rejects this certificate, as it does an expired one.
    shutil.copy(tmp_path / "ca.pem", tmp_path / "cert.pem")
    with Client(os.environ["WALBROKER_TEST_GATEWAYS"].split(","), tmp_path) as client:
        shutil.copytree(directory, tmp_path, dirs_exist_ok=True)
        assert client.create_timeline().timeline


def test_error_crosses_a_process_boundary():
    error = pickle.loads(pickle.dumps(FencedError("fenced", "the cause", term=7)))
    assert (type(error), str(error), error.term) == (FencedError, "fenced: the cause", 7)
