"""The counters of lab-4 and lab-5 leap a day ahead in turn, 150 s apart, so only one is ever faulty. Now and then the
faulty one accuses a sound neighbour for some 20 s, and withdraws that. The last ten minutes are calm.

Right: no stamp of the other eight is in doubt in the calm. CONTROL=1 makes each leap a second.
"""

from pathlib import Path

from rig import BUILD, require, run, text
from rig.inquiry import CONTROL, timeline

STEP_US, START_NS = 10**6 * (1 if CONTROL else 86_400), 1_800_000_000 * 10**9
FAULT = f'do = "clock_fault", step_us = {STEP_US}, rate_ppm = 30, for_s = 2, every_s = 300, times = 12'


def judge(folder: Path, how: str, *options: object) -> None:
    """`how` is the lab's command."""
    (folder / "drive.csv").write_text("tunnel,from,to,length_m\ndrive,portal,,270\n")
    (folder / "mine.toml").write_text(f"""layout = "drive.csv"
settle_s = 60
duration_s = 4200
load = {{stamps_per_s = 0.3, zipf = 0}}
radio = {{timestamps = "mac"}}
anchor = {{where = "portal", devices = 3}}
event = [{{at_s = 100, devices = [4], {FAULT}}}, {{at_s = 250, devices = [5], {FAULT}}}]
""")
    mine, archive = folder / "mine", folder / "archive"
    done = run(BUILD / "bin/meshtime-lab", how, folder / "mine.toml", "--out", mine, *options, timeout_s=None)
    assert done.returncode in (0, 1), done.stdout + done.stderr
    text("collect", archive, mine / "devices", "--roster", mine / "roster")
    calm = [row for row in timeline(archive, "--from", START_NS + 3900 * 10**9)[0]
            if row["name"] not in ("lab-4", "lab-5")]
    doubted = [row for row in calm if row["in_doubt"] == "1"]
    assert calm
    require(not doubted, f"{len(doubted)} of {len(calm)} stamps of sound devices are in doubt, over five minutes after "
                         f"the last fault: {doubted and doubted[-1]['caution']}")
