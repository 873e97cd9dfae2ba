"""The calls of `gateway.proto`."""

import secrets
import threading
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from os import PathLike
from pathlib import Path
from typing import NamedTuple, Self

from walbroker._errors import ConflictError, FencedError, GatewayError
from walbroker._gateways import Gateways
from walbroker.v1 import gateway_pb2 as messages

_MAX_REQUEST_BYTES = 1 << 20


def _to_unix_millis(time: datetime) -> int:
    if time.utcoffset() is None:
        raise ValueError(f"time must have a time zone: {time!r}")
    return max((time - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1), 0)


class Chunk(NamedTuple):
    """Committed bytes. Their boundaries are unrelated to those of the appends."""

    lsn: int
    data: bytes

    @property
    def end_lsn(self) -> int:
        return self.lsn + len(self.data)


class Writer:
    """The one writer of a timeline, from `Client.open_writer`. Concurrent appends take turns."""

    def __init__(self, gateways: Gateways, timeline: str, term: int, end_lsn: int) -> None:
        self._gateways = gateways
        self.timeline = timeline
        self.term = term
        self.end_lsn = end_lsn
        # Equal records at one LSN would count as repetitions of one append.
        self._lock = threading.Lock()
        # The log may have these bytes at `end_lsn`, or may still receive them.
        self._failed_append: tuple[bytes, BaseException] | None = None

    def append(self, data: bytes) -> int:
        """Commits `data` at `end_lsn`, and returns the new `end_lsn`.

        After an error the log may have any prefix of `data`. If the error is transient, call it
        again with the same `data`, which duplicates nothing. Other bytes fail until then.
        """
        self._gateways.require_same_process()
        with self._lock:
            self._require_repetition(data)
            try:
                end_lsn = self._append_at_end(data)
            except TypeError:
                # `data` is not bytes, so nothing was sent.
                raise
            except BaseException as error:
                self._failed_append = (data, error)
                raise
            self._failed_append = None
            return end_lsn

    def _require_repetition(self, data: bytes) -> None:
        if self._failed_append is None:
            return
        failed_data, error = self._failed_append
        if data == failed_data:
            return
        if isinstance(error, GatewayError) and not error.is_transient:
            raise error
        raise GatewayError(
            "unavailable",
            f"the append of {len(failed_data)} bytes at LSN {self.end_lsn} has failed,"
            " and must be repeated first",
        ) from error

    def _append_at_end(self, data: bytes) -> int:
        for offset in range(0, len(data), _MAX_REQUEST_BYTES):
            request = messages.AppendRequest(
                timeline=self.timeline,
                term=self.term,
                lsn=self.end_lsn + offset,
                data=data[offset : offset + _MAX_REQUEST_BYTES],
            )
            self._gateways.call_unary("Append", request, messages.AppendResponse)
        self.end_lsn += len(data)
        return self.end_lsn


