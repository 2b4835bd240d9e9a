"""A device stamps, and a fall takes it at once. A consumer has the stamp before any later record is archived.

Right: once `timeline` gives that stamp a caution, the consumer is told so too.
"""

from pathlib import Path

from _buried import lines_on_a_buried_stamp
from rig import require


def case(folder: Path) -> None:
    told = lines_on_a_buried_stamp(folder, news=True)
    require(any(line["caution"] for line in told),
            "a consumer is never told the caution on a buried device's last stamp")
    whole = [line["kind"] for line in told if {"data", "digest", "status"} & set(line)]
    require(whole == ["event"], f"the event seems to come again, as {whole}")
