"""The gateway and the admin API go on serving their first certificate after its files are renewed. Once it ends, no
caller can connect, so no order goes out and no phone can be revoked through them, until they are restarted. Nothing
is logged.

Cause: crates/rest/src/listen.rs fixes one certificate at the start.
"""

import os
import socket
import ssl
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from harness.command import need, sleep_until, wait_for
from harness.nodes import host_and_port
from harness.servers import Server


def certify(net, trust, seconds):
    """Puts a new self-signed certificate and its key in place, and gives its end."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name, end = x509.Name.from_rfc4514_string(f"CN={os.urandom(4).hex()}"), now + timedelta(seconds=seconds)
    draft = x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number())
    draft = draft.not_valid_before(now - timedelta(days=1)).not_valid_after(end)
    draft = draft.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ip_address(net.host))]), False)
    certificate = draft.sign(key, SHA256()).public_bytes(Encoding.PEM)
    (net.root / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    (net.root / "chain.pem").write_bytes(certificate)
    trust.load_verify_locations(cadata=certificate.decode())
    return end.timestamp()


def failure(net, trust, address):
    try:
        with (
            socket.create_connection(host_and_port(address), 5) as link,
            trust.wrap_socket(link, server_hostname=net.host),
        ):
            return None
    except ssl.SSLError as error:
        return error


@pytest.mark.bug("http-3")
@pytest.mark.parametrize("device", ["hq", None], ids=["gateway", "admin API"])
def test_a_renewed_certificate_is_taken_up(deploy, control, device):
    """Control: it is renewed before the server starts."""
    net, trust = deploy(partitions=8), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    net.add("hq")
    end = certify(net, trust, 15)
    if control:
        certify(net, trust, 86_400)
    address = Server(net, device, "--tls-cert", net.root / "chain.pem", "--tls-key", net.root / "key.pem").address
    need(not failure(net, trust, address), "it does not serve the first certificate")
    if not control:
        certify(net, trust, 86_400)
    sleep_until(end + 2)
    assert wait_for(lambda: not failure(net, trust, address), 60, 2), failure(net, trust, address)
