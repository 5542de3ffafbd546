"""The bridge from the relays' webhook to Web Push. Other people's libraries check what it sends."""

import base64
import json
import os
import queue
import shutil
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import http_ece
import jwt
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness.command import need, wait_for

CONTACT = "mailto:ops@example.org"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Subscription:
    def __init__(self, endpoint):
        self.key, self.auth = ec.generate_private_key(ec.SECP256R1()), os.urandom(16)
        point = self.key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
        self.token = base64.urlsafe_b64encode(point + self.auth + endpoint.encode()).decode().rstrip("=")

    def open(self, body):
        return http_ece.decrypt(body, private_key=self.key, auth_secret=self.auth)


class Bridge:
    def __init__(self, net, *allowed):
        file = net.root / "vapid.key"
        self.public_key = net.op("push-bridge", "key", file).records[0]["public_key"]
        assert net.op("push-bridge", "key", file).records == [{"public_key": self.public_key}]
        options = ["--key", file, "--contact", CONTACT, "--listen", "127.0.0.1:0", *(f"--allow={it}" for it in allowed)]
        running = net.spawn("bridge", net.nodes.program, "--json", "push-bridge", "run", *options)
        self.wake_url = json.loads(running.stdout.readline())["wake_url"]

    def wake(self, token):
        """As a relay does."""
        headers = {"TTL": "86400", "Urgency": "high", "Topic": "mail"}
        try:
            return DIRECT.open(urllib.request.Request(self.wake_url.format(token=token), b"", headers), timeout=60)
        except urllib.error.HTTPError as refusal:
            return refusal


class Service(ThreadingHTTPServer):
    """A push service that answers with the status that the path names. With `trusted`, it speaks TLS."""

    def __init__(self, net, trusted=None):
        super().__init__(("127.0.0.1", 0), Handler)
        self.pushes = queue.Queue()
        self.origin = f"{'http' if trusted is None else 'https'}://127.0.0.1:{self.server_port}"
        if trusted is not None:
            files = [net.root / f"{self.server_port}.{kind}" for kind in ("crt", "key")]
            make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=push -addext subjectAltName=IP:127.0.0.1"
            make += " -addext basicConstraints=CA:FALSE"
            subprocess.run([*make.split(), "-out", files[0], "-keyout", files[1]], check=True)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*files)
            self.socket = context.wrap_socket(self.socket, server_side=True)
            if trusted:
                net.nodes.environments["bridge"] = {"SSL_CERT_FILE": str(files[0])}
        threading.Thread(target=self.serve_forever, daemon=True).start()
        net.cleanups.callback(self.shutdown)


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.pushes.put((self.headers, self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(int(self.path[1:4]))
        for name, value in {"TTL": "60", "Retry-After": "120", "Location": "/201"}.items():
            self.send_header(name, value)
        self.end_headers()


def test_mail_wakes_a_phone_through_a_real_unifiedpush_server(net):
    need(shutil.which("ntfy"), "there is no ntfy on the PATH")
    address = net.address()
    (net.root / "ntfy.yml").write_text(f"base-url: http://{address}\nlisten-http: {address}\n")
    net.spawn("ntfy", "ntfy", "serve", "--config", net.root / "ntfy.yml")
    streams = []

    def subscribes():
        try:
            streams.append(DIRECT.open(f"http://{address}/upPosternAna01/json", timeout=60))
        except urllib.error.URLError:
            return False
        return True

    need(wait_for(subscribes, 30), "ntfy did not start")
    # As long as UnifiedPush lets an endpoint be.
    phone = Subscription(f"http://{address}/upPosternAna01?up=1&padding=".ljust(1_000, "x"))
    bridge = Bridge(net, f"http://{address}")
    for name in net.nodes.relays:
        net.nodes[name].configure(f'wake_url = "{bridge.wake_url}"')
    net.nodes.restart(*net.nodes.relays)
    net.pair("hq", "ana")
    net.dev("ana", "settings", "--wake-token", phone.token)
    net.send("hq", "ana", "go")
    message = next(event for event in map(json.loads, streams[0]) if event["event"] == "message")
    assert phone.open(base64.b64decode(message["message"])) == b"mail"


def test_a_push_is_signed_for_its_service_and_encrypted_afresh(deploy):
    net = deploy(init=False)
    service = Service(net, trusted=True)
    bridge, phone = Bridge(net, service.origin), Subscription(f"{service.origin}/201")
    for _ in range(2):
        answer = bridge.wake(phone.token)
        assert (answer.status, answer.headers["TTL"]) == (201, "60")
    (headers, body), (_, second_body) = service.pushes.queue
    assert phone.open(body) == phone.open(second_body) == b"mail"
    assert body != second_body
    # RFC 8291, 4: the record size is greater than the text, its delimiter and its tag.
    assert int.from_bytes(body[16:20], "big") > len(body[86:])
    assert [headers[it] for it in ("TTL", "Urgency", "Topic", "Content-Encoding")] == [
        "86400",
        "high",
        "mail",
        "aes128gcm",
    ]

    signed, key = headers["Authorization"].removeprefix("vapid t=").split(", k=")
    assert key == bridge.public_key
    key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), base64.urlsafe_b64decode(key + "="))
    claims = jwt.decode(signed, jwt.Key.load(key, "ES256"), ["ES256"], audience=service.origin)
    assert claims["sub"] == CONTACT
    assert claims["exp"] < time.time() + 86_400


def test_only_listed_services_are_called_and_their_answers_concern_one_token(deploy):
    net = deploy(init=False)
    listed, unlisted, impostor = Service(net, trusted=True), Service(net), Service(net, trusted=False)
    bridge = Bridge(net, listed.origin, impostor.origin)
    for token in [Subscription(f"{unlisted.origin}/201").token, Subscription("nowhere").token, "a-token", "A" * 200]:
        assert bridge.wake(token).status == 404
    assert bridge.wake(Subscription(f"{impostor.origin}/201").token).status == 502
    assert unlisted.pushes.empty()
    assert impostor.pushes.empty()

    told = {410: 410, 404: 404, 429: 429, 503: 429, 400: 404, 401: 404, 403: 404, 507: 404, 500: 502, 307: 502}
    answers = {status: bridge.wake(Subscription(f"{listed.origin}/{status}").token) for status in told}
    assert {status: answer.status for status, answer in answers.items()} == told
    assert answers[503].headers["Retry-After"] == "120"
    assert listed.pushes.qsize() == len(told)
