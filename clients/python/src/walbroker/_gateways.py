"""Repeats calls across several gateways."""

import math
import os
import random
import threading
import time
import weakref
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from walbroker._errors import GatewayError, convert_error, is_answer

Response = TypeVar("Response", bound=Message)

_CHANNEL_OPTIONS = [
    ("grpc.ssl_target_name_override", "gateway.walbroker.internal"),
    ("grpc.enable_http_proxy", 0),
    # Otherwise a new channel would share the connection of the one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
    # Pings end the calls of a frozen gateway, and the connect timeout skips it afterwards.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
]
_MIN_PING_TIMEOUT = 2
_MAX_PING_TIMEOUT = 32
# A ping timeout repeats the previous one if its ping was sent within this time after that.
_SILENCE_INTERVAL = 10
_MIN_RETRY_DELAY = 0.01
_MAX_RETRY_DELAY = 0.5
# gRPC takes a very distant deadline for a past one.
_MAX_ATTEMPT_TIMEOUT = 86400.0


def _open_channel(address: str, tls_directory: Path | None, ping_timeout: int) -> grpc.Channel:
    options = [
        *_CHANNEL_OPTIONS,
        ("grpc.keepalive_timeout_ms", 1000 * ping_timeout),
        ("grpc.http2.ping_timeout_ms", 1000 * ping_timeout),
    ]
    if tls_directory is None:
        return grpc.insecure_channel(address, options)
    files = ((tls_directory / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem"))
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options)


@dataclass
class _Attempts:
    """The failures of one call since its last progress."""

    deadline: float | None = None
    failure_count: int = 0
    last_answer: GatewayError | None = None


class Gateways:
    """Sends every call to one gateway, and moves to the next when that is unavailable."""

    def __init__(
        self, addresses: Sequence[str], tls_directory: Path | None, timeout: float
    ) -> None:
        self._addresses = addresses
        self._tls_directory = tls_directory
        self._timeout = timeout
        self._ping_timeout = _MIN_PING_TIMEOUT
        self._silence_time = -math.inf
        self._current = (0, _open_channel(addresses[0], tls_directory, self._ping_timeout))
        # A replaced channel closes itself once its last call has ended.
        self._channels = weakref.WeakSet([self._current[1]])
        self._lock = threading.Lock()
        self._is_closed = False
        self._process_id = os.getpid()

    def close(self) -> None:
        if os.getpid() == self._process_id:
            with self._lock:
                self._is_closed = True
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
        deadline = time.monotonic() + self._timeout
        attempts = _Attempts(deadline)
        while True:
            self.require_same_process()
            index, channel = self._current
            call = channel.unary_unary(
                f"/walbroker.v1.Gateway/{method}", _encode_request, response_type.FromString
            )
            try:
                return call(request, timeout=min(deadline - time.monotonic(), _MAX_ATTEMPT_TIMEOUT))
            except grpc.RpcError as error:
                self._prepare_retry(error, index, channel, attempts)

    def call_stream(
        self, method: str, request: Message, response_type: type[Response]
    ) -> Iterator[Response]:
        """Yields responses until a call succeeds. The caller advances `request` past each one."""
        attempts = _Attempts()
        while True:
            self.require_same_process()
            index, channel = self._current
            call = channel.unary_stream(
                f"/walbroker.v1.Gateway/{method}", _encode_request, response_type.FromString
            )
            responses = call(request)
            try:
                for response_index, response in enumerate(responses):
                    attempts.deadline = None
                    # A subscription's first response shows only that the gateway runs.
                    if response_index > 0:
                        attempts.failure_count = 0
                    yield response
                    self.require_same_process()
                return
            except grpc.RpcError as error:
                if method == "Subscribe" and is_answer(error):
                    attempts.deadline = None
                self._prepare_retry(error, index, channel, attempts)
            finally:
                if os.getpid() == self._process_id:
                    responses.cancel()

    def _prepare_retry(
        self, cause: grpc.RpcError, index: int, channel: grpc.Channel, attempts: _Attempts
    ) -> None:
        """Raises the error unless another attempt can succeed before the deadline."""
        error = convert_error(cause, self._addresses[index])
        if attempts.deadline is None:
            attempts.deadline = time.monotonic() + self._timeout
        if is_answer(cause):
            attempts.last_answer = error
        elif cause.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
            # The deadline has cut the last attempt short, so an earlier one names the cause.
            error = attempts.last_answer or error
        if error.reason == "unavailable":
            self._replace_channel(index, channel, "ping timeout" in str(error))
        delay = min(_MIN_RETRY_DELAY * 2 ** min(attempts.failure_count, 10), _MAX_RETRY_DELAY)
        attempts.failure_count += 1
        is_late = time.monotonic() + delay >= attempts.deadline
        if self._is_closed or not error.is_transient or is_late:
            raise error from None
        time.sleep(random.uniform(delay / 2, delay))

    def _replace_channel(self, index: int, channel: grpc.Channel, is_silent: bool) -> None:
        """A new channel resolves the name, reads the certificate and asks a load balancer again."""
        index = (index + 1) % len(self._addresses)
        # A file is briefly absent while someone replaces the directory.
        with self._lock, suppress(FileNotFoundError):
            # Calls that fail together move together, because each move costs a writer an election.
            if self._current[1] is channel and not self._is_closed:
                self._update_ping_timeout(is_silent)
                channel = _open_channel(
                    self._addresses[index], self._tls_directory, self._ping_timeout
                )
                self._current = (index, channel)
                self._channels.add(channel)

    def _update_ping_timeout(self, is_silent: bool) -> None:
        """gRPC counts only a ping's answer, which waits behind the messages on a slow link.

        One silent channel suggests a frozen gateway, and two in a row suggest such a link.
        """
        now = time.monotonic()
        if now > self._silence_time + _SILENCE_INTERVAL + self._ping_timeout:
            self._ping_timeout = _MIN_PING_TIMEOUT
        elif is_silent:
            self._ping_timeout = min(4 * self._ping_timeout, _MAX_PING_TIMEOUT)
        if is_silent:
            self._silence_time = now


def _encode_request(request: Message) -> bytes:
    return request.SerializeToString()
