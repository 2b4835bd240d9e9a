"""Reads archives through the `meshtime` command."""

import base64
import json
import os
import select
import subprocess
import tempfile
import warnings
from collections.abc import Generator, Iterable
from typing import IO, Any

from ._client import BadInput, Error
from ._verify import program

Row = dict[str, Any]
_COUNTS = {"row", "device", "era", "witnesses"}
_FLAGS = {"reconciled", "could_be_first", "in_doubt", "order_witnessed", "issuers_word", "urgent", "no_later_than"}
_TEXTS = {"label", "name", "place", "caution"}


class Incomplete(Error):
    """The archive lacks some of what was asked for. `rows` has the rest, unless that has been yielded."""

    rows: list[Row] = []


def _typed(name: str, value: object) -> object:
    if not isinstance(value, str) or name in _TEXTS:
        return value
    if name == "data":
        return base64.b64decode(value)
    if name in _FLAGS:
        return value == "1"
    return int(value) if name.endswith(("_ns", "_row")) or name in _COUNTS else value


def _unread(errors: IO[bytes], done: int) -> bytes:
    return os.pread(errors.fileno(), 1 << 20, done)


def _lines(pipe: IO[bytes] | None) -> Generator[bytes, None, None]:
    """Each whole line, and an empty one in each second that has none."""
    assert pipe
    rest, ready = b"", select.poll()
    ready.register(pipe, select.POLLIN)
    while True:
        if not ready.poll(1000):
            yield b""
        elif more := os.read(pipe.fileno(), 1 << 16):
            *whole, rest = (rest + more).split(b"\n")
            yield from whole
        else:
            return


def lines_of(*words: str) -> Generator[Row, None, None]:
    """Each line of the command's JSON. What it says meanwhile becomes a warning. Closing this ends it."""
    command = program()
    with tempfile.TemporaryFile() as errors:
        try:
            child = subprocess.Popen([command, "--json", *words], stdout=subprocess.PIPE, stderr=errors)
        except OSError as error:
            raise BadInput(f"cannot run {command}: {error.strerror}") from error
        told, failure = 0, ""
        with child:
            try:
                for line in _lines(child.stdout):
                    if more := _unread(errors, told):
                        told += len(more)
                        warnings.warn(more.decode(errors="replace").strip(), stacklevel=3)
                    if not line:
                        continue
                    if "exit_code" in (row := json.loads(line)):
                        failure = row["error"]
                    else:
                        yield row
                child.wait()
            finally:
                child.kill()
        if child.returncode != 0:
            said = failure or _unread(errors, 0).decode(errors="replace").strip()
            raise {1: Incomplete, 2: BadInput}.get(child.returncode, Error)(said or f"{command} was ended")
        if more := _unread(errors, told):
            warnings.warn(more.decode(errors="replace").strip(), stacklevel=3)


def events(archive: str | os.PathLike[str], after: str | None = None, *, follow: bool = False,
           news: bool = False) -> Generator[Row, None, None]:
    """The lines of `meshtime events`, with times as integers and `data` as bytes. Save each one's `cursor`.

    One whose `kind` is `doubt`, `cleared` or `caution` is a later verdict on the id under `event`, with no `data`.
    """
    options = [f"--after={after}"] * (after is not None) + ["--follow"] * follow + ["--news"] * news
    for line in lines_of("events", *options, "--", os.fspath(archive)):
        yield {name: _typed(name, value) for name, value in line.items()}


def timeline(archive: str | os.PathLike[str], start: str | None = None, end: str | None = None,
             devices: Iterable[str | int] = ()) -> list[Row]:
    """The rows of `meshtime timeline`, typed, as `pandas.DataFrame` takes them. Times are as for --from and --to."""
    chosen = devices if isinstance(devices, str) else ",".join(map(str, devices))
    options = [f"--{name}={value}" for name, value in (("from", start), ("to", end), ("devices", chosen)) if value]
    rows: list[Row] = []
    try:
        for line in lines_of("timeline", *options, "--", os.fspath(archive)):
            rows.append({name: _typed(name, cell) if cell or name in _TEXTS else None for name, cell in line.items()})
    except Incomplete as lack:
        lack.rows = rows
        raise
    return rows
