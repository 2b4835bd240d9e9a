"""`stamp --label="$label" a b c` with an empty label stamps all three files, or refuses."""

import json
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    files = [folder / name for name in "abc"]
    for file in files:
        file.write_text(file.name)
    for option in ("--label=", "--retry-key="):
        out = folder / option.strip("-=")
        out.mkdir()
        done = run(BUILD / "bin/meshtime", "--json", "--device", mine.devices[0], "stamp", option, *files,
                   "--out-dir", out)
        stamped = len(json.loads(done.stdout).get("stamps", []))
        require(stamped == 3 or (done.returncode, stamped) == (2, 0), f"with {option} it stamps {stamped} of 3 files")
