"""A dead unit is replaced with `admit --replaces`.
In the spreadsheet its row is marked retired, and the new unit gets one.

The new unit is stolen, and revoked. Later the authority's folder is restored from a backup, the list is loaded, and
`roster merge` is run as `install` advises. A merge keeps the revocations of both branches, so the stolen key must stay
shut out. With CONTROL=1 the merge comes before the list.
"""

from pathlib import Path

from rig import Mine, ask, require, text, until, within
from rig.fleet import CONTROL, WIDE, at, change, goes, keys, new_unit, say, spread
from rig.restored_authority import back_up, restore


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 6, reach=5, gateways=[0], voters=range(5)), folder / "devices.csv"
    mine.settle()
    back_up(mine)
    mine.stop(5)
    old, new = keys(mine)[5], new_unit(mine, 5)
    change(mine, 0, "admit", new, "--replaces", "post-5")
    sheet.write_text(f"key,name,retired\n{old},post-5,yes\n{new},post-5,\n")
    say(change(mine, 0, "admit", "--csv", sheet))
    until(lambda: mine.answers(5), "the new unit to join")
    mine.stop(5)
    say(change(mine, 0, "revoke", "post-5"))
    spread(mine)
    restore(mine, sheet, merge_first=CONTROL)

    # The unit comes back with nothing but its key.
    for file in mine.devices[5].iterdir():
        if file.name != "key":
            file.unlink()
    text("--device", mine.devices[5], "join", "--authority", ask("roster", "show", mine.roster)["authority"])
    mine.launch(5)
    if not within(90, lambda: mine.answers(5) and goes(mine, 0, "post-5")):
        return require(not mine.answers(5), "the revoked key has joined again")
    text("--device", mine.devices[5], "stamp", sheet, "--out", folder / "record")
    verdict = at(mine, 0, "verify", folder / "record", "--roster", mine.roster)
    say(verdict.stdout, at(mine, 0, "mine", "post-5", *WIDE).stdout)
    require(False,
            f"the revoked key has joined again, gets a GO, and `verify` of its new stamp exits {verdict.returncode}")
