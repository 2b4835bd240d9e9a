"""Two anchors of a new mine name the same NTP server, which is 5 s fast.

Right: one wrong server anchors nothing, or something warns that it is shared. With CONTROL=1 the second anchor has a
sound server of its own.
"""

from pathlib import Path

from rig import BUILD, NtpServer, require, run, within
from rig.hosts import CONTROL, Site, command, say, true_ns


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5, anchors=[0, 1], gateways=[2])
    mine.survey()
    with NtpServer(5 * 10**9) as wrong, NtpServer() as sound:
        mine.feed(0, wrong)
        mine.feed(1, sound if CONTROL else wrong)
        mine.start()
        if not within(150, lambda: mine.client(4).now().anchored):
            return say("it is not anchored")
        stamp, = mine.stamp(4, "shot")
        assert stamp.answer.interval
        off = (stamp.answer.interval.earliest_ns - true_ns()) / 1e9
        within(90, lambda: mine.view(2)["healthy"])
        verdict, warnings = mine.view(2)["verdict"], [mine.json(number, "status")["warnings"] for number in (0, 1)]
    say(run(BUILD / "bin/meshtimed", "--check", "--config", mine.devices[1].with_suffix(".toml")))
    (folder / "shot").write_bytes(stamp.record)
    (folder / "shot.receipts").write_bytes(stamp.receipts)
    said = command("verify", folder / "shot", "--roster", mine.roster).stdout.splitlines()[0]
    require(off <= 0 or any("server" in each for each in sum(warnings, [])),
            f"an anchored stamp of +-{stamp.answer.interval.half_width_ns // 1000} us is {off:.2f} s from UTC. "
            f"`mine` says {verdict}, the anchors' warnings are {warnings}, and `verify` says {said}")
