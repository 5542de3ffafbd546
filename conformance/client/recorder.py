"""Writes what a device or an operator sees as lines of a history."""

import json
from pathlib import Path
from typing import Any

import device_pb2 as pb

from .formats import Envelope, other_lane
from .identity import Identity
from .link import Link, now


class Recorder:
    """Safe to share between threads. `relays` names each relay's address as relay:ZONE:INDEX."""

    def __init__(self, relays: dict[str, str]) -> None:
        self.relays = relays
        self.events: list[dict[str, Any]] = []
        self._files_of_pieces: dict[bytes, bytes] = {}

    def note(self, ev: str, fields: dict[str, Any] | None = None, **more: Any) -> None:
        self.events.append({"ev": ev, "at": now(), **(fields or {}), **more})

    def note_handed(self, identity: Identity, link: Link, frame: pb.ToDevice) -> None:
        """Records the frame if it has bytes of a bundle, whatever the client then makes of them."""
        if frame.HasField("download"):
            grant, bundle = frame.download.grant, frame.download.bundle
        elif frame.HasField("parcel") and not (envelope := Envelope.decode(frame.parcel.envelope)).is_shrunk:
            grant, bundle = envelope.header.grant, envelope.header.bundle
            if envelope.header.file:
                self._files_of_pieces[bundle] = envelope.header.file
        else:
            return
        if bundle in self._files_of_pieces:
            grant, bundle = other_lane(grant), self._files_of_pieces[bundle]
        self.note(
            "handed",
            {"from": identity.name_of(identity.grants[grant].sender) if grant in identity.grants else ""},
            at=link.arrived_after,
            read_at=now(),
            device=identity.name_of(identity.id),
            relay=self.relays.get(link.address, link.address),
            asked_at=link.opened_at,
            id=bundle.hex(),
        )

    def find(self, ev: str, **fields: Any) -> list[dict[str, Any]]:
        return [event for event in list(self.events) if event["ev"] == ev and fields.items() <= event.items()]

    def save(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(json.dumps(event) + "\n" for event in list(self.events)))
