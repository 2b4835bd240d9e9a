"""One device stamps more than the archive's disk can take. Another's records are still archived."""

from pathlib import Path

import meshtime
from mine import PATIENCE_S
from rig import Mine, archived, eventually, must, until


def issue(client: meshtime.Client, labels: list[str]) -> None:
    """A slow host may refuse part of a flood, which is then asked for again."""
    def all_are_issued() -> bool:
        outcomes = client.stamp_all([meshtime.Event.of(each.encode(), label=each) for each in labels], PATIENCE_S)
        failures = {label: each for label, each in zip(labels, outcomes) if not isinstance(each, meshtime.Stamp)}
        assert all("are already waiting" in str(each) for each in failures.values()), failures
        labels[:] = failures
        return not labels

    until(all_are_issued, "the flood")


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    must("mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", mine.archives[0].parent)
    mine.settle()
    for turn in range(8):
        issue(mine.client(2), [f"{turn} {number} ".ljust(64, "x") for number in range(4000)])
    until(lambda: "wait in the mine" in mine.log(0), "the archive to refuse the flood")
    mine.stamp(1, "roof fall")
    eventually(40, lambda: "roof fall" in archived(mine.archives[0]), "the flood keeps another's stamp out")
