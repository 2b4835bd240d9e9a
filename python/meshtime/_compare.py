"""Orders two events, by the same judgement as the `meshtime` command, which it runs."""

import os
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from ._client import Stamp
from ._verify import ask_command, write_record


@dataclass(frozen=True)
class Comparison:
    order: Literal["before", "after", "cannot tell"]
    """Of the first event, against the second."""
    gap_least_ns: int | None
    gap_most_ns: int | None
    """Bounds on the second event's true time less the first's, or None if nothing is proven."""
    basis: str | None
    rests_on: str
    """The basis and what it assumes, for people. With no gap, it says why."""
    hops: int | None
    """Between the two devices, if the gap with trails goes by the links between them."""
    in_doubt: bool
    order_witnessed: bool | None
    """Whether the order holds even if an issuer lied."""
    without_trails_least_ns: int | None
    without_trails_most_ns: int | None
    """The same as the gap."""
    with_trails_least_ns: int | None
    with_trails_most_ns: int | None
    with_trails_rests_on: str | None
    """A narrower gap, if an archive's trails give one, and what it assumes. Trails can be forged after the event."""
    cautions: tuple[str, str] = ("", "")
    """What is held against each event. Show them."""


def compare(first: Stamp | bytes | str, second: Stamp | bytes | str, *,
            archive: str | os.PathLike[str] | None = None, roster: str | os.PathLike[str] | None = None) -> Comparison:
    """Each event is a Stamp, a record, or the id of one in the archive. Give the archive, the roster or both.

    With an archive, the gap with trails is as tight as they make it: tens of microseconds between nearby devices.
    """
    with tempfile.TemporaryDirectory(prefix="meshtime-") as folder:
        events = [each if isinstance(each, str) else write_record(Path(folder, name), each)
                  for name, each in (("first", first), ("second", second))]
        options = [f"--{name}={os.path.abspath(path)}" for name, path in (("archive", archive), ("roster", roster))
                   if path is not None]
        found = ask_command(["compare", *options, "--", *events], answered_by="order")
    found["cautions"] = found["first"]["caution"], found["second"]["caution"]
    return Comparison(*(found[name] for name in Comparison.__dataclass_fields__))
