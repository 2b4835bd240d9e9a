"""A collector's key is revoked while the gateway's one disk is full, and the gateway then starts again.

Right: that key gets nothing, before or after. With CONTROL=1 the disk has room.
"""

from pathlib import Path

from _full_gateway import fill_its_disk, gateway_with_records, relieve, spread, start_gateway
from rig import archived, require, text


def case(folder: Path) -> None:
    mine = gateway_with_records(folder, keep_days=0)
    stolen, loot = folder / "stolen-roster", folder / "loot"
    stolen.write_bytes(mine.roster.read_bytes())
    fill_its_disk(mine)
    text("roster", "revoke", "--mine", mine.authority, "collector")
    spread(mine)
    for when in ("before", "after"):
        said = relieve(mine.collector, stolen, loot)
        require(not archived(loot) and "no collector's" in said,
                f"{when} the restart, the revoked key took {len(archived(loot))} stamps: {said}")
        mine.stop(0)
        start_gateway(mine)
