"""A device's keys, and what it has verified: signers, the bulletin, the directory and the time."""

import base64
import hmac
import time
from contextlib import suppress

import device_pb2 as pb
import signed_pb2 as signed
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .calls import Call
from .formats import Invalid, Network, sha256

LEASE_FRESH_MS = 7000


def monotonic_ms() -> int:
    return time.monotonic_ns() // 1_000_000


class Clock:
    """Authority time: a Welcome's bounds plus monotonic time."""

    def __init__(self) -> None:
        self._early, self._late, self._set_at = 0, 0, monotonic_ms()

    def set(self, early: int, late: int, link_age_ms: int) -> None:
        floor = own if (own := self.earliest()) <= late + link_age_ms else 0
        self._early, self._late, self._set_at = max(early, floor), max(late, floor), monotonic_ms()

    def for_dating(self) -> int:
        return max(self._early, self._late - 1000) + self._elapsed()

    def for_expiry(self) -> int:
        return min(self._late, self._early + 1000) + self._elapsed()

    def earliest(self) -> int:
        return self._early + self._elapsed() * 99 // 100

    def _elapsed(self) -> int:
        return monotonic_ms() - self._set_at


class Identity:
    def __init__(self, invite: str) -> None:
        text = "".join(invite.split()).removeprefix("postern1")
        self.invite = signed.Invite.FromString(base64.urlsafe_b64decode(text + "=" * (-len(text) % 4)))
        self.id = self.invite.subject
        self.network = Network(self.invite.root_key)
        self.signing_key = Ed25519PrivateKey.generate()
        self.sealing_key = X25519PrivateKey.generate()
        self.card: signed.Signed | None = None
        self.signers: dict[int, set[bytes]] = {}
        self._signer_cards: dict[tuple[int, bytes], signed.Signed] = {}
        self.bulletin = signed.Bulletin()
        self.cards: dict[bytes, signed.DeviceCard] = {}
        self.grants: dict[bytes, signed.Grant] = {}
        self.through = 0
        self.retirement: pb.Retirement | None = None
        # Cards and grants that were taken before a key was retired. They may be forged.
        self._doubted: set[bytes] = set()
        self.clock = Clock()
        self.whole_pass = b""
        # By address: the keys that the authority vouches for.
        self.relay_keys: dict[str, bytes] = {}

    def call(self, address: str, frames: bytes = b"") -> Call:
        return Call(
            self.id, self.relay_keys[address], self.whole_pass, self.clock.for_dating(), self.clock.earliest(), frames
        )

    def join_frame(self) -> pb.FromDevice:
        payload = signed.Enrolment(
            subject=self.id,
            signing_key=self.signing_key.public_key().public_bytes_raw(),
            sealing_key=self.sealing_key.public_key().public_bytes_raw(),
            suite=1,
            reads=6,
        ).SerializeToString()
        signature = self.network.sign(Ed25519PrivateKey.from_private_bytes(self.invite.secret), "enrolment", payload)
        return pb.FromDevice(join=pb.Join(enrolment=signed.Signed(payload=payload, signature=signature)))

    def hello_frame(self, receipt_serial: int = 0, with_card: bool = True) -> pb.FromDevice:
        signer = 0
        while signer + 1 in self.signers:
            signer += 1
        hello = pb.Hello(
            version=6,
            card=self.card if with_card else None,
            directory=self.through,
            signer=signer,
            bulletin=self.bulletin.number,
            receipt_serial=receipt_serial,
            retirement=self.retirement if with_card or self.bulletin.oldest_signer > 1 else None,
        )
        return pb.FromDevice(hello=hello)

    def verified(self, kind: str, item: signed.Signed) -> bytes:
        if item.signer not in self.signers:
            raise Invalid(f"a {kind} of unknown signer {item.signer}")
        if item.signer < self.bulletin.oldest_signer:
            raise Invalid(f"a {kind} of retired signer {item.signer}")
        for key in self.signers[item.signer]:
            with suppress(Invalid):
                self.network.verify(key, kind, item.payload, item.signature)
                return item.payload
        raise Invalid(f"a {kind} that no key of signer {item.signer} has signed")

    def take_joined(self, item: signed.Signed) -> None:
        card = self.take_card(item)
        own = (self.signing_key.public_key().public_bytes_raw(), self.sealing_key.public_key().public_bytes_raw())
        if card.device != self.id or (card.signing_key, card.sealing_key) != own:
            raise Invalid("joined as somebody else")
        self.card = item

    def take_welcome(self, welcome: pb.Welcome, server_key: bytes, link_age_ms: int = 0) -> bool:
        """Verifies the lease if there is one, and says whether there is a fresh one."""
        for item in welcome.signers:
            self.network.verify(self.network.root_key, "signer", item.payload, item.signature)
            signer = signed.SignerCard.FromString(item.payload)
            self._signer_cards[signer.epoch, signer.key] = item
            self.signers.setdefault(signer.epoch, set()).add(signer.key)
        if welcome.HasField("bulletin"):
            bulletin = signed.Bulletin.FromString(self.verified("bulletin", welcome.bulletin))
            if bulletin.oldest_signer > welcome.bulletin.signer:
                raise Invalid("a bulletin that retires its own signer")
            if bulletin.oldest_signer > self.bulletin.oldest_signer:
                cards = [card for (epoch, _), card in self._signer_cards.items() if epoch == welcome.bulletin.signer]
                self.retirement = pb.Retirement(signers=cards, bulletin=welcome.bulletin)
                self.through, self._doubted = 0, {*self.cards, *self.grants}
            self.bulletin = max(self.bulletin, bulletin, key=lambda each: (each.oldest_signer, each.number))
        if not welcome.HasField("lease"):
            return False
        checkpoint = self._open_lease(welcome.lease, server_key)
        self.clock.set(welcome.time_early, welcome.time_late, link_age_ms)
        self.relay_keys |= {contact.address: contact.key for contact in welcome.custodians}
        is_fresh: bool = welcome.time_late - checkpoint.time_late <= LEASE_FRESH_MS
        offered = getattr(welcome, "pass")
        if is_fresh and offered[:32] == hmac.digest(offered[32:], b"postern/1/pass-mark", "sha256"):
            self.whole_pass = offered
        return is_fresh

    def take_directions(self, welcome: pb.Welcome, address: str, server_key: bytes) -> list[str]:
        """Takes the answer of a server whose key was unknown, and gives the relays that it has led to."""
        self.take_welcome(welcome, server_key)
        if welcome.HasField("lease"):
            self.relay_keys[address] = server_key
            return [address]
        relays = signed.Directions.FromString(self.verified("directions", welcome.directions)).relays
        self.relay_keys |= {relay.address: relay.key for relay in relays}
        return [relay.address for relay in relays]

    def _open_lease(self, lease: signed.Lease, server_key: bytes) -> signed.Checkpoint:
        if server_key in self.bulletin.revoked_relay_keys:
            raise Invalid("a revoked relay")
        checkpoint = signed.Checkpoint.FromString(self.verified("checkpoint", lease.checkpoint))
        node = sha256(b"\0" + server_key + lease.boot + lease.nonce)
        for level, sibling in enumerate(lease.path):
            node = sha256(b"\1" + (sibling + node if lease.leaf >> level & 1 else node + sibling))
        if node != checkpoint.nonce_root:
            raise Invalid("a lease for another key")
        return checkpoint

    def take_card(self, item: signed.Signed) -> signed.DeviceCard:
        card = signed.DeviceCard.FromString(self.verified("device", item))
        if card.device in self._doubted or card.number >= self.cards.get(card.device, card).number:
            self.cards[card.device] = card
            self._doubted.discard(card.device)
        return card

    def take_directory(self, directory: signed.Directory) -> None:
        for item in directory.cards:
            self.take_card(item)
        for item in directory.grants:
            grant = signed.Grant.FromString(self.verified("grant", item))
            if grant.grant in self._doubted or grant.number >= self.grants.get(grant.grant, grant).number:
                self.grants[grant.grant] = grant
                self._doubted.discard(grant.grant)
        self.through = max(self.through, directory.through)

    def name_of(self, device: bytes) -> str:
        sealed = self.cards[device].sealed_name
        cipher = AESGCM(hmac.digest(self.invite.names_key, b"postern/1/name-key", "sha256"))
        return cipher.decrypt(sealed[:12], sealed[12:], device).rstrip(b"\0").removesuffix(b"\x80").decode()

    def is_revoked(self, device: bytes) -> bool:
        return self.cards[device].standing != signed.STANDING_GOOD

    def is_alive(self, grant: signed.Grant) -> bool:
        ends = (grant.sender, grant.recipient)
        return grant.standing == signed.STANDING_GOOD and not any(map(self.is_revoked, ends))

    def grant_to(self, name: str) -> signed.Grant | None:
        """The live grant to that name, if its holder has joined."""
        for grant in self.grants.values():
            if not self._doubted.isdisjoint((grant.grant, grant.recipient)):
                continue
            if grant.sender == self.id and self.is_alive(grant) and self.name_of(grant.recipient) == name:
                return grant if self.cards[grant.recipient].sealing_key else None
        return None
