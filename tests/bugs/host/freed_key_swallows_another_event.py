"""A file is stamped by `--out` under a key, and freed. Another, with the same text and its own label, gets a stamp."""

import json
import os
from pathlib import Path

from rig import BUILD, Mine, ask, confirmed, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start()
    os.chdir(folder)
    Path("records").mkdir()
    for name in ("north", "south"):
        Path(name).write_text("ALARM")
    device = ("--device", mine.devices[2])
    stamp = (*device, "stamp", "--retry-key", "upload")
    south = ask(*stamp, "south", "--label", "south", "--out", "records/south.record")["id"]

    def is_freed() -> bool:
        text("collect", confirmed(Path("archive")), mine.devices[2], "--key", mine.collector, "--free", "--roster",
             mine.roster)
        return run(BUILD / "bin/meshtime", *stamp, "south", "--label", "south", "--out", "again").returncode != 0

    until(is_freed, "the record to be freed")
    done = run(BUILD / "bin/meshtime", "--json", *stamp, "--out-dir", "records", "north", "south",
               "--label", "north", "--label", "south")
    north = json.loads(done.stdout)["stamps"][0]
    require(north.get("id") not in (None, south), f"an event that was never stamped gets no stamp: {north}")
    Path("east").write_text("ALARM")
    east = ask(*stamp, "--out-dir", "records", "east", "--label", "east")["stamps"][0]["id"]
    require(east not in (south, north["id"]), "a lone event is given another's stamp")
    Path("west").write_text("ALARM")
    west = ask(*stamp, "west", "--label", "west", "--out", "west.record")["id"]
    require(west not in (south, north["id"], east), "--out takes a freed stamp for its own")
