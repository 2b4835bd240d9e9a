"""A consumer is run now and then, each time from its last cursor. The readings have no retry keys, and an alarm has.

Right: it gets the alarm for a small part of the processor time that reading the whole archive takes.
"""

import os
import resource
from pathlib import Path

import meshtime
from rig import require
from rig.surface import events, one_gateway


def processor_s() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def case(folder: Path) -> None:
    mine = one_gateway(folder, 4)
    archive, device, after, spent = mine.archives[0], mine.client(0), list[str](), []
    for turn in range(41):
        readings = [meshtime.Event.of(os.urandom(8), carry=True) for _ in range(2000)]
        issued = device.stamp_all(readings if turn < 40 else [meshtime.Event.of(b"gas", retry_key="1", urgent=True)])
        last = [each.id for each in issued if isinstance(each, meshtime.Stamp)][-1]
        assert device.wait_delivered(last, 300)
        began = processor_s()
        after = ["--after", events(archive, *after)[1][-1]["cursor"]]
        spent.append(processor_s() - began)
    print(after, spent[-1], sum(spent))
    require(spent[-1] < sum(spent) / 16, f"the alarm took {spent[-1]:.2f} s of {sum(spent):.2f}")
