"""Whatever the clocks and dates, just those records of a revoked device stand that the authority has covered.

A seed draws the mine, the device's restarts, the dates, a seal, and the covers. MESHTIME_SEEDS=FIRST:END tries others.
"""

import os
import shutil
from datetime import datetime, timezone
from random import Random

from mine import BUILD, run, text
from played import ANCHORS, SECOND, START, Played, span
from test_revocation import second_verdicts

SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:5").split(":")))
SECONDS = 240


def any_date(random: Random) -> str:
    """In the run, or a while or a year after it."""
    seconds = START // SECOND + random.randrange(random.choice((SECONDS, 3600, 365 * 86_400)))
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


def entry_of(stamp: str) -> str:
    return stamp.rsplit("-", 1)[0]


class AnyRevocation(Played):
    def assert_doubted(self, doubted: set[str], own: list[str], random: Random) -> None:
        """In the archive, in a bundle of any span and as lone records, by both verifiers."""
        shutil.copy(roster := self.home / "mine/roster", self.archive)
        rows = self.timeline(self.archive)[1]
        self.assertLessEqual(set(own), set(rows))
        self.assertEqual({name for name, row in rows.items() if row["in_doubt"] == "1"}, doubted)
        first = random.randrange(60, SECONDS - 60)
        shown = self.assert_bundles(*span(first, first + 40))
        self.assertEqual({name for name, row in shown.items() if row["in_doubt"] == "1"}, doubted & set(shown))
        edge = len(own) - len(doubted)
        for name in {*own[max(edge - 1, 0):edge + 1], random.choice(own)}:
            record, code = self.home / name, int(name in doubted)
            run(BUILD / "bin/meshtime", "export", self.archive, name, "--out", record)
            text("verify", record, "--roster", roster, code=code)
            text("verify", record, "--archive", self.archive, code=code)
            self.assertEqual([*second_verdicts(record, roster).values()], [name not in doubted])

    def test_covers_alone_decide(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                random = Random(seed)
                stolen = random.randrange(3, devices := random.randrange(6, 9))
                kills = ", ".join(f'{{at_s = {at}, do = "kill", devices = [{stolen}], for_s = 5}}'
                                  for at in sorted(random.sample((90, 130, 170), random.randrange(3))))
                self.play(f"duration_s = {SECONDS}\n{ANCHORS * (seed % 2)}event = [{kills}]", devices, seed)
                own = sorted(self.made(0, SECONDS, stolen), key=lambda name: (
                    int(self.stamps[name]["issued_ns"]), *map(int, name.split("-")[2:])))
                signing = (own[0].split("-")[0], "--mine", self.home / "mine")
                if random.random() < 0.5:
                    text("seal", self.archive)
                effective, date = sorted((any_date(random), any_date(random)))
                text("roster", "revoke", *signing, "--date", date, *[f"--effective={effective}"] * random.randrange(2))
                self.assert_doubted(doubted := set(own), own, random)
                for through in sorted(random.sample(range(len(own)), 2)):
                    text("roster", "cover", *signing, "--archive", self.archive, "--through", own[through])
                    covered = {entry_of(name) for name in own[:through + 1]}
                    doubted = {name for name in doubted if entry_of(name) not in covered}
                    self.assert_doubted(doubted, own, random)
