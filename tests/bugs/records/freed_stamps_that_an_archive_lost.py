"""Stamps are freed into a gateway's archive, which is then restored from an older backup. Their device says so."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, confirmed, eventually, run, status, text, until


def case(folder: Path) -> None:
    mine, backup = Mine(folder, 6, reach=5, gateways=[0]), folder / "backup"
    archive = mine.archives[0]
    mine.settle()
    mine.stamp(3, "first")
    until(lambda: "first" in archived(archive), "the archive")
    text("collect", backup, archive)
    mine.stamp(3, "second")
    until(lambda: "second" in archived(archive), "the archive")
    text("collect", confirmed(archive), mine.devices[3], "--key", mine.collector, "--free")
    until(lambda: "second" not in stored(mine, folder), "the stamp to be erased")
    mine.stop(0)
    shutil.rmtree(archive)
    backup.rename(archive)
    mine.start(0)
    eventually(120, lambda: "second" in archived(archive) or status(mine.devices[3])["unrefillable"],
               "the stamp is neither refilled nor named")


def stored(mine: Mine, folder: Path) -> dict[str, list[str]]:
    shutil.rmtree(folder / "look", ignore_errors=True)
    run(BUILD / "bin/meshtime", "collect", folder / "look", mine.devices[3], "--key", mine.collector)
    return archived(folder / "look")
