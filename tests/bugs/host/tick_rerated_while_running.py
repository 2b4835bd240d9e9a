"""The calendar's tick is re-rated so that the chip serves. After a power cut, the time comes back."""

from pathlib import Path

from _chip import fit_chip, reboot
from rig import Mine, eventually, status, text, until


def case(folder: Path) -> None:
    fit_chip()
    mine = Mine(folder, 5, reach=4, init=["--calendar", "battery", "--calendar-tick-ms", 100])
    mine.settle()
    version = status(mine.devices[0])["roster_version"]
    text("roster", "calendar", "--mine", mine.authority, "battery")
    mine.install(*range(5))
    until(lambda: all(status(device)["roster_version"] > version for device in mine.devices), "the new tick")
    mine.stamp(0, "before")
    mine.stop()
    reboot(folder)
    mine.start()
    eventually(70, mine.synchronized, "the time does not come back")
