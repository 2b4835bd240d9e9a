"""The manual's daily lines run on two days. The archive is then lost under its mirror, and the manual's line
restores it.

It must have every record and both seals again, though the gateway has given the older records up.
"""

import re
import shutil
import subprocess
from pathlib import Path

from rig import BUILD, SOURCE, Mine, archived, confirmed, eventually, require, run, text, until
from rig.surface import mirror_words


def case(folder: Path) -> None:
    mine, archive, backup = Mine(folder, 4, gateways=[0]), folder / "srv", folder / "backup"
    own = mine.archives[0]
    mine.settings[0]["gateway"] |= {"listen": "127.0.2.1", "keep_days": 0}
    mine.settle()
    manual = (SOURCE / "docs/archive.md").read_text()
    keep, restore = re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)[:2]

    def follow(lines: str) -> None:
        lines = lines.replace("/srv/archive", str(archive)).replace("/mnt/backup/archive", str(backup))
        for line in lines.splitlines():
            done = run("env", f"PATH={BUILD / 'bin'}:/usr/bin:/bin", "sh", "-c", line)
            require(done.returncode == 0, f"`{line}` exits {done.returncode}: {done.stdout}{done.stderr}")

    for day in ("first", "second"):
        mine.stamp(2, day)
        until(lambda: day in archived(own), "the upload")  # noqa: B023
        text("segments", "mend", own)
        until(lambda: run(*mirror_words(mine, confirmed(archive)), "--relieve").returncode == 0 and not archived(own),
              "the relief")
        follow(keep.partition("\n")[2])
    seals = {each.name for each in (archive / "seals").iterdir() if each.is_dir()}

    subprocess.Popen([*mirror_words(mine, archive), "--follow"], stdout=subprocess.DEVNULL)
    mine.stamp(2, "third")
    until(lambda: "third" in archived(archive), "the mirror")
    shutil.move(archive, folder / "lost")
    follow(restore)
    eventually(120, lambda: {"first", "second", "third"} <= set(archived(archive)), "the restored archive lacks some")
    require(len(seals) == 2 and all((archive / "seals" / each).exists() for each in seals), "a seal is lost")
