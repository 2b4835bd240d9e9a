"""Devices are revoked in a quiet mine. The gateway's archive learns of it, though no record has come since."""

from pathlib import Path

from rig import Mine, ask, eventually, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0], voters=range(4))
    mine.start(0)
    roster = mine.archives[0] / "roster"
    until(roster.exists, "an archive")
    for version, name in enumerate(("post-4", "post-5"), 2):
        text("roster", "revoke", "--mine", mine.authority, name)
        mine.install(0)
        eventually(30, lambda: ask("roster", "show", roster)["version"] == version,
                   f"the archive does not know that {name} is revoked")
