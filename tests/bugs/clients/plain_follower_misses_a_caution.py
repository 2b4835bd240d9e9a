"""A consumer that asks for no news has a buried device's last stamp early. It too must be told the later caution."""

from pathlib import Path

from _buried import lines_on_a_buried_stamp
from rig import require


def case(folder: Path) -> None:
    require(any(line["caution"] for line in lines_on_a_buried_stamp(folder, news=False)),
            "a plain consumer is never told the caution")
