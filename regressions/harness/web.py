"""Certificates, and web servers."""

import ssl
import threading
from collections.abc import Callable, Iterable
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from .network import Network
from .nodes import Node


def serve(
    net: Network,
    handler: Callable[..., BaseHTTPRequestHandler],
    certificate: tuple[Path, Path] | None = None,
    address: tuple[str, int] = ("127.0.0.1", 0),
) -> ThreadingHTTPServer:
    class Server(ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(self, *_: object) -> None:
            pass

    server = Server(address, handler)
    if certificate:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*certificate)
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    net.cleanups.callback(server.shutdown)
    return server


def certificate_files(net: Network, stem: str = "wss") -> tuple[Path, Path]:
    return net.root / f"{stem}.crt", net.root / f"{stem}.key"


def make_certificate(
    net: Network, stem: str = "wss", names: Iterable[str] = (), seconds: int = 90 * 86_400, for_nodes: bool = True
) -> tuple[Path, Path]:
    """Writes a self-signed one, which ends after so many seconds, and its key. Gives both files."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    subject = x509.Name.from_rfc4514_string(f"CN={stem}")
    addresses = (net.host, "127.0.0.1") if for_nodes else ()
    hosts = [*map(x509.DNSName, names), *(x509.IPAddress(ip_address(it)) for it in addresses)]
    draft = x509.CertificateBuilder().subject_name(subject).issuer_name(subject).public_key(key.public_key())
    draft = draft.not_valid_before(now - timedelta(days=1)).not_valid_after(now + timedelta(seconds=seconds))
    draft = draft.serial_number(x509.random_serial_number()).add_extension(x509.SubjectAlternativeName(hosts), False)
    files = certificate_files(net, stem)
    files[0].write_bytes(draft.sign(key, SHA256()).public_bytes(Encoding.PEM))
    files[1].write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return files


def network_with_certificates(deploy: Callable[..., Network]) -> Network:
    net = deploy(start=False)
    certificate, key = make_certificate(net)

    def certify(node: Node) -> None:
        with node.settings.open("a") as settings:
            settings.write(f'\n[wss]\ncertificate = "{certificate}"\nkey = "{key}"\n')

    for name in net.nodes.authorities:
        certify(net.nodes[name])
    net.found()
    for zone in ("north", "south", "west"):
        certify(net.invite_relay(f"{zone}-0"))
    net.nodes.start(*net.nodes.relays)
    net.settle()
    return net
