"""Repeats calls across several gateways."""

import os
import random
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from walbroker._errors import convert_error

Response = TypeVar("Response", bound=Message)

_CHANNEL_OPTIONS = [
    ("grpc.ssl_target_name_override", "gateway.walbroker.internal"),
    ("grpc.enable_http_proxy", 0),
    # Pings end the calls of a frozen gateway, and the connect timeout skips it afterwards.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
]
_MIN_RETRY_DELAY = 0.01
_MAX_RETRY_DELAY = 0.5


def _open_channel(address: str, tls_directory: Path | None) -> grpc.Channel:
    if tls_directory is None:
        return grpc.insecure_channel(address, _CHANNEL_OPTIONS)
    files = ((tls_directory / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem"))
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), _CHANNEL_OPTIONS)


class Gateways:
    """Sends every call to one gateway, and moves to the next when that is unavailable."""

    def __init__(
        self, addresses: Sequence[str], tls_directory: Path | None, timeout: float
    ) -> None:
        self._addresses = addresses
        self._channels = [_open_channel(address, tls_directory) for address in addresses]
        self._timeout = timeout
        self._index = 0
        self._is_closed = False
        self._process_id = os.getpid()

    def close(self) -> None:
        self._is_closed = True
        if os.getpid() == self._process_id:
            for channel in self._channels:
                channel.close()

    def require_same_process(self) -> None:
        """A forked process has a copy of each writer's position, and no working channel."""
        if os.getpid() != self._process_id:
            raise RuntimeError(
                f"process {os.getpid()} has inherited this Client from process"
                f" {self._process_id}: each process needs its own Client"
            )

    def call_unary(self, method: str, request: Message, response_type: type[Response]) -> Response:
        deadline, failure_count = time.monotonic() + self._timeout, 0
        while True:
            self.require_same_process()
            index = self._index
            call = self._channels[index].unary_unary(
                f"/walbroker.v1.Gateway/{method}", _encode_request, response_type.FromString
            )
            try:
                return call(request, timeout=deadline - time.monotonic())
            except grpc.RpcError as error:
                failure_count += 1
                self._prepare_retry(error, index, failure_count, deadline)

    def call_stream(
        self, method: str, request: Message, response_type: type[Response]
    ) -> Iterator[Response]:
        """Yields responses until a call succeeds. The caller advances `request` past each one."""
        deadline: float | None = None
        failure_count = 0
        while True:
            self.require_same_process()
            index = self._index
            call = self._channels[index].unary_stream(
                f"/walbroker.v1.Gateway/{method}", _encode_request, response_type.FromString
            )
            responses = call(request)
            try:
                for response_index, response in enumerate(responses):
                    deadline = None
                    # A subscription's first response shows only that the gateway runs.
                    if response_index > 0:
                        failure_count = 0
                    yield response
                    self.require_same_process()
                return
            except grpc.RpcError as error:
                if deadline is None:
                    deadline = time.monotonic() + self._timeout
                failure_count += 1
                self._prepare_retry(error, index, failure_count, deadline)
            finally:
                if os.getpid() == self._process_id:
                    responses.cancel()

    def _prepare_retry(
        self, cause: grpc.RpcError, index: int, failure_count: int, deadline: float
    ) -> None:
        """Raises the error unless another attempt can succeed before `deadline`."""
        error = convert_error(cause, self._addresses[index])
        # Calls that fail together move together, because each move costs a writer an election.
        if error.reason == "unavailable" and self._index == index:
            self._index = (index + 1) % len(self._channels)
        delay = min(_MIN_RETRY_DELAY * 2 ** min(failure_count - 1, 10), _MAX_RETRY_DELAY)
        if self._is_closed or not error.is_transient or time.monotonic() + delay >= deadline:
            raise error from None
        time.sleep(random.uniform(delay / 2, delay))


def _encode_request(request: Message) -> bytes:
    return request.SerializeToString()
