"""A sensor stamps five events, which two sound neighbours witness. A third neighbour is stolen and revoked, and every
device has that roster. The thief then sends the gateway, in a sound device's name, the stolen key's receipts for those
entries, each saying that it had the entry a second before its event.

A revoked device is shut out, so the five stamps must stay sound.
With CONTROL=1 the thief gives the stolen device's name.
"""

import csv
import io
import time
from pathlib import Path

from rig import Mine, archived, require, status, text, until
from rig.faulty_device import (CONTROL, Entry, Key, Radio, Receipt, command, inward, request, shown_alarms,
                               timeless_stamp)


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0], voters=[0, 1, 2, 3, 4])
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    entries = [Entry.of(mine.stamp(2, f"event {number}")[0].record) for number in range(5)]
    until(lambda: len(archived(mine.archives[0])) == 5, "the archive")
    text("roster", "revoke", "--mine", mine.authority, "post-5")
    mine.install(0)
    until(lambda: all(status(mine.devices[each])["roster_version"] == 2 for each in mine.running), "the roster")

    def in_doubt() -> list[str]:
        rows = csv.DictReader(io.StringIO(command("timeline", mine.archives[0]).stdout))
        return [row["caution"] for row in rows if row["in_doubt"] == "1" and row["device"] == "2"]

    assert not in_doubt()
    terms = entries[0].terms
    key, radio, name = Key(mine.devices[5]), Radio(mine, 5, terms[0]), 5 if CONTROL else 4
    receipts = [[Receipt(each.log, each.seq, each.hash(), 5, key, age_us=-10**6)] for each in entries]
    radio.send(0, inward(0, request(entries, receipts)), name=name)
    own = Entry([5, 1, 0], terms, stamps=[timeless_stamp("evacuate", urgent=True)]).signed(key)
    radio.send(0, inward(0, request([own])), name=name)
    time.sleep(3)
    require(not in_doubt(), f"{len(in_doubt())} of 5 sound stamps are now in doubt: {in_doubt()[:1]}. "
                            f"The gateway shows the thief's alarms: {shown_alarms(mine, 0)}")
