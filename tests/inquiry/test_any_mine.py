"""Seeded mines with faults in turn. Whatever the clocks did, and whichever disks are withheld, no claim is false.

MESHTIME_SEEDS=FIRST:END tries other seeds.
"""

import os
from random import Random

from mine import text
from played import ANCHORS, SECOND, START, Played, said, span

DEVICES, DURATION_S, TURN_S = 10, 900, 260
LIES = ("offset", "two_faced", "tight", "garbage")
SLOW_RADIO = 'radio = {bit_rate = 250_000, max_frame_bytes = 116, timestamps = "mac", loss = 0.1}\npower = {}\n'
SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:3").split(":")))


def fault(random: Random, at_s: int) -> tuple[list[str], int | None]:
    """Its events, and the device whose counter fails, if one does."""
    device, step_us = random.randrange(3, DEVICES), random.choice((-1, 1)) * random.choice((3, 20, 5000, 90_000)) * 1000
    step = f'do = "clock_fault", devices = [{device}], step_us = {step_us}, for_s = 1'
    choices: list[tuple[list[str], int | None]] = [
        ([f"at_s = {at_s}, {step}"], device),
        ([f"at_s = {at_s}, {step}", f'at_s = {at_s + 5}, do = "stop", devices = [{device}], for_s = 2'], device),
        ([f'at_s = {at_s - 20}, do = "kill", for_s = 15', f"at_s = {at_s}, {step}"], device),
        ([f'at_s = {at_s}, do = "clock_fault", devices = [{device}], rate_ppm = 3000, for_s = 30'], device),
        ([f'at_s = {at_s - 70}, do = "cut", where = ["drive@255"], for_s = 150',
          f"at_s = {at_s}, {step.replace(f'[{device}]', '[9]')}"], 9),
        ([f'at_s = {at_s - 5}, do = "pause", devices = [{device}], for_s = {random.randrange(8, 70)}',
          f"at_s = {at_s}, {step}"], device),
        ([f'at_s = {at_s - 5}, do = "cut", where = ["drive@255"], for_s = {random.randrange(8, 70)}',
          f"at_s = {at_s}, {step.replace(f'[{device}]', '[9]')}"], 9),
        ([f'at_s = {at_s}, do = "cut", where = ["drive@135"], for_s = 120'], None),
        ([f'at_s = {at_s}, do = "lie", how = "{random.choice(LIES)}", devices = [{device}], offset_us = 5000, '
          "for_s = 40"], device),
        ([f'at_s = {at_s}, do = "pause", devices = [{device}], for_s = {random.choice((10, 70, 150))}'], None),
        ([f'at_s = {at_s}, do = "new_era", devices = [{device}]'], None),
        ([f'at_s = {at_s}, do = "rotate", devices = [{device}], for_s = 30'], None),
        ([f'at_s = {at_s}, do = "kill", for_s = 100'], None),
        ([f'at_s = {at_s}, do = "kill", devices = [{device}], for_s = 20, disk = "empty"'], None)]
    return random.choice(choices)


class AnyMine(Played):
    def check(self, seed: int) -> None:
        random = Random(seed)
        turns = {at_s: fault(random, at_s) for at_s in range(160, DURATION_S - 100, TURN_S)}
        events = [event for each, _ in turns.values() for event in each]
        anchored = random.random() < 0.7
        if anchored and random.random() < 0.6:
            events.append(f'at_s = {random.choice((0, 100))}, do = "anchor_down", for_s = {random.randrange(200, 700)}')
        calendar = random.choice(('calendar = "saved"', "rtc_error_ms = 900_000", "rtc_error_ms = 500"))
        self.play(ANCHORS * anchored + SLOW_RADIO * (seed % 3 == 0)
                  + f"duration_s = {DURATION_S}\noscillator = {{{calendar}}}\n"
                  f"event = [{', '.join(f'{{{each}}}' for each in events)}]", DEVICES, seed)

        listed = self.assert_all_is_true()
        for name, stamp in self.stamps.items():
            at_s = (int(stamp["true_ns"]) - START) / SECOND
            near_a_fault = any(device is not None and began - 160 < at_s < began + TURN_S
                               for began, (_, device) in turns.items())
            # An accusation that nothing dates may be against any stamp that nothing dates.
            undated = not stamp["earliest_ns"] and not stamp["true_earliest_ns"]
            self.assertTrue(near_a_fault or undated or listed.get(name, {}).get("in_doubt") != "1", stamp)

        first = random.randrange(DURATION_S - 100)
        self.check_span(first, first + 100)

        self.archive = self.home / "fewer"
        text("collect", self.archive, *random.sample(sorted(self.disks.iterdir()), 6),
             "--roster", self.home / "mine/roster")
        self.assert_all_is_true()

    def check_span(self, first_s: int, last_s: int) -> None:
        """A stamp with true time is listed, or its device is warned of. A bundle has the same rows."""
        summary, listed = self.timeline(self.archive, *span(first_s, last_s))
        warned = {each["device"] for each in summary["missing"]}
        for name in self.made(first_s, last_s):
            stamp = self.stamps[name]
            if stamp["true_earliest_ns"] and stamp["faulty"] == "0":
                self.assertTrue(name in listed or int(name.split("-")[0]) in warned, stamp)
        if listed:
            self.assertEqual(self.assert_bundles(*span(first_s, last_s)), listed)
        self.assertNotIn("overlap", [each["kind"] for each in said("audit", self.archive)["findings"]])

    def test_no_claim_is_false(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.check(seed)
