"""Stands in for the generated code's writer of arguments, which goes through ctypes for each field."""

from __future__ import annotations

import ctypes
import struct
from typing import Any, Callable

from ._native import postern as _generated

_LETTERS = dict(zip(["i8", "u8", "i16", "u16", "i32", "u32", "i64", "u64", "float", "double"], "bBhHiIqQfd"))
_internals: Any = _generated


class _Writer(bytearray):
    def write(self, value: bytes) -> None:
        end = len(self) + len(value)
        self += value
        # Its length is written already.
        if len(self) != end:
            raise TypeError("a bytes-like object must have items of one byte")

    def finalize(self) -> object:
        buffer = _internals._UniffiRustBuffer.alloc(len(self))
        ctypes.memmove(buffer.data, (ctypes.c_char * len(self)).from_buffer(self), len(self))
        buffer.len = len(self)
        return buffer

    def discard(self) -> None:
        """Nothing native is allocated before `finalize`."""


def _writing(layout: struct.Struct) -> Callable[[_Writer, float], None]:
    return lambda writer, value: writer.extend(layout.pack(value))


def install() -> None:
    for name, letter in _LETTERS.items():
        setattr(_Writer, "write_" + name, _writing(struct.Struct(">" + letter)))
    _internals._UniffiRustBufferBuilder = _Writer
