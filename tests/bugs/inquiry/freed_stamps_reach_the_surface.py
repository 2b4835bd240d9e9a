"""A collector frees devices that are cut off, and the issuer is then lost. Their stamps still reach a gateway."""

from pathlib import Path

from rig import Mine, archived, ask, confirmed, eventually, require, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    mine.settle()
    mine.stamp(3, "sent")
    until(lambda: "sent" in archived(mine.archives[0]) and status(mine.devices[3])["backlog"] == 0, "the upload")
    mine.cut([0], range(1, 6))
    mine.stamp(3, "waiting")
    mine.stamp(4, "orphan")
    said = ask("collect", confirmed(folder / "laptop"), *mine.devices[1:], "--key", mine.collector, "--free")
    mine.stop(4)
    mine.heal()
    eventually(240, lambda: {"waiting", "orphan"} <= set(archived(mine.archives[0])), "freed stamps reach no gateway")
    require((said["kept_for_gateways"], said["freed_unsent"]) == (2, 0), f"it kept others: {said}")
