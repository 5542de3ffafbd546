"""An honest device: joins, keeps a link to one custodian, and fails over."""

import time
from collections.abc import Callable, Sequence

import device_pb2 as pb

from .dialling import ask_the_way, dial
from .files import Sealed
from .formats import VERSION, Invalid
from .identity import Identity
from .inbox import Inbox
from .link import Link, now
from .outbox import Outbox
from .recorder import Recorder

PING_S, SILENCE_S, DELAY_S, REDIAL_S = 1.0, 4.0, 2.0, 0.1
RELAY_REASONS_FROM = 64


class Device:
    """Does nothing between calls of `step`."""

    def __init__(self, invite: str, recorder: Recorder) -> None:
        self.identity, self.recorder = Identity(invite), recorder
        self.outbox, self.inbox = Outbox(self.identity, recorder), Inbox(self.identity, recorder)
        self.reads_version = VERSION
        self.collecting = False
        self.caught_up = False
        self.verdict: pb.Verdict | None = None
        self.custodians: list[str] = []
        self._addresses = list(self.identity.invite.addresses)
        self._link: Link | None = None
        self._serving = self._fresh = self._rewound = False
        self._request = self._asked_at = 0
        self._heard_at = self._pinged_at = 0.0
        self._leave_at: float | None = None

    @property
    def name(self) -> str:
        return self.identity.name_of(self.identity.id)

    @property
    def is_revoked(self) -> bool:
        return self.identity.is_revoked(self.identity.id)

    @property
    def short_parcels(self) -> int:
        """On the present link."""
        return self._link.short_parcels if self._link else 0

    def join(self) -> None:
        self.run_until(lambda: self.identity.through > 0)

    def collect(self) -> None:
        """Starts collecting if need be, and asks for a new verdict."""
        self.collecting, self.caught_up, self._rewound = True, False, False
        self.verdict = None
        if self._link and self._serving:
            self._ask(self._link)

    def catch_up(self) -> None:
        self.collect()
        self.run_until(lambda: self.caught_up)

    def send(
        self, to: list[str], payload: bytes, valid_s: float = 3600, files: Sequence[Sealed] = (), urgent: bool = False
    ) -> str:
        """Waits until the bundle is accepted, and gives its id."""
        self.run_until(lambda: all(map(self.identity.grant_to, to)))
        bundle = self.outbox.queue(to, payload, valid_s, files, urgent)
        self.run_until(lambda: self.outbox.is_answered)
        return bundle

    def run_until(self, done: Callable[[], object], patience: float = 90) -> None:
        deadline = time.monotonic() + patience
        while not done():
            if time.monotonic() > deadline:
                raise TimeoutError(f"still waiting after {patience} s; the last verdict: {self.verdict}")
            self.step()

    def hang_up(self) -> None:
        if self._link:
            self._link.close()
        self._link, self._serving, self._leave_at = None, False, None

    def step(self, duration: float = 0.03) -> None:
        try:
            link = self._link or self._dial()
            if self._serving:
                self.outbox.transmit(link)
                self.inbox.files.ask(link)
            end = time.monotonic() + duration
            while time.monotonic() < end and (frame := link.receive(end - time.monotonic())) is not None:
                self._heard_at = time.monotonic()
                self._take(link, frame)
            if receipts := self.inbox.sign_receipts():
                link.send(pb.FromDevice(acknowledge=pb.Acknowledgement(receipts=receipts)))
            self._keep_alive(link)
        except (OSError, Invalid):
            self.hang_up()
            time.sleep(REDIAL_S)

    def _dial(self) -> Link:
        address = self._addresses.pop(0)
        self._addresses.append(address)
        try:
            if address not in self.identity.relay_keys:
                address, *others = ask_the_way(self.identity, address)
                self._addresses = list(dict.fromkeys([*others, *self._addresses, address]))
            link = self._link = dial(self.identity, address, self.inbox.serial)
        except OSError:
            # Another relay may have taken the address over.
            self.identity.relay_keys.pop(address, None)
            raise
        self._heard_at = time.monotonic()
        return link

    def _keep_alive(self, link: Link) -> None:
        moment = time.monotonic()
        if moment - self._heard_at > SILENCE_S or (self._leave_at and moment > self._leave_at):
            raise TimeoutError("another custodian may do better")
        if self._serving and moment - self._pinged_at > PING_S:
            self._pinged_at = moment
            link.send(pb.FromDevice(ping=pb.Ping(token=1)))

    def _ask(self, link: Link) -> None:
        self._request, self._asked_at = self._request + 1, now()
        collect = pb.Collect(request=self._request, envelope_version=self.reads_version, pack=True)
        link.send(pb.FromDevice(collect=collect))

    def _take(self, link: Link, frame: pb.ToDevice) -> None:
        self.recorder.note_handed(self.identity, link, frame)
        match frame.WhichOneof("kind"):
            case "welcome":
                self._take_welcome(link, frame.welcome)
            case "joined":
                self.identity.take_joined(frame.joined.card)
                link.send(self.identity.hello_frame())
            case "directory":
                self.identity.take_directory(frame.directory)
            case "dismissal":
                if frame.dismissal.HasField("card"):
                    self.identity.take_card(frame.dismissal.card)
                if frame.dismissal.reason == pb.REASON_INVITE_REFUSED:
                    raise ValueError("the invite was refused")
                raise ConnectionError("dismissed")
            case _ if not self._serving:
                pass
            case "answers":
                self.outbox.take_answers(frame.answers)
                if frame.answers.refused:
                    self._weigh(max(refusal.reason for refusal in frame.answers.refused))
            case "pong":
                self.outbox.take_pong(frame.pong.token)
            case "resubmit":
                self.outbox.start_again()
            case "receipts":
                for receipt in frame.receipts.receipts:
                    self.outbox.take_receipt(receipt)
            case "watched":
                self.outbox.take_watched(frame.watched)
            case "cancel_answer":
                self.outbox.take_cancel_answer(frame.cancel_answer)
            case "parcel":
                self.inbox.take_parcel(frame.parcel)
            case "download":
                self.inbox.take_download(frame.download)
            case "fetched":
                self.inbox.files.must_ask |= frame.fetched.ask_again
            case "verdict" if frame.verdict.request == self._request:
                self._take_verdict(link, frame.verdict)

    def _take_welcome(self, link: Link, welcome: pb.Welcome) -> None:
        oldest_signer, had_card = self.identity.bulletin.oldest_signer, bool(self.identity.card)
        self._fresh = self.identity.take_welcome(welcome, link.server_key, (now() - link.opened_at) // 1000)
        if had_card and self.identity.bulletin.oldest_signer > oldest_signer:
            raise ConnectionError("the directory must come again from its start")
        hints = [contact.address for contact in welcome.custodians]
        leased = welcome.HasField("lease")
        if self.identity.card and leased:
            self.custodians = hints
        # Custodians that have not been dialled for the longest come first.
        known = dict.fromkeys([address for address in hints if address not in self._addresses] + self._addresses)
        self._addresses = sorted(known, key=lambda address: address == link.address or address not in hints)
        if not leased or (self.identity.card and not welcome.serving):
            raise ConnectionError("sent elsewhere")
        if self.identity.card and not self._serving:
            self._serving, self._rewound = True, False
            self.outbox.take_link()
            if self.collecting:
                self._ask(link)
                self.inbox.files.must_ask = True

    def _weigh(self, reason: int) -> None:
        if reason >= RELAY_REASONS_FROM:
            self._leave_at = self._leave_at or time.monotonic() + DELAY_S

    def _take_verdict(self, link: Link, verdict: pb.Verdict) -> None:
        self.verdict, self.caught_up = verdict, False
        if verdict.delayed:
            self._weigh(verdict.delayed)
            return
        self._leave_at = None
        if not self._fresh:
            link.send(self.identity.hello_frame(self.inbox.serial))
            self._ask(link)
        elif gaps := self.inbox.take_gaps(self._rewound):
            self._rewound = True
            for grant in gaps:
                link.send(pb.FromDevice(rewind=pb.Rewind(grant=grant)))
            self._ask(link)
        else:
            self.caught_up, self._rewound = True, False
            self.recorder.note("caught_up", device=self.name, asked_at=self._asked_at)
