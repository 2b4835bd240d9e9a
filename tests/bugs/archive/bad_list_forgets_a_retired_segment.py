"""A segment is retired to a shelf, where it is sound. One sector then goes bad in its `.list`, which is only an index.

After the next nightly `collect`, `segments attach` must still bring it back. If it does not, the operator moves the
file into `segments/` and runs `segments mend`, as the manual says of a file that `attach` refuses. That is shown a date
two hours on, and must not delete the only copy. With CONTROL=1 there is no bad sector.
"""

import shutil
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.archives import CONTROL, at_another_time, bad_sector, command, own_cache, pages_of_rows, timeline, uploaded


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive, shelf = Mine(folder, 4, gateways=[0]), folder / "all", folder / "shelf"
    kept = mine.archives[0]
    mine.settle()
    old = {mine.stamp(2, f"old {each}")[0].id for each in range(100)}
    uploaded(mine, "the last old one")
    text("segments", "mend", kept)
    text("collect", confirmed(archive), kept, "--keep-days", 0)
    text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    [shelved] = shelf.glob("0*")

    listing = archive / "segments" / shelved.with_suffix(".list").name
    if not CONTROL:
        bad_sector(listing, pages_of_rows(listing)[0])
    command("collect", archive, kept)
    attached = command("segments", "attach", archive, shelf)
    if attached.returncode != 0:
        shutil.move(shelved, archive / "segments")
        print(at_another_time("+2h", "segments", "mend", archive))
    missing = old - timeline(archive)[1]
    require(not missing,
            f"{len(missing)} of {len(old)} retired stamps cannot be brought back ({attached.stderr.strip()}). "
            f"Copies of their sound file that are left: {len(list(folder.rglob(shelved.name)))}")
