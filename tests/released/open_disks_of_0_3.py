"""The disks that daemons of 0.3 left, killed or stopped, give every record. So do today's daemons on them, whose
gateway goes on with the old archive."""

from pathlib import Path

from rig import archived, ask, eventually, must, require, text

from old_folders import reopen


def case(folder: Path) -> None:
    must("tar", "-xf", Path(__file__).with_name("version-0.3.tar.xz"), "-C", folder)
    old = folder / "daemons"
    records = {file.stem: file for file in old.glob("records/*.record")}
    assert len(records) == 28
    mine = reopen(old, folder / "mine", 5, [0])
    ids = {label: [ask("verify", file, "--roster", mine.roster)["id"]] for label, file in records.items()}
    text("collect", folder / "collected", *mine.devices, "--roster", mine.roster)
    require(archived(folder / "collected") == ids, "the disks lack records")

    mine.start()
    for label, [stamp] in ids.items():
        issuer = int(label.split()[-1])
        require(mine.client(issuer).get(stamp).record == records[label].read_bytes(), f"{label} has changed")
    ids["new"] = [mine.stamp(3, "new")[0].id]
    eventually(200, lambda: archived(mine.archives[0]) == ids, "the gateway's archive does not go on")
