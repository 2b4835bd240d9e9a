"""`stamp --min-copies` succeeds only with so many copies, and writes the record either way."""

import json
import threading
from pathlib import Path

import meshtime
from rig import BUILD, Mine, require, run, until

PROBE = meshtime.Event.of(b"probe")


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    mine.cut([0], [1, 2, 3])
    until(lambda: getattr(mine.client(0).stamp_all([PROBE])[0], "copies", 0) == 1, "a device that is cut off")

    def stamp(name: str, timeout_s: int) -> tuple[int, int]:
        """The exit code and the copies."""
        (folder / name).write_text(name)
        record = folder / f"{name}.record"
        done = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "--json", "stamp", folder / name,
                   "--out", record, "--min-copies", 3, "--timeout-s", timeout_s)
        require(record.exists(), f"no record is written: {done.stderr}")
        return done.returncode, json.loads(done.stdout)["copies"]

    require(stamp("during", 5) == (1, 1), "a stamp with one copy passes")
    threading.Timer(4, mine.heal).start()
    require(stamp("healing", 25) == (0, 3), "it does not wait for the copies")
