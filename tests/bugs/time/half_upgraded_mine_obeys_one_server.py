"""Two upgraded anchors ask one NTP server, which is 5 s fast. Two of the seven devices still run 0.7.

Right: the upgraded devices give no false UTC. With CONTROL=1 all are upgraded.
"""

from pathlib import Path

from rig import BUILD, NtpServer, require, within
from rig.hosts import CONTROL, Site, true_ns
from rig.old_release import released, use


def case(folder: Path) -> None:
    old = released("0.7")
    mine = Site(folder, 7, reach=6, anchors=[0, 1])
    with NtpServer(5 * 10**9) as server:
        mine.feed(0, server)
        mine.feed(1, server)
        use(BUILD if CONTROL else old)
        mine.start(5, 6)
        use(BUILD)
        mine.start()
        mine.settle()
        within(90, lambda: mine.client(3).now().anchored)
        answer = mine.client(3).now()
        ahead = (answer.true_interval.earliest_ns - true_ns()) / 1e9 if answer.true_interval else 0
        require(ahead <= 0, f"on the word of one server, UTC is {ahead:.1f} s out, and anchored is {answer.anchored}")
