"""The mine of suspects/parted_liars_forge_a_lease.py, simulated. The falls part its datum two and two, or one and
three, and may kill a sound member. Both liars also say that they hear a quorum. No interval may be wrong.
"""

from pathlib import Path

from rig import Simulation

LIE = 'do = "lie", how = "found", scheme = "forge_a_lease"'


def case(folder: Path) -> None:
    (folder / "layout.csv").write_text("tunnel,from,to,length_m\na,portal,,300\nb,portal,a@300,300\n"
                                       "tail,portal,,3000\n")
    for run, (liar, dead) in enumerate(((9, None), (8, None), (9, 8))):
        (folder / "mine.toml").write_text(f"""layout = "layout.csv"
seed = 2
duration_s = 240
settle_s = 100
sample_s = 1
mine = {{range_m = 95}}
oscillator = {{wander_ppb_s = 100}}
anchor = {{where = "a@300", devices = 3}}
event = [{{at_s = 150, do = "cut", where = "a@{30 * liar + 15}"}},
         {{at_s = 150, do = "cut", where = "tail@300"}},
         {{at_s = 150, do = "heat", tunnels = "tail", ppb_s = 50, for_s = 90}},
         {{at_s = 151, {LIE}, devices = [{liar}]}},
         {{at_s = 171, {LIE}, devices = [{liar + 1}]}},
         {f'{{at_s = 185, do = "kill", devices = [{dead}]}}' if dead else ""}]
""")
        Simulation(folder / "mine.toml", folder / f"out-{run}").require_promises()
