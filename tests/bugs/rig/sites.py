"""What these cases share: a mine with vehicles, a ring or a survey, and disks that can die."""

import json
import os
from collections.abc import Collection
from pathlib import Path
from typing import Any

import meshtime
from rig import BUILD, Mine, must, run, status, text, until
from rig.daemons import PORT

CONTROL = os.environ.get("CONTROL") == "1"


class Site(Mine):
    """`vehicles` hear everybody but for cuts. Only the disks of the devices in `mortal` can die."""

    def __init__(self, folder: Path, size: int, reach: int = 3, *, vehicles: Collection[int] = (), ring: bool = False,
                 mortal: Collection[int] = (), **rest: Any) -> None:
        self.vehicles, self.ring, self.reach, self.mortal = set(vehicles), ring, reach, set(mortal)
        self.surveyed = False
        self.fixed = [number for number in range(size) if number not in vehicles]
        rest["disks_mb"] = dict.fromkeys(mortal, 256) | rest.get("disks_mb", {})
        super().__init__(folder, size, reach, **rest)
        for number in range(size):
            heard = [other for other in range(size) if self.hears(number, other)]
            self.settings[number]["radio"]["peers"] = [f"{self.address(other)}:{PORT}" for other in heard]
        if mortal:
            must("cc", "-shared", "-fPIC", "-o", folder / "dead_disk.so", Path(__file__).with_name("dead_disk.c"))

    def _enrol(self, device: Path, name: str, role: str) -> None:
        super()._enrol(device, name, "vehicle" if name in {f"post-{number}" for number in self.vehicles} else role)

    def hears(self, one: int, other: int) -> bool:
        gap = abs(one - other)
        if {one, other} & self.vehicles:
            return gap > 0
        return 0 < min(gap, len(self.fixed) - gap if self.ring else gap) <= self.reach

    def owed_a_time(self) -> list[int]:
        """A vehicle has none without a survey."""
        return [number for number in self.running if self.surveyed or number not in self.vehicles]

    def survey(self) -> None:
        """Signs the true links."""
        self.surveyed = True
        count = len(self.fixed)
        for first in range(count if self.ring else count - self.reach):
            text("roster", "survey", "--mine", self.authority,
                 *(f"--together=post-{(first + step) % count}" for step in range(self.reach + 1)))

    def launch(self, number: int, *prefix: object) -> Any:
        if number in self.mortal:
            prefix = ("env", f"LD_PRELOAD={self.folder / 'dead_disk.so'}", f"DEAD_DISK={self.devices[number]}",
                      f"DEAD_WHILE={self.folder / f'dead{number}'}", *prefix)
        return super().launch(number, *prefix)

    def kill_disk(self, number: int) -> None:
        """From now on its daemon gets EIO for each read and write."""
        (self.folder / f"dead{number}").touch()

    def warm_up(self, number: int) -> None:
        until(lambda: self.stamp(number, "warm-up")[0].copies == 3, "two holders")

    def records(self, number: int) -> Any:
        return status(self.devices[number])["records"]

    def got(self, number: int, stamp_id: str) -> Any:
        """What `meshtime get` says there."""
        return json.loads(run(BUILD / "bin/meshtime", "--json", "--device", self.devices[number], "get", stamp_id,
                              "--out", self.folder / f"{stamp_id}.record").stdout)

    def holders(self, stamp: meshtime.Stamp) -> list[int]:
        """The running devices that return its record."""
        found = []
        for number in sorted(self.running):
            try:
                if self.client(number).get(stamp.id).record == stamp.record:
                    found.append(number)
            except meshtime.Error:
                pass
        return found
