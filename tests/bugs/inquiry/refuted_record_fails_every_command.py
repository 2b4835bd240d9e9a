"""A stamp is made long after its capture. Every command that judges it exits as `verify --archive` does."""

import time
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, text

LONG_AFTER_S = 163


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 5, reach=4), folder / "archive"
    mine.settle()
    client = mine.client(1)
    first = client.capture()
    mine.stamp(1, "shift begins")  # It shows that the counter is watched from here on.
    captured = client.capture()
    time.sleep(LONG_AFTER_S)
    (sound,) = mine.stamp(1, "shot")
    late = client.stamp(meshtime.Event.of(b"all clear", captured))
    early = client.stamp(meshtime.Event.of(b"gas normal", first))
    text("collect", archive, *mine.devices, "--key", mine.collector)
    codes = [run(BUILD / "bin/meshtime", *words, "--archive", archive).returncode
             for words in (["verify", late.id], ["explain", late.id], ["compare", late.id, sound.id])]
    require(set(codes) == {1}, f"verify, explain and compare exit with {codes}")
    # The first trail may come after the first capture, and then nothing shows that the counter was sound.
    done = run(BUILD / "bin/meshtime", "verify", early.id, "--archive", archive)
    require(done.returncode == 1 or "over 20 s late" in done.stdout, f"it passes with no caution: {done.stdout}")
