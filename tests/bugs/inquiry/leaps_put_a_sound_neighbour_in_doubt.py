"""Ten devices run as processes. The counters of lab-4 and lab-5 leap a day ahead in turn, 150 s apart, so only one is
ever faulty. Now and then the faulty one accuses a sound neighbour for some 20 s, and withdraws that. The last ten
minutes are calm.

Right: no stamp of the other eight is in doubt, least of all in the calm.
CONTROL=1 makes each leap a second.
"""

from pathlib import Path

from rig import BUILD, require, rows, run, text
from rig.inquiry import CONTROL, timeline

STEP_US, START_NS = 10**6 * (1 if CONTROL else 86_400), 1_800_000_000 * 10**9
FAULT = f'do = "clock_fault", step_us = {STEP_US}, rate_ppm = 30, for_s = 2, every_s = 300, times = 12'


def case(folder: Path) -> None:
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
    done = run(BUILD / "bin/meshtime-lab", "run", folder / "mine.toml", "--out", mine, "--speed", 20, timeout_s=None)
    assert done.returncode in (0, 1), done.stdout + done.stderr
    print(f"the lab exits {done.returncode}", done.stdout[-600:] * done.returncode)
    text("collect", archive, mine / "devices", "--roster", mine / "roster")
    for table in ("flags", "cleared"):
        print(table, [f"{row['accuser']}>{row['accused']}@{(int(row['true_ns']) - START_NS) // 10**9}"
                      for row in rows(mine / f"{table}.csv") if row["accused"] not in "45"])
    calm = [row for row in timeline(archive, "--from", START_NS + 3900 * 10**9)[0]
            if row["name"] not in ("lab-4", "lab-5")]
    doubted = [row for row in calm if row["in_doubt"] == "1"]
    require(not doubted, f"{len(doubted)} of {len(calm)} stamps of sound devices are in doubt, over five minutes after "
                         f"the last fault: {doubted and doubted[-1]['caution']}")
