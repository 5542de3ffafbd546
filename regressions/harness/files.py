"""Files to send, and what both ends hear of them."""

import os
from datetime import timedelta
from pathlib import Path
from typing import Any

from .command import Answer, SetUpFailed
from .library import seconds
from .network import Network


def make_file(net: Network, name: str = "map.bin", size: int = 50_000) -> Path:
    (net.root / name).write_bytes(os.urandom(size))
    return net.root / name


def attach(net: Network, sender: str, to: str, file: Path, *options: str, must: bool = True) -> Answer:
    return net.dev(sender, "send", "--to", to, *options, "--attach", file, "--", file.name, must=must)


def recv_files(net: Network, device: str, timeout: str = "8s") -> Answer:
    return net.dev(device, "recv", "--save", net.root / f"{device}-saved", "--timeout", timeout, must=False)


def saved_files(net: Network, device: str) -> dict[str, bytes]:
    """What `recv --save` brings, by the files' names."""
    answer = net.dev(device, "recv", "--save", net.root / f"saved-{device}")
    return {file["name"]: Path(file["path"]).read_bytes() for file in answer.of("file")}


def file_states(answer: Answer) -> list[str]:
    return [record["state"] for record in answer.records if record.get("event", "").startswith("file")]


def send_text_but_not_file(device: Any, to: list[str], path: Path | str, valid_for: timedelta) -> Any:
    """The phone loses its signal once the bundle is accepted."""
    sent = device.send(to, b"see the film", valid_for, attach=[str(path)])
    for _ in range(20):
        device.sync(seconds(20), 30_000)
        if all(it.state.name != "QUEUED" for it in device.deliveries(sent.id)):
            return sent
    raise SetUpFailed("the bundle was not accepted")


def incoming(device: Any) -> dict[str, str]:
    return {file.info.name: file.state.name for file in device.files()}


def outgoing(device: Any, sent: Any) -> dict[str, str]:
    return {file.recipient: file.state.name for file in device.file_deliveries(sent.id)}
