"""Seeded accidents with two falls, eras, liars, revocations and forged trails. Every reader tells the same, true story.

MESHTIME_SEEDS=FIRST:END tries other seeds. The lab's clients never retry, so `tests/bugs/inquiry/_agreement.py` holds
the readers to retries, on daemons.
"""

import os
import shutil
from collections import Counter
from pathlib import Path
from random import Random

from mine import run, text
from played import ANCHORS, SOURCE, Played, Row, said, span

DEVICES, DURATION_S = 16, 640
LIES = ("offset", "two_faced", "tight", "edge", "garbage", "clone", "fuzz", "misquote")
SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:3").split(":")))


def mishap(random: Random, at_s: int) -> list[str]:
    device, sign = f"devices = [{random.randrange(3, DEVICES)}]", random.choice((-1, 1))
    step_us = sign * random.choice((300, 3000, 500_000, 20_000_000))
    step = f'do = "clock_fault", {device}, step_us = {step_us}, for_s = 5'
    return random.choice((
        [f"at_s = {at_s}, {step}"],
        [f'at_s = {at_s}, do = "clock_fault", {device}, rate_ppm = {sign * random.choice((300, 3000))}, for_s = 20'],
        [f'at_s = {at_s}, do = "lie", how = "{random.choice(LIES)}", {device}, offset_us = {sign * 5000}, for_s = 40'],
        [f'at_s = {at_s - random.randrange(20, 70)}, do = "new_era", devices = [0]', f"at_s = {at_s}, {step}"],
        [f'at_s = {at_s - 60}, do = "kill", where = "drive@420", radius_m = 90, for_s = 10', f"at_s = {at_s}, {step}"],
        [f'at_s = {at_s}, do = "new_era", devices = [0]'],
        [f'at_s = {at_s}, do = "revoke", {device}'],
        [f'at_s = {at_s}, do = "rotate", {device}, for_s = 30'],
        [f'at_s = {at_s}, do = "kill", for_s = 5'],
        [f'at_s = {at_s}, do = "kill", most_relied_on = 2, for_s = 100'],
        [f'at_s = {at_s}, do = "kill", {device}, for_s = 20, disk = "{random.choice(("empty", "old"))}"']))


def drawn(random: Random) -> str:
    """Faults are far enough apart for the bounds to hold, and each has a burst of stamps around it."""
    events, anchored = [], random.random() < 0.6
    for at_s in (random.randrange(130, 220), random.randrange(330, 440)):
        events += [f'at_s = {at_s}, do = "cut", where = "drive@{random.choice((135, 315, 345))}", '
                   f"for_s = {random.randrange(70, 190)}",
                   f'at_s = {at_s + 65}, do = "burst", stamps_each = 2, within_s = {random.choice((0.002, 0.05))}']
    for at_s in (random.randrange(150, 270), random.randrange(430, 540)):
        events += [*mishap(random, at_s), f'at_s = {at_s}, do = "burst", stamps_each = 3, within_s = 2']
    if anchored and random.random() < 0.5:
        events.append(f'at_s = 0, do = "anchor_down", for_s = {random.randrange(60, 300)}')
    return (f"{ANCHORS * anchored}duration_s = {DURATION_S}\noscillator = {{shock_ppm = 5}}\n"
            f"event = [{', '.join(f'{{{each}}}' for each in events)}]")


class AnyAccident(Played):
    judged: Counter[str] = Counter()

    def assert_comparisons_are_true(self, listed: dict[str, Row], random: Random) -> None:
        sound = [name for name in listed if self.true_time(listed[name])]
        for place in random.sample(range(len(sound) - 3), 8):
            pair = sound[place], sound[place + random.randint(1, 3)]
            found = said("compare", *pair, "--archive", self.archive)
            gap = int(self.stamps[pair[1]]["true_ns"]) - int(self.stamps[pair[0]]["true_ns"])
            self.assertIn(found["order"], ("cannot tell", "before" if gap > 0 else "after"), found)
            self.assertTrue(int(found["gap_least_ns"] or gap) <= gap <= int(found["gap_most_ns"] or gap), found)
            if int(listed[pair[1]]["after_all_to_row"] or 0) >= int(listed[pair[0]]["row"]):
                self.assertEqual(found["order"], "before", "the timeline claims more than `compare`")

    def assert_a_forger_turns_nothing(self, listed: dict[str, Row], seed: int, random: Random) -> None:
        """A device shifts its own trails afterwards, so nothing is owed for its stamps."""
        grouped = [each for name, each in self.stamps.items() if listed.get(name, {}).get("group")]
        [(group, _)] = Counter(listed[each["id"]]["group"] for each in grouped).most_common(1)
        stamp = random.choice([each for each in grouped if listed[each["id"]]["group"] == group])
        disks = Path(shutil.copytree(self.disks, self.home / "forged"))
        done = run("env", f"PYTHONPATH={SOURCE}", "/usr/bin/python3", "-B",
                   SOURCE / "tests/bugs/inquiry/_shift_trails.py", disks / stamp["device"], seed, group,
                   random.choice((-6500, -900, 900, 6500)))
        if "it had no trail to forge" in done.stderr:  # As when it signed them with a later key.
            return
        self.assertEqual(done.returncode, 0, done.stderr)
        self.judged["forgeries"] += 1
        for each in self.stamps.values():
            each["faulty"] = "1" if each["device"] == stamp["device"] else each["faulty"]
        self.archive = self.home / "with a forger"
        said("collect", self.archive, disks, "--roster", self.home / "mine/roster", "--jobs", 2)
        text("reconcile", self.archive, "--jobs", 2)
        self.assert_claims_are_true(self.archive)

    def check(self, seed: int) -> None:
        random = Random(seed)
        self.play(drawn(random), DEVICES, seed)
        before = self.timeline(self.archive)[1]
        listed = self.assert_all_is_true()
        self.assertEqual([name for name, row in before.items() if row["status"] == "synchronized" and row["utc"]
                          and not listed[name]["utc"]], [], "notes took UTC away")
        self.judged["hindsight"] += sum(bool(row["hindsight"]) for row in listed.values())
        self.judged["in doubt"] += sum(row["in_doubt"] == "1" for row in listed.values())
        self.assert_verifiers_agree(self.archive, listed, random)
        self.assert_comparisons_are_true(listed, random)

        first = random.randrange(100, DURATION_S - 100)
        chosen, bundle = span(first, first + 100), self.home / "part"
        if self.timeline(self.archive, *chosen)[1]:
            self.assertEqual(self.assert_bundles(*chosen), self.timeline(self.archive, *chosen)[1])
            said("bundle", self.archive, *chosen, "--out", bundle)
            self.assertIn("findings", said("audit", bundle))
            self.assert_verifiers_agree(bundle / "excerpt", self.timeline(bundle / "excerpt", *chosen)[1], random)
        self.assert_a_forger_turns_nothing(listed, seed, random)

        self.archive = self.home / "fewer"
        text("collect", self.archive, *random.sample(sorted(self.disks.iterdir()), 6),
             "--roster", self.home / "mine/roster")
        self.assert_verifiers_agree(self.archive, self.assert_claims_are_true(self.archive), random)

    def test_every_reader_tells_the_same_true_story(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.check(seed)
            shutil.rmtree(self.home)
        print(dict(self.judged))
        self.assertTrue(len(SEEDS) == 1 or self.judged["hindsight"] and self.judged["forgeries"], self.judged)
