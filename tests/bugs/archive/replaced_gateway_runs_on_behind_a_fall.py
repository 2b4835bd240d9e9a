"""A fall cuts off a gateway and its cable. It is taken for dead, and `admit --replaces` puts a new unit in its place.

The old unit runs on, and archives a stamp. A timeline of that span lacks it, so must exit 1 and name the gateway.
With CONTROL=1 the old unit is retired, and the new one is admitted under a name of its own.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, archived, must, require, run, until
from rig.archives import CONTROL, own_cache, timeline
from rig.fleet import change, cut_off
from rig.surface import mirror_words
from rig.units import add_spare, ask_to_join


def case(folder: Path) -> None:
    own_cache(folder)
    mine, archive = Mine(folder, 10, reach=4, gateways=[0, 9]), folder / "all"
    unit = add_spare(mine, [3, 4, 5, 6])
    mine.settings[unit]["gateway"] = {"listen": f"127.0.2.{unit + 1}", "peers": ["127.0.2.1"]}
    mine.start(*range(10))
    mine.settle()
    mine.stamp(2, "before")
    time.sleep(8)
    assert run(*mirror_words(mine, archive)).returncode == 0

    mine.cut([7, 8, 9], [*range(7), unit])
    cut_off([9])
    must("nft", "add rule ip cable cuts ip daddr 127.0.2.10 tcp dport 7624 reject with tcp reset")
    time.sleep(5)
    if CONTROL:
        change(mine, 0, "admit", ask_to_join(mine, unit), "--name", "post-10", "--role", "gateway")
        change(mine, 0, "gateway", "post-9", "--off")
    else:
        change(mine, 0, "admit", ask_to_join(mine, unit), "--replaces", "post-9")
    until(lambda: mine.answers(unit), "the new unit")
    time.sleep(175)  # A span looks 160 s back.

    now = int(time.time())
    trapped = mine.client(8).stamp(meshtime.Event.of(b"CH4 2.1%", label="trapped", carry=True))
    [outside] = mine.stamp(2, "outside")
    until(lambda: "trapped" in archived(mine.archives[9]), "the old unit's archive")
    time.sleep(10)
    assert run(*mirror_words(mine, archive)).returncode == 0
    code, ids, said = timeline(archive, "--from", f"@{now - 1}", "--to", f"@{now + 3}")
    assert outside.id in ids and trapped.id not in ids
    require(code == 1 and "missing gateway" in said,
            f"the timeline lacks {trapped.id}, which the old unit has, and exits {code}: {said}")
