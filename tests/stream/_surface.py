"""A mine with gateways, and the programs at its surface."""

import json
import subprocess
from pathlib import Path
from typing import Any

import meshtime
from rig import BUILD, Mine, run

COMMAND = BUILD / "bin/meshtime"


def mirror_words(mine: Mine, archive: Path, key: Path | None = None) -> list[str]:
    first = mine.settings[min(mine.archives)]["gateway"]["listen"]
    return [*map(str, (COMMAND, "--json", "mirror", archive, "--key", key or mine.collector, "--gateway", first))]


def follow(mine: Mine, archive: Path) -> "subprocess.Popen[bytes]":
    with archive.with_suffix(".out").open("ab") as out:
        return subprocess.Popen([*mirror_words(mine, archive), "--follow"], stdout=out)


def mirror_once(mine: Mine, archive: Path) -> tuple[int, Any]:
    done = run(*mirror_words(mine, archive))
    assert done.stdout, done.stderr
    return done.returncode, json.loads(done.stdout)


def labels_in(archive: Path) -> list[str]:
    return [event["label"] for event in meshtime.events(archive)] if (archive / "segments").exists() else []
