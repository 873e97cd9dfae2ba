"""Appends standard input to a timeline, and prints what a subscription receives.

Usage: example.py HOST:PORT[,HOST:PORT...] TIMELINE [TLS_DIRECTORY]
"""

import os
import sys
from threading import Thread

from walbroker import Client, Writer


def append_input(writer: Writer) -> None:
    # Each append takes a round trip, so it carries all the input that has arrived.
    while data := os.read(sys.stdin.fileno(), 1 << 16):
        writer.append(data)


gateways, timeline, *tls_directory = sys.argv[1:]
with Client(gateways.split(","), next(iter(tls_directory), None)) as client:
    writer = client.open_writer(timeline)
    chunks = client.subscribe(timeline, writer.end_lsn)
    Thread(target=append_input, args=[writer], daemon=True).start()
    for chunk in chunks:
        sys.stdout.buffer.write(chunk.data)
        sys.stdout.flush()
