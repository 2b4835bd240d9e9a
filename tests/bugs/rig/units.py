"""Spare units, which take the place of a mine's devices."""

import os

from rig import Mine, ask

CONTROL = os.environ.get("CONTROL") == "1"


def add_spare(mine: Mine, near: list[int]) -> int:
    """Makes room for a unit that hears these devices. Call it before they start."""
    unit = len(mine.devices)
    address = f"{mine.address(unit)}:7623"
    mine.devices.append(mine.folder / f"unit{unit}")
    mine.settings.append({"radio": {"listen": address, "peers": [f"{mine.address(each)}:7623" for each in near]}})
    for each in near:
        peers = mine.settings[each]["radio"]["peers"]
        assert isinstance(peers, list)
        peers.append(address)
    return unit


def ask_to_join(mine: Mine, unit: int) -> str:
    """Switches a spare on, and gives its key."""
    authority = ask("roster", "show", mine.roster)["authority"]
    key = ask("--device", mine.devices[unit], "join", "--authority", authority)["key"]
    mine.launch(unit)
    return str(key)
