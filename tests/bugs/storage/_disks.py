"""The surface programs that these cases share."""

import json
import time
from pathlib import Path
from typing import Any

from rig import Mine, archived, confirmed, must, require, run, text, until, within
from rig.archives import COMMAND, GATEWAY, own_cache, states, uploaded
from rig.disks import fill_for_good, real_disk


def surface(folder: Path, **gateway: object) -> Mine:
    """Four devices, not yet started. The first is a gateway that serves mirrors."""
    own_cache(folder)
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, **gateway}
    return mine


def mirror(mine: Mine, archive: Path, *more: str, prefix: tuple[object, ...] = ()) -> tuple[int, Any]:
    done = run(*prefix, COMMAND, "--json", "mirror", archive, "--key", mine.collector, "--roster", mine.roster,
               "--gateway", GATEWAY, *more)
    return done.returncode, json.loads(done.stdout) if done.stdout else {"remarks": [done.stderr]}


def a_day(mine: Mine, name: str, readings: int = 300) -> None:
    """The gateway gets a closed segment of these stamps."""
    mine.stamp(2, *(f"{name} {each}" for each in range(readings)))
    uploaded(mine, name)
    text("segments", "mend", mine.archives[0])


def mirrored(mine: Mine, archive: Path) -> None:
    until(lambda: mirror(mine, archive)[0] == 0, "the mirror")
    text("segments", "mend", archive)


def start_as_the_service(mine: Mine, number: int, *more: Path) -> None:
    """That device runs with no privileges, as the package's does. The others start as usual."""
    mine.folder.chmod(0o755)
    must("chown", "-R", "1234:1234", mine.devices[number], *more)
    mine.launch(number, "setpriv", "--reuid=1234", "--regid=1234", "--clear-groups")
    mine.start()
    until(lambda: mine.answers(number), "the service")
    mine.settle()


def require_relief(folder: Path, kind: str, full: bool) -> None:
    """A gateway with `keep_days` has its archive on such a disk, and its mirror comes back with `--relieve`."""
    mine, archive = surface(folder, keep_days=0), folder / "all"
    kept = mine.archives[0]
    reserve = kept / "segments/reserve"
    real_disk(kept.parent, kind)
    start_as_the_service(mine, 0, kept.parent)
    a_day(mine, "old")
    until(lambda: (kept / "segments/keep-days").exists() and reserve.exists(), "the upkeep")
    before = reserve.stat().st_size
    said: list[str] = []

    def relieved() -> bool:
        said[:] = mirror(mine, confirmed(archive), "--relieve")[1]["remarks"]
        time.sleep(3)
        return "retired" in states(kept)

    if full:
        fill_for_good(kept.parent)
    done = within(90, relieved)
    assert "old" in archived(archive)
    require(done, f"the gateway keeps what the mirror holds, and stays full. Its reserve went from {before >> 10} to "
                  f"{reserve.stat().st_size >> 10} KiB: {said}")
