"""Many commands stamp files of one name into one folder. None is refused."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import BUILD, Mine, require, run

COMMANDS = 2000


def case(folder: Path) -> None:
    mine, event, records = Mine(folder, 3), folder / "alarm", folder / "records"
    mine.settle()
    event.write_text("gas")
    records.mkdir()
    words = (BUILD / "bin/meshtime", "--device", mine.devices[0], "stamp", event, "--out-dir", records)
    with ThreadPoolExecutor(12) as pool:
        errors = [done.stderr for done in pool.map(lambda _: run(*words), range(COMMANDS)) if done.returncode]
    require(not errors, f"{len(errors)} commands failed: {set(errors)}")
    require(len(list(records.glob("*.record"))) == COMMANDS, "a record was replaced")