class Client:
    """A connection to the first of several gateways that works. Threads may share it.

    `gateways` are addresses such as "host:7500". `tls_directory` has `ca.pem`, `cert.pem` and
    `key.pem`. A call raises `GatewayError` once it has been repeated for `timeout` seconds.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        tls_directory: str | PathLike[str] | None = None,
        timeout: float = 30.0,
    ) -> None:
        if isinstance(gateways, str) or not gateways:
            raise ValueError(f"gateways must be a list of one or more addresses: {gateways!r}")
        directory = None if tls_directory is None else Path(tls_directory)
        self._gateways = Gateways(list(gateways), directory, timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections, which fails the calls in progress."""
        self._gateways.close()

    def create_timeline(
        self, timeline: str | None = None, *, tenant: int = 0, segment_size: int = 0
    ) -> messages.TimelineDescription:
        """Creates a timeline without a consumer, by default with a random id."""
        request = messages.CreateTimelineRequest(
            timeline=secrets.token_hex(16) if timeline is None else timeline,
            tenant=tenant,
            segment_size=segment_size,
        )
        return self._gateways.call_unary("CreateTimeline", request, messages.TimelineDescription)

    def create_branch(
        self,
        parent: str,
        timeline: str | None = None,
        *,
        lsn: int | None = None,
        time: datetime | None = None,
        has_page_server: bool = False,
    ) -> messages.CreateBranchResponse:
        """Creates a timeline that begins with the log of `parent`, by default with a random id.

        The fork is at `lsn`, at the LSN of `time`, or else at the end of the committed log.
        A time without an exact LSN is refused, and the error's `lsn` is a lower bound.
        With `has_page_server`, the branch inherits the pages of `parent`.
        """
        if lsn is not None and time is not None:
            raise ValueError("lsn and time exclude each other")
        request = messages.CreateBranchRequest(
            timeline=secrets.token_hex(16) if timeline is None else timeline,
            parent=parent,
            lsn=lsn,
            unix_millis=None if time is None else _to_unix_millis(time),
            has_page_server=has_page_server or None,
        )
        return self._gateways.call_unary("CreateBranch", request, messages.CreateBranchResponse)

    def describe_timeline(self, timeline: str) -> messages.TimelineDescription:
        """Returns the timeline's parameters, its `commit_lsn` and its holds."""
        request = messages.DescribeTimelineRequest(timeline=timeline)
        return self._gateways.call_unary("DescribeTimeline", request, messages.TimelineDescription)

    def open_writer(self, timeline: str) -> Writer:
        """Becomes the timeline's writer, which fences every earlier one. Call it once."""
        # Each attempt names the term that it replaces, so a delayed one cannot fence this writer.
        request = messages.OpenTimelineRequest(timeline=timeline, previous_term=0)
        while True:
            try:
                opening = self._gateways.call_unary(
                    "OpenTimeline", request, messages.OpenTimelineResponse
                )
                return Writer(self._gateways, timeline, opening.term, opening.end_lsn)
            except FencedError as error:
                if error.term is None or error.term <= request.previous_term:
                    raise
                request.previous_term = error.term

    def read(
        self, timeline: str, start_lsn: int | None = None, end_lsn: int | None = None
    ) -> Iterator[Chunk]:
        """Yields a range of the committed log, by default all that has not expired."""
        request = messages.ReadRequest(timeline=timeline, start_lsn=start_lsn, end_lsn=end_lsn)
        for response in self._gateways.call_stream("Read", request, messages.ReadResponse):
            request.start_lsn = response.lsn + len(response.data)
            yield Chunk(response.lsn, response.data)

    def subscribe(self, timeline: str, start_lsn: int | None = None) -> Iterator[Chunk]:
        """Yields the log from `start_lsn` on as it commits, until the timeline is sealed.

        The default is the end of the log when the iteration starts. It waits through an outage of
        the log nodes for as long as a gateway answers.
        """
        request = messages.SubscribeRequest(timeline=timeline, start_lsn=start_lsn)
        response_type = messages.SubscribeResponse
        for response in self._gateways.call_stream("Subscribe", request, response_type):
            request.start_lsn = response.lsn + len(response.data)
            if response.HasField("repair_epoch"):
                request.repair_epoch = response.repair_epoch
            if response.data:
                yield Chunk(response.lsn, response.data)

    def find_lsn(self, timeline: str, time: datetime) -> messages.FindLsnResponse:
        """Returns the `lsn` at which the committed log ended at `time`, which needs a time zone.

        Without `is_exact`, later bytes may have been committed by then too.
        """
        request = messages.FindLsnRequest(timeline=timeline, unix_millis=_to_unix_millis(time))
        return self._gateways.call_unary("FindLsn", request, messages.FindLsnResponse)

    def create_hold(self, timeline: str, name: str, lsn: int) -> messages.Hold:
        """Keeps the log from `lsn` on. Returns the hold `name` if that exists at or below `lsn`."""
        # Each attempt names a version, so a delayed one cannot revive the hold after its release.
        hold = messages.Hold(name=name, lsn=lsn)
        request = messages.HoldRequest(timeline=timeline, hold=hold, base_version=0)
        while True:
            try:
                return self._gateways.call_unary("CreateHold", request, messages.Hold)
            except ConflictError as error:
                if error.version == request.base_version:
                    raise
                request.base_version = error.version

    def advance_hold(self, timeline: str, hold: messages.Hold, lsn: int) -> messages.Hold:
        """Gives up the log below `lsn`, which must be committed. A hold never moves back."""
        advanced = messages.Hold(name=hold.name, id=hold.id, lsn=lsn)
        request = messages.HoldRequest(timeline=timeline, hold=advanced)
        return self._gateways.call_unary("AdvanceHold", request, messages.Hold)

    def release_hold(self, timeline: str, hold: messages.Hold) -> None:
        """Ends `hold`, unless it has ended."""
        request = messages.HoldRequest(timeline=timeline, hold=hold)
        self._gateways.call_unary("ReleaseHold", request, messages.ReleaseHoldResponse)
