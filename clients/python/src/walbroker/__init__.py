"""Writes and follows walbroker timelines through gateways."""

from walbroker._client import Chunk, Client, Writer
from walbroker._errors import FencedError, GatewayError
from walbroker.v1.gateway_pb2 import Hold, TimelineDescription

__all__ = [
    "Chunk",
    "Client",
    "FencedError",
    "GatewayError",
    "Hold",
    "TimelineDescription",
    "Writer",
]
