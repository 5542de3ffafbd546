"""Frames on one connection, with the time at which each reached this host."""

import fcntl
import select
import socket
import struct
import termios
import time
from collections import deque

import device_pb2 as pb
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .calls import Call, NoiseSession
from .packing import Unpacker
from .tls import Session

FRAME_BYTES_MAX = 1024 * 1024


def now() -> int:
    """Unix microseconds, as in a history."""
    return time.time_ns() // 1000


def framed(frame: pb.FromDevice) -> bytes:
    return struct.pack(">I", frame.ByteSize()) + bytes(frame.SerializeToString())


class Link:
    """Every method raises OSError once the connection is lost."""

    def __init__(
        self,
        address: str,
        key: Ed25519PrivateKey,
        patience: float = 2,
        window: int | None = None,
        call: Call | None = None,
        server_key: bytes | None = None,
    ) -> None:
        """With a `call` it is Noise. With a `server_key` any other server is refused."""
        self.address = address
        self.opened_at = now()
        # A lower bound on when the last frame's final byte came, so that a late reader cannot frame the relay.
        self.arrived_after = self.opened_at
        self._looks: deque[tuple[int, int]] = deque()
        self._taken = 0
        self._plaintext = bytearray()
        self.short_parcels = 0
        self._unpacker = Unpacker()
        self._unpacked: deque[pb.Parcel] = deque()
        self._socket = socket.socket()
        try:
            if window:
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._socket.settimeout(patience)
            host, _, port = address.rpartition(":")
            self._socket.connect((host, int(port)))
            self._socket.setblocking(False)
            self._session = NoiseSession(key, call, self._pull) if call else Session(key, self._pull)
            self.first_message = bytes(self._session.outgoing)
            deadline = time.monotonic() + patience
            while (proven := self._session.handshake()) is None:
                if not self._wait(deadline):
                    raise TimeoutError(f"no handshake from {address}")
            if server_key not in (None, proven):
                raise ConnectionError(f"{address} has another key")
        except OSError:
            self.close()
            raise
        self.server_key = proven

    def close(self) -> None:
        self._socket.close()

    def confirm(self, frames: bytes = b"") -> None:
        self._session.write(frames)
        self._flush()

    def send(self, frame: pb.FromDevice) -> None:
        self.send_bytes(frame.SerializeToString())

    def send_bytes(self, message: bytes) -> None:
        self._session.write(struct.pack(">I", len(message)) + message)
        self._flush()

    def receive(self, patience: float) -> pb.ToDevice | None:
        deadline = time.monotonic() + patience
        while (frame := self._take_frame()) is None:
            if (record := self._session.read()) is not None:
                self._plaintext += record
            elif not self._wait(deadline):
                return None
        while self._looks and self._looks[0][1] < self._taken:
            self.arrived_after = self._looks.popleft()[0]
        return frame

    def look(self) -> int:
        """Notes and gives how many bytes have reached this host, read or not."""
        at = now()
        (unread,) = struct.unpack("i", fcntl.ioctl(self._socket, termios.FIONREAD, bytes(4)))
        total: int = self._taken + unread
        if self._looks and self._looks[-1][1] == total:
            self._looks.pop()
        self._looks.append((at, total))
        return total

    def _take_frame(self) -> pb.ToDevice | None:
        if self._unpacked:
            self.short_parcels += 1
            return pb.ToDevice(parcel=self._unpacked.popleft())
        if len(self._plaintext) < 4:
            return None
        end = 4 + int.from_bytes(self._plaintext[:4])
        if end - 4 > FRAME_BYTES_MAX:
            raise ConnectionError("the relay sent a frame over the limit")
        if len(self._plaintext) < end:
            return None
        message = bytes(self._plaintext[4:end])
        del self._plaintext[:end]
        if not message:
            return self._take_frame()
        frame = pb.ToDevice.FromString(message)
        if frame.HasField("packed"):
            self._unpacked.extend(self._unpacker.unpack(frame.packed))
            return self._take_frame()
        return frame

    def _pull(self, size: int) -> bytes | None:
        self.look()
        try:
            data = self._socket.recv(size)
        except BlockingIOError:
            return None
        except OSError:
            return b""
        self._taken += len(data)
        return data

    def _flush(self) -> None:
        try:
            while self._session.outgoing:
                del self._session.outgoing[: self._socket.send(self._session.outgoing)]
        except BlockingIOError:
            pass
        except (BrokenPipeError, ConnectionResetError):
            # What came before the reset can still be read, and reading reports the end.
            self._session.outgoing.clear()

    def _wait(self, deadline: float) -> bool:
        self._flush()
        poller = select.poll()
        poller.register(self._socket, select.POLLIN | (select.POLLOUT if self._session.outgoing else 0))
        left = deadline - time.monotonic()
        return left > 0 and bool(poller.poll(left * 1000))
