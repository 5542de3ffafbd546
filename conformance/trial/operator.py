"""An operator at the admin API, and the phones that it cuts off."""

import time
from typing import Any

from .common import Line, call, must, note
from .users import Phone

PORT = 8471
VIEWER = "the-token-of-a-viewer"


def change(verb: str, device: str, path: str, body: Line) -> Any:
    """Repeats the request until it is committed."""
    subjects = {"edges": [["post", device]]} if "edges" in body else {"devices": [device]}
    key = f"{verb}-{device}"
    note(f"{verb}_asked", subjects)
    while (answer := call(PORT, path, body, key))[0] != 200:
        if answer[1]["code"] not in ("pending", "unavailable"):
            raise RuntimeError(f"{path} of {device}: {answer}")
        time.sleep(0.2)
    number = answer[1].get("number")
    note(f"{verb}_committed", subjects, number=number)
    if verb == "revoke" and (again := call(PORT, path, body, key))[0] == 200:
        note("repeated", first=number, id=again[1]["number"], by="admin")
    return number


def try_without_the_right(device: str) -> None:
    for token, expected in (("a-token-that-nobody-has", 401), (VIEWER, 403)):
        status, _ = call(PORT, "/v1/revoke", {"devices": [device]}, token=token)
        if status != 503:
            note("guarded", status=status, expected=expected)
    time.sleep(5)


def cut_off(phone: Phone, how: str, after: float, sleeps: bool) -> Any:
    """One that `sleeps` has collected nothing. Any other is collecting meanwhile, in another thread."""
    time.sleep(after)
    name, named = phone.name, {"devices": [phone.name]}
    verb, path, body = {
        "device": ("revoke", "/v1/revoke", named),
        "edge": ("revoke", "/v1/revoke", {"edges": [{"from": "post", "to": name}]}),
        "suspend": ("suspend", "/v1/suspend", named),
        "leave": ("leave", "/v1/memberships", {"devices": [name], "leave": "field"}),
    }[how]
    assert isinstance(body, dict)
    number = change(verb, name, path, body)
    for _ in range(3 * sleeps):
        phone.collect()
    time.sleep(8)
    if how == "suspend":
        change("resume", name, "/v1/resume", named)
    return number if how == "device" else None


def read_back(numbers: list[int]) -> None:
    listed = call(PORT, "/v1/revocations?limit=1000")[1]["items"]
    audit = call(PORT, "/v1/audit?limit=1000")[1]["items"]
    committed = [it["number"] for it in listed if it["state"] == "committed"]
    note("listed", committed=committed, audited=[it["revocation"] for it in audit])
    for number in numbers:
        for device in must("revocation", "report", number)["devices"]:
            note("report", device)
