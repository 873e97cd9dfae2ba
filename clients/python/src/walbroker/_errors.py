"""The failures of `gateway.proto`."""

import grpc

# The reason of a status that gRPC or the listener has produced.
_REASONS = {
    grpc.StatusCode.CANCELLED: "unavailable",
    grpc.StatusCode.DEADLINE_EXCEEDED: "unavailable",
    grpc.StatusCode.INTERNAL: "unavailable",
    grpc.StatusCode.UNAVAILABLE: "unavailable",
    grpc.StatusCode.UNKNOWN: "unavailable",
    grpc.StatusCode.RESOURCE_EXHAUSTED: "overloaded",
    grpc.StatusCode.PERMISSION_DENIED: "permission_denied",
    grpc.StatusCode.UNAUTHENTICATED: "permission_denied",
}


class GatewayError(Exception):
    """A failed call. `reason` is one of those in `gateway.proto`, and some add `term` or `lsn`."""

    def __init__(
        self, reason: str, message: str, term: int | None = None, lsn: int | None = None
    ) -> None:
        # `pickle` passes these to the constructor.
        super().__init__(reason, message)
        self.reason = reason
        self.term = term
        self.lsn = lsn
        self._message = message

    def __str__(self) -> str:
        return f"{self.reason}: {self._message}"

    @property
    def is_transient(self) -> bool:
        """Whether the same call may succeed later."""
        return self.reason in ("unavailable", "overloaded")


class FencedError(GatewayError):
    """Another writer has opened the timeline, at `term`."""


class ConflictError(GatewayError):
    """The request's `base_version` is outdated. The catalog has `version`."""

    def __init__(self, message: str, version: int) -> None:
        super().__init__("conflict", message)
        self.args = (message, version)
        self.version = version


def is_answer(error: grpc.RpcError) -> bool:
    """Whether a gateway has sent the failure, so that the connection works."""
    return any(entry.key == "walbroker-reason" for entry in error.trailing_metadata() or ())


def convert_error(error: grpc.RpcError, address: str) -> GatewayError:
    metadata = {entry.key: str(entry.value) for entry in error.trailing_metadata() or ()}
    reason = metadata.get("walbroker-reason") or _REASONS.get(error.code(), "refused")
    message = f"{error.details()} (gateway {address})"
    if reason == "conflict":
        return ConflictError(message, int(metadata["walbroker-version"]))
    term, lsn = (metadata.get(key) for key in ("walbroker-term", "walbroker-lsn"))
    error_type = FencedError if reason == "fenced" else GatewayError
    return error_type(
        reason,
        message,
        None if term is None else int(term),
        None if lsn is None else int(lsn),
    )
