"""A device is mislaid, and is revoked with `--archive A --all`, which covers all that the archive has of it.

`verify` and `timeline` then find its stamps sound, so `events` must not give them as in doubt.
With CONTROL=1 nothing is revoked.
"""

from pathlib import Path

from rig import ask, require, run, text, until
from rig.surface import COMMAND, CONTROL, events, ids_in, mirror_once, one_gateway


def case(folder: Path) -> None:
    mine = one_gateway(folder, 7)
    archive = folder / "all"
    issued = {mine.stamp(3, f"gas {turn}")[0].id for turn in range(10)}
    until(lambda: mirror_once(mine, archive)[0] == 0 and ids_in(archive) == issued, "the mirror")
    if not CONTROL:
        mine.stop(3)
        text("roster", "revoke", "post-3", "--mine", mine.authority, "--archive", archive, "--all")
        mine.install(0)
        until(lambda: mirror_once(mine, archive) and (archive / "roster").read_bytes() == mine.roster.read_bytes(),
              "the new roster")
    for each in issued:
        assert not ask("verify", each, "--archive", archive)["in_doubt"]
    assert '"in_doubt":"1"' not in run(COMMAND, "--json", "timeline", archive).stdout

    _, lines, _ = events(archive, "--news")
    cleared = {each["id"] for each in lines if each["kind"] == "cleared"}
    doubted = [each for each in lines if each.get("in_doubt") and each["id"] not in cleared]
    require(not doubted,
            f"{len(doubted)} of {len(issued)} covered events are in doubt: {doubted and doubted[0]['caution']}")
