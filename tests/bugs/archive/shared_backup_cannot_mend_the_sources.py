"""A backup takes an archive and also the gateway's own. The former's `sources` goes bad, and is restored.

Right: the backup has every line, so the next backup exits 0. With CONTROL=1 it takes no other archive.
"""

import os
import time
from pathlib import Path

from rig import require, text
from rig.archives import CONTROL, command, own_cache, uploaded, verdict
from rig.surface import one_gateway

HOW = "" if CONTROL else os.environ.get("HOW", "two")


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = one_gateway(folder), folder / "all", folder / "backup"
    uploaded(mine, "shot")
    [own] = mine.archives.values()
    for _ in range(3):
        time.sleep(2 - time.time() % 1)
        text("collect", archive, own)
        time.sleep(0 if HOW == "quick" else 1.1)
        text("collect", backup, archive)
        if HOW == "two":
            text("collect", backup, own)
    mine.stop()
    sources = archive / "sources"
    print(sources.read_text(), (backup / "sources").read_text(), verdict(command("audit", archive)), sep="\n")
    sources.write_bytes(bytes(sources.stat().st_size))
    time.sleep(1.1)
    print("restore", command("collect", archive, backup).returncode)
    print("mend", command("segments", "mend", archive).returncode)
    time.sleep(1.1)
    daily = command("collect", backup, archive)
    audit = command("audit", archive).stdout
    require(daily.returncode == 0 and "damaged" not in audit, f"exit {daily.returncode}: {daily.stderr}{audit}")
