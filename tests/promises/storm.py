"""Plays a storm of faults on a mine of processes under load, and judges what its clients and an inquiry saw.

Exits 1 if a promise is broken, or if a check had nothing to judge.
"""

import argparse
import pickle
import sys
import tempfile
from collections import Counter
from pathlib import Path

import mending_verdicts
import open_bugs
import verdicts
from aftermath import Aftermath
from clients import Clients
from control_room import ControlRoom, device_named
from plan import KINDS, LAB_TWISTS, TWISTS, draw_plan
from relief import Relief
from rig import ask, within
from seen import Held, Seen
from sites import Daemons, Sleepers
from surface import Surface
from verifier.receipts import read_receipts
from weather import Weather

SHOWN = 3
MENDED_WITHIN_S = 240


def play(options: argparse.Namespace, folder: Path) -> Seen:
    seen = Seen(draw_plan(options.seed, options.sleeping, options.storm_s, options.only, options.twists))
    print(seen.plan)
    scratch = folder / "scratch"
    scratch.mkdir(parents=True)
    site = Sleepers(seen.plan, folder, options.speed) if options.sleeping else Daemons(seen.plan, folder)
    weather, aftermath = Weather(site, seen, scratch), Aftermath(site, seen, scratch)
    with site.running():
        seen.zero = site.zero
        clients = Clients(site, seen, scratch)

        def is_mended() -> bool:
            seen.last_answers = clients.answers_now()
            return mending_verdicts.is_mended(seen, seen.last_answers)

        surface = (Relief if seen.plan.relief else Surface)(site, seen, scratch)
        with surface.following(), clients.at_work():
            if "control_room" in options.twists:
                ControlRoom(site, seen, clients).begin()
            weather.blow()
            site.sleep(options.calm_s)
            within((MENDED_WITHIN_S - options.calm_s) / site.speed, is_mended)
        aftermath.visit(clients)
        seen.end = site.true()
        weather.photograph()
    seen.destroyed = [Held(at, device, aftermath.ids_in(place)) for at, device, place in weather.destroyed]
    for photograph in weather.photographs:
        aftermath.dig(*photograph)
    aftermath.inquire(weather.collected)
    names = [each["name"] for each in ask("roster", "show", site.roster)["devices"]]
    seen.signers = {issue.id: {device_named(names[each.said.holder]) for each in read_receipts(issue.receipts)}
                    for _, issue in seen.stamps() if issue.receipts}
    (folder / "seen.pickle").write_bytes(pickle.dumps(seen))
    return seen


def judge(seen: Seen, known: list[str]) -> bool:
    found, counts = verdicts.breaches(seen), verdicts.counts(seen)
    for kind, count in Counter(breach.kind for breach in found).items():
        print(f"BROKEN: {kind}, {count} times")
        for breach in [breach for breach in found if breach.kind == kind][:SHOWN]:
            print(f"  {breach.evidence[:2000]}")
    print(f"The mine started at {seen.zero}. Judged: {counts}")
    expected = {kind for bug in open_bugs.read() if bug.name in known for kind in bug.breaks}
    unknown = [breach for breach in found if breach.kind not in expected]
    if found and not unknown:
        print("It fails only as open bugs are known to make it.")
    return not unknown and all(counts.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="draws the mine, the faults and the load")
    parser.add_argument("--sleeping", action="store_true", help="the lab's batteries and radio, not default daemons")
    parser.add_argument("--speed", type=float, default=1, help="of true time, with --sleeping")
    parser.add_argument("--storm-s", type=float, default=200, help="for how long faults come")
    parser.add_argument("--calm-s", type=float, default=130, help="the least calm after them")
    parser.add_argument("--only", nargs="*", choices=KINDS, default=KINDS, help="keep only these kinds of fault")
    parser.add_argument("--with", dest="twists", nargs="*", choices=TWISTS, default=(), help="add these to the mine")
    parser.add_argument("--keep", type=Path, help="a folder for the disks and the record; an old one is judged again")
    parser.add_argument("--known", nargs="*", default=[], choices=[bug.name for bug in open_bugs.read()],
                        metavar="ID", help="open bugs, whose kinds of breach are expected")
    options = parser.parse_args()
    if not options.sleeping and set(options.twists) & set(LAB_TWISTS):
        parser.error(f"{' and '.join(LAB_TWISTS)} need --sleeping")
    if options.keep and (options.keep / "seen.pickle").exists():
        return int(not judge(pickle.loads((options.keep / "seen.pickle").read_bytes()), options.known))
    with tempfile.TemporaryDirectory(prefix="meshtime-") as folder:
        return int(not judge(play(options, (options.keep or Path(folder)).resolve()), options.known))


if __name__ == "__main__":
    sys.exit(main())
