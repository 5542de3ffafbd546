"""A stand-in for a seized node of a scene's own network: TLS with that node's key, through GnuTLS."""

import ctypes
import socket
import struct
from collections.abc import Iterator
from ctypes import byref, c_size_t, c_void_p
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from client import tls

# From gnutls.h.
SERVER, CERTIFICATE_REQUIRED = 1, 2


class StandIn:
    """One blocking connection, with frames on it."""

    def __init__(self, link: socket.socket, key_file: Path, protocol: bytes, is_server: bool) -> None:
        key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key_file.read_text().split()[1]))
        public = tls.KEY_PREFIX + key.public_key().public_bytes_raw()
        private = key.private_bytes(Encoding.DER, PrivateFormat.PKCS8, NoEncryption())
        self.link, self.session, credentials, gnutls = link, c_void_p(), c_void_p(), tls.gnutls
        gnutls.gnutls_init(
            byref(self.session), (SERVER if is_server else tls.CLIENT) | tls.NO_TICKETS | tls.ENABLE_RAWPK
        )
        gnutls.gnutls_certificate_allocate_credentials(byref(credentials))
        keys = byref(tls.datum(public)), byref(tls.datum(private))
        gnutls.gnutls_certificate_set_rawpk_key_mem(credentials, *keys, tls.FORMAT_DER, None, 0, None, 0, 0)
        gnutls.gnutls_credentials_set(self.session, tls.CREDENTIALS_CERTIFICATE, credentials)
        gnutls.gnutls_priority_set_direct(self.session, tls.PRIORITIES, None)
        gnutls.gnutls_alpn_set_protocols(self.session, byref(tls.datum(protocol)), 1, tls.ALPN_MANDATORY)
        if is_server:
            gnutls.gnutls_certificate_server_set_request(self.session, CERTIFICATE_REQUIRED)
        gnutls.gnutls_transport_set_int2(self.session, link.fileno(), link.fileno())
        tls.checked(gnutls.gnutls_handshake(self.session))

    def send(self, frame: bytes) -> None:
        tls.gnutls.gnutls_record_send(self.session, struct.pack(">I", len(frame)) + frame, c_size_t(4 + len(frame)))

    def frames(self) -> Iterator[bytes]:
        buffer, data = ctypes.create_string_buffer(tls.RECORD_BYTES), b""
        while (size := tls.gnutls.gnutls_record_recv(self.session, buffer, c_size_t(tls.RECORD_BYTES))) > 0:
            data += buffer.raw[:size]
            while len(data) >= 4 and len(data) >= (end := 4 + int.from_bytes(data[:4], "big")):
                yield data[4:end]
                data = data[end:]
