"""A backup takes two archives. One is then moved to another path, where its `sources` goes bad, and is restored.

Right: the backup has every line, so no caution is left. With CONTROL=1 it is not moved.
"""

import time
from pathlib import Path

from rig import require, text
from rig.archives import CONTROL, command, own_cache, uploaded
from rig.surface import one_gateway


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, backup = one_gateway(folder), folder / "all", folder / "backup"
    uploaded(mine, "shot")
    [own] = mine.archives.values()
    for _ in range(2):
        # Lines are dated to the second.
        for into, source in ((archive, own), (backup, archive), (backup, own)):
            time.sleep(1.1)
            text("collect", into, source)
    mine.stop()
    if not CONTROL:
        archive = archive.rename(folder / "moved")
    sources = archive / "sources"
    sources.write_bytes(bytes(sources.stat().st_size))
    command("collect", archive, backup)
    daily = command("collect", backup, archive)
    audit = command("audit", archive).stdout
    require(daily.returncode == 0 and "damaged" not in audit, f"exit {daily.returncode}: {daily.stderr}{audit}")
