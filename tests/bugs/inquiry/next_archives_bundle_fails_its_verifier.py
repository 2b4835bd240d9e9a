"""A gateway is relieved, and the operator begins the next archive as docs/archive.md says. An inquiry gets a bundle.

Right: both verifiers pass it, as incomplete. With CONTROL=1 the first archive goes on.
"""

from pathlib import Path

from rig import Mine, archived, confirmed, require, run, text, until
from rig.archives import CONTROL, GATEWAY, uploaded
from rig.inquiry import second_verifier
from rig.surface import mirror_once, mirror_words


def case(folder: Path) -> None:
    mine, archive = Mine(folder, 4, gateways=[0]), folder / "archive"
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, "keep_days": 0}
    mine.settle()
    uploaded(mine, "old")
    text("segments", "mend", mine.archives[0])
    until(lambda: run(*mirror_words(mine, confirmed(archive)), "--relieve") and "old" not in archived(mine.archives[0]),
          "the relief")
    if not CONTROL:
        archive.rename(folder / "finished")
    mine.stamp(3, "roof fall")
    until(lambda: mirror_once(mine, archive) and "roof fall" in archived(archive), "the mirror")
    print(text("bundle", archive, "--out", folder / "bundle"), text("audit", folder / "bundle"))
    said = second_verifier(folder / "bundle")
    require(said.startswith("VERIFIED" if CONTROL else "VERIFIED, BUT INCOMPLETE"),
            f"`bundle` and `audit` exit 0, but the second verifier says: {said}")
