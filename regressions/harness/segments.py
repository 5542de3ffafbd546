"""What lies in a relay's store."""

import contextlib
import struct
from collections.abc import Iterator
from pathlib import Path

from .network import Network

HEADER_BYTES = 24
ENVELOPE = 1


def runs(net: Network, relay: str) -> list[Path]:
    return sorted(net.nodes[relay].data.glob("3*.log"))


def records(file: Path) -> Iterator[tuple[int, bytes]]:
    """The offset and the bytes of each record of a segment, by crates/store/src/format/record.rs."""
    with contextlib.suppress(FileNotFoundError):
        data, at = file.read_bytes(), 0
        while any(data[at : at + HEADER_BYTES]) and at + HEADER_BYTES <= len(data):
            start = at + HEADER_BYTES
            at = start + struct.unpack_from("<I", data, at)[0]
            if start < at <= len(data):
                yield start, data[start:at]


def files_with(net: Network, relay: str, needle: bytes) -> list[str]:
    found = []
    for file in net.nodes[relay].data.iterdir():
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found += [file.name] if needle in file.read_bytes() else []
    return found
