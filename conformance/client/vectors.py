"""Prints the test vectors: `python -m client.vectors > ../docs/vectors.json`."""

import json
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from .formats import Header, Network, Position, seal_body, sha256
from .sealing import HPKE, Sealer, advance, first_secret

NOON = 1_800_000_000_000
FIRST = 5


def vectors() -> dict[str, Any]:
    network, seed, own_key, ephemeral = Network(sha256(b"root")), sha256(b"sender"), sha256(b"recipient"), sha256(b"e")
    sender, recipient = Ed25519PrivateKey.from_private_bytes(seed), X25519PrivateKey.from_private_bytes(own_key)
    sender_key, recipient_key = (key.public_key().public_bytes_raw() for key in (sender, recipient))
    sealer, bundles = Sealer(network, sender, recipient_key, ephemeral), []
    for seq in (FIRST, FIRST + 1, FIRST + 255, FIRST + 256, FIRST + 258):
        payload = f"order {seq}".encode()
        key = sha256(payload)
        body, position = seal_body(key, payload), Position(0x1122334455667788, seq, FIRST, 0x99AABBCCDDEEFF00)
        grant, expires_at = sha256(b"grant")[:16], NOON + 3_600_000 + seq
        header = Header(b"\1\2", grant, position, expires_at, expires_at - 1, len(body), sha256(body), NOON + 1)
        envelope = sealer.seal(header, key)
        whole = envelope.encode()
        fields = {
            "payload": payload,
            "payload_key": key,
            "body": body,
            "scope": header.scope,
            "ephemeral_key": HPKE.kem.derive_key_pair(ephemeral + header.scope).private_key.to_private_bytes(),
            "secret": advance(first_secret(network, sender_key, own_key, header.scope, envelope.opening), header.step),
            "envelope": whole,
            "shrunk": envelope.shrunk().encode(),
            "on_one_link": b"\x82" + whole[4:20] + whole[28:34] + whole[48:102] + whole[198:] if header.step else whole,
        }
        bundles.append({"seq": seq, "step": header.step} | {name: data.hex() for name, data in fields.items()})
    keys = {
        "network": sha256(network.root_key)[:16],
        "sender_seed": seed,
        "sender_key": sender_key,
        "recipient_private_key": own_key,
        "recipient_key": recipient_key,
    }
    return {name: data.hex() for name, data in keys.items()} | {"bundles": bundles}


if __name__ == "__main__":
    print(json.dumps(vectors(), indent=2))
