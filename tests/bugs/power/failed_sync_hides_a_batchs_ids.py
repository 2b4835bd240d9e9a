"""`stamp --out-dir` stamps three files, and the sync of that folder fails. Then the power does.

Right: `stamp` exits 0 only with the records written, or else names the ids, so that `get` can fetch them.
With CONTROL=1 the syncs of the records' own files fail instead.
"""

from pathlib import Path

from rig import Mine, archived, require, run, text
from rig.volatile_disks import COMMAND, CONTROL, Disk


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.start()
    disk, files = Disk(folder / "disk"), [folder / name for name in "abc"]
    (disk.folder / "records").mkdir()
    run("sync", disk.folder)
    for file in files:
        file.write_text(file.name)

    disk.fail("*.record.*" if CONTROL else "records:*", times=100)
    said = run(COMMAND, "--device", mine.devices[2], "stamp", *files, "--label", "shot", "--out-dir",
               disk.folder / "records")
    left = list(disk.image(folder / "cut").glob("records/*.record"))
    mine.stop()
    text("collect", folder / "archive", mine.devices[2])
    ids = archived(folder / "archive")["shot"]
    require(all(each in said.stdout + said.stderr for each in ids),
            f"{len(ids)} stamps were issued, {len(left)} records are left, and it exits {said.returncode} with only "
            f"{said.stdout + said.stderr!r}")
