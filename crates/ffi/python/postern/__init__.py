"""Postern's device library.

`_native` is generated. This module adds what only Python needs: records that print, and waits that take signals.
"""

from __future__ import annotations

import atexit
import contextlib
import dataclasses
import functools
import threading
import time
from concurrent.futures import Future
from datetime import timedelta
from typing import Any, Callable, TypeVar, cast

from . import _native, _writer
from ._native import *  # noqa: F403

_Call = TypeVar("_Call", bound=Callable[..., Any])

_SIGNAL_DELAY_MAX = timedelta(seconds=0.1)

_writer.install()


def _takes_signals() -> bool:
    """Python runs signal handlers in the main thread alone, and not while that is in a native call."""
    return threading.current_thread() is threading.main_thread()


def _wait_in_slices(wait: Callable[[timedelta], bool], timeout: timedelta) -> bool:
    """For a wait that costs nothing to repeat."""
    longest = _SIGNAL_DELAY_MAX if _takes_signals() else timeout
    start, left = time.monotonic(), timeout
    while not (is_done := wait(min(left, longest))) and left > longest:
        left = max(timeout - timedelta(seconds=time.monotonic() - start), timedelta(0))
    return is_done


def _interruptible(call: _Call) -> _Call:
    """The main thread waits while another makes the call. After an interruption, that goes on until its timeout."""

    @functools.wraps(call)
    def wait(*arguments: object, **named: object) -> object:
        if not _takes_signals():
            return call(*arguments, **named)
        outcome: Future[object] = Future()

        def run() -> None:
            try:
                outcome.set_result(call(*arguments, **named))
            except Exception as error:
                outcome.set_exception(error)

        thread = threading.Thread(target=run, name="postern-call", daemon=True)
        try:
            thread.start()
        except RuntimeError:
            # An interpreter that is exiting starts no threads, and a last `sync` there is common.
            return call(*arguments, **named)
        thread.join()
        try:
            return outcome.result()
        finally:
            # An exception would make a cycle through it, and keep a released device open.
            outcome = Future()

    return cast(_Call, wait)


class Device(_native.Device):  # type: ignore[no-redef]
    """A device that lives in a folder. Releasing the object closes it, as `close` does."""

    sync = _interruptible(_native.Device.sync)
    wait_accepted = _interruptible(_native.Device.wait_accepted)
    cancel = _interruptible(_native.Device.cancel)
    wait_files_accepted = _interruptible(_native.Device.wait_files_accepted)

    @classmethod
    def join(cls, home: str, invite: str, timeout: timedelta, options: object = None) -> Device:
        """Makes the device's keys and enrols it. Repeating it, after a timeout or a crash, is harmless."""
        return _interruptible(super().join)(home, invite, timeout, options)

    def wait_for_event(self, timeout: timedelta) -> bool:
        """Waits until an event is there, and returns whether one is. It takes none."""
        return _wait_in_slices(super().wait_for_event, timeout)

    def next_events(self, timeout: timedelta, count: int = 1000) -> list[_native.Event]:
        """Waits for one event, and takes up to `count` that are there. Empty if the time is over."""
        if _takes_signals():
            # The wait takes nothing, so an exception from a signal's handler loses nothing there.
            if not self.wait_for_event(timeout):
                return []
            timeout = timedelta(0)
        try:
            return super().next_events(timeout, count)
        except _native.PosternError:
            raise
        except BaseException:
            # Such an exception has come after the events were taken, and the caller will never see them.
            with contextlib.suppress(_native.PosternError):
                self.rewind_inbox()
            raise

    def listen(self, listener: _native.Listener) -> _native.Listening:
        """Gives the listener what `next_events` would return, as it comes. Call `follow` or `sync` too."""
        listening = super().listen(listener)
        # A native thread must not call into an interpreter that is being torn down.
        atexit.register(listening.cancel)
        return listening


def _show_fields(record: object) -> str:
    name = str(record).partition("(")[0]
    return f"{name}({', '.join(f'{field}={value!r}' for field, value in vars(record).items())})"


def _show_options(options: _native.Options) -> str:
    """Leaves out the store key and the proxy's password, which must not reach a log."""
    return f"Options(routes={options.routes!r}, boot_id={options.boot_id!r}, wss={options.wss!r}, ...)"


# The generator makes dataclasses that declare no fields, and so show none.
for _kind in vars(_native.postern).values():
    if isinstance(_kind, type) and dataclasses.is_dataclass(_kind):
        setattr(_kind, "__repr__", _show_fields)  # noqa: B010
setattr(_native.Options, "__str__", _show_options)  # noqa: B010
setattr(_native.Options, "__repr__", _show_options)  # noqa: B010
