"""A tunnel with a gateway at each end meets each kind of fault in turn, and a sensor raises an alarm in each.

Each fault leaves a way to both gateways. So each alarm must fire the alert of every running gateway within 30 s, under
its sensor's name, and then neither leave the page nor ring again. SEED draws the order, the sensors and the victims.
"""

import contextlib
import os
import random
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import meshtime
from rig import Mine, eventually, must, require, run, until
from rig.fleet import change, cut_cable, fetch, kinds, mend_cable, say, view

SIZE = 10
GATEWAYS = 0, SIZE - 1
IN_TIME_S = 30
HTTP = 7625
Fault = Iterator[None]  # It yields for the alarm to be raised, and again for it to be looked for.


class Drill:
    def __init__(self, folder: Path, seed: int) -> None:
        self.random = random.Random(seed)
        self.mine = Mine(folder, SIZE, gateways=GATEWAYS)
        for gateway, archive in self.mine.archives.items():
            self.mine.settings[gateway]["http"] = {"listen": f"127.0.0.1:{HTTP + gateway}"}
            must("mount", "-t", "tmpfs", "tmpfs", archive.parent)
        self.sensor = 0
        self.rung_by: dict[str, float] = {}  # When each alarm had reached both.

    def raise_alarm(self, label: str) -> str:
        event = meshtime.Event.of(b"CH4 2.1%", label=label, carry=True, urgent=True)
        return str(self.mine.client(self.sensor).stamp(event, timeout_s=120).id)

    def cable_cut(self) -> Fault:
        cut_cable()
        yield from (None, None)
        mend_cable()

    def fall(self) -> Fault:
        place = self.random.randrange(4, SIZE - 3)
        self.mine.cut(range(place), range(place, SIZE))
        yield from (None, None)
        self.mine.heal()

    def dead_device(self) -> Fault:
        self.mine.stop(self.random.choice([each for each in range(1, SIZE - 1) if each != self.sensor]))
        yield from (None, None)

    def dead_gateway(self) -> Fault:
        self.mine.stop(self.random.choice(GATEWAYS))
        yield from (None, None)

    def sensor_dies(self) -> Fault:
        yield
        self.mine.stop(self.sensor)
        yield

    def gateways_restart(self) -> Fault:
        yield from (None, None)
        self.mine.stop(*GATEWAYS)

    def archive_lost(self) -> Fault:
        self.mine.stop(gateway := self.random.choice(GATEWAYS))
        shutil.rmtree(self.mine.archives[gateway])
        self.mine.start(gateway)
        yield from (None, None)

    def archives_fail(self) -> Fault:
        disks = [archive.parent for archive in self.mine.archives.values()]
        for disk in disks:
            until(lambda: run("mount", "-o", "remount,ro", disk).returncode == 0, "a read-only disk")
        for gateway in GATEWAYS:
            self.mine.stamp(gateway, "reading")
            until(lambda: time.sleep(1) or not view(self.mine, gateway)["archiving"], "the archive to fail")
        time.sleep(5)
        yield from (None, None)
        for disk in disks:
            must("mount", "-o", "remount,rw", disk)

    def ration_spent(self) -> Fault:
        for _ in range(self.random.randrange(10, 20)):
            self.raise_alarm("tremor")
        yield from (None, None)

    def roster_changes(self) -> Fault:
        change(self.mine, self.sensor, "place", f"post-{self.sensor}", "east face")
        yield from (None, None)

    def alerts(self, gateway: int, label: str) -> bool:
        """By the rule `MeshtimeAlarm`."""
        time.sleep(0.5)
        lines = []
        with contextlib.suppress(OSError):  # Its server may be starting.
            metrics = fetch(HTTP + gateway, "/metrics")
            lines = re.findall(r"^meshtime_mine_alarm_age_seconds{(.*)} (\S+)", metrics, re.M)
        return any(f'label="{label}"' in about and f'name="post-{self.sensor}"' in about and float(age) < 600
                   for about, age in lines)

    def unsettled(self, gateway: int) -> list[str]:
        """The earlier alarms that are not there just once, and as old as they should be."""
        now = time.monotonic()
        shown = view(self.mine, gateway)["alarms"]
        return [alarm for alarm, by in self.rung_by.items()
                if [each["age_s"] >= now - by - 2 for each in shown if each["id"] == alarm] != [True]]

    def mend(self) -> None:
        self.mine.start()
        self.mine.settle()
        for gateway in GATEWAYS:
            until(lambda: "gateway_out_of_touch" not in kinds(self.mine, gateway)
                  and view(self.mine, gateway)["archiving"], "both gateways to work")
            eventually(IN_TIME_S, lambda: not self.unsettled(gateway), "an alarm has left a page, or rung again")
        # The next fault must be the only one.
        for sensor in 1, SIZE - 2:
            assert self.mine.client(sensor).wait_delivered(self.mine.stamp(sensor, "reading")[0].id, 240)

    def meet(self, fault: Fault, label: str) -> None:
        self.sensor = self.random.randrange(1, SIZE - 1)
        next(fault)
        alarm, raised = self.raise_alarm(label), time.monotonic()
        next(fault)
        for gateway in set(GATEWAYS) & set(self.mine.running):
            eventually(raised + IN_TIME_S - time.monotonic(), lambda: self.alerts(gateway, label),
                       f"{label}: the alarm of post-{self.sensor} does not alert on post-{gateway} in time")
        say(f"{label}: post-{self.sensor} alerts after {time.monotonic() - raised:.1f} s")
        with contextlib.suppress(StopIteration):
            next(fault)
        self.mend()
        for gateway in GATEWAYS:
            eventually(IN_TIME_S, lambda: self.alerts(gateway, label), f"{label}: post-{gateway} lacks the alarm")
        self.rung_by[alarm] = time.monotonic()


def case(folder: Path) -> None:
    drill = Drill(folder, int(os.environ.get("SEED", 1)))
    faults = [drill.cable_cut, drill.fall, drill.dead_device, drill.dead_gateway, drill.sensor_dies, drill.archive_lost,
              drill.gateways_restart, drill.archives_fail, drill.ration_spent, drill.roster_changes]
    drill.random.shuffle(faults)
    drill.mend()
    for fault in faults:
        drill.meet(fault(), fault.__name__)
    require(not any(map(drill.unsettled, GATEWAYS)), "an alarm has left a page, or rung again")
