"""Keys are stolen and retired in a mine of real daemons. Covers decide what stands, and no clock does."""

import json
import shutil
import subprocess
from datetime import datetime, timedelta, timezone
from pathlib import Path

from case import check_bundle, place_key, rows_of
from feeds import Bridge
from mine import BUILD, SOURCE, FolderTest, HostMine, ask, run, status, text, until
from segments import drop

STOLEN = 5
ALIVE = [f"--alive=post-{each}" for each in range(STOLEN)]
HONEST, FORGED = ("shift", "gas", "shot"), ("all-clear", "afresh")


def second_verdicts(path: Path, roster: Path) -> dict[str, bool]:
    done = subprocess.run(["/usr/bin/python3", "-B", "-m", "verifier", path, "--roster", roster], cwd=SOURCE,
                          capture_output=True, check=False)
    verdicts = {said["label"]: said["verified"] for said in map(json.loads, done.stdout.splitlines())}
    assert done.returncode == (not all(verdicts.values())), done
    return verdicts


class WithNoFeed(FolderTest):
    """A device stamps in two starts. A thief goes on in the second and in a third, and neighbours sign for it all."""

    anchors = 0
    mine: HostMine
    archive: Path
    ids: dict[str, str]

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.mine = mine = HostMine(cls.folder / "mine", 6, anchors=cls.anchors)
        cls.addClassCleanup(mine.close)
        for anchor in mine.devices[:cls.anchors]:
            mine.add_config(anchor, cls.enterClassContext(Bridge(anchor, 0)).config)
        cls.ids, device = {}, mine.devices[STOLEN]
        for start in (("shift",), ("gas", "shot", "all-clear"), ("afresh",)):
            mine.settle()
            until(lambda: not cls.anchors or status(device)["true_earliest_ns"], "true time")
            for label in start:
                cls.ids[label] = ask("--device", device, "stamp", __file__, "--label", label,
                                     "--out", cls.folder / label)["id"]
            mine.stop(device)
        for other in mine.devices[:STOLEN]:
            mine.stop(other)
        cls.archive = cls.folder / "archive"
        text("collect", cls.archive, *mine.devices)
        text("reconcile", cls.archive)
        text("seal", cls.archive)

    def setUp(self) -> None:
        self.begin(self._testMethodName)

    def begin(self, name: str) -> None:
        """With an authority and an archive of its own."""
        self.here = self.folder / name
        self.authority = Path(shutil.copytree(self.mine.roster.parent, self.here / "authority"))
        self.copy = Path(shutil.copytree(self.archive, self.here / "archive"))
        self.roster = self.authority / "roster"

    def sign(self, command: str, *words: object, code: int = 0) -> str:
        return text("roster", command, f"post-{STOLEN}", "--mine", self.authority, *words,
                    *ALIVE * (command != "cover"), code=code)

    def assert_stand(self, labels: tuple[str, ...]) -> None:
        """Just those verify: in the archive, exported and in a bundle, by both verifiers. The rest keep their rows."""
        wanted = {label: label in labels for label in self.ids}
        shutil.copy(self.roster, self.copy / "roster")
        shutil.rmtree(bundle := self.here / "bundle", ignore_errors=True)
        text("bundle", self.copy, "--out", bundle)
        self.assertEqual({row["label"]: row["in_doubt"] == "0" for row in rows_of(bundle / "timeline.csv")}, wanted)
        self.assertEqual(check_bundle(bundle)[0], 0, check_bundle(bundle))
        for source in (self.copy, bundle / "excerpt"):
            self.assertEqual(second_verdicts(source, self.roster), wanted)
        for label, stands in wanted.items():
            record, code = self.here / label, int(not stands)
            text("export", self.copy, self.ids[label], "--out", record, code=code)
            for words in (("--roster", self.roster), ("--archive", self.copy), ("--archive", bundle / "excerpt")):
                said = ask("verify", record, *words, code=code)
                self.assertEqual((said["verified"], "revoked" in (said["caution"] or "")), (stands, not stands))
            self.assertEqual(second_verdicts(record, self.roster), {label: stands})

    def test_no_clock_changes_a_verdict(self) -> None:
        for hours, backdated in ((0, False), (-0.1, True), (9000, False)):
            self.begin(f"clock{hours}")
            date = (datetime.now(timezone.utc) + timedelta(hours=hours)).isoformat(timespec="seconds")
            self.sign("revoke", "--archive", self.copy, "--through", self.ids["shot"], "--date", date,
                      *["--effective=2025-06-01"] * backdated)
            self.assert_stand(HONEST)

    def test_a_cover_can_be_extended(self) -> None:
        self.assertIn("roster cover", self.sign("revoke"))
        self.assert_stand(())
        said = self.sign("cover", "--archive", self.copy, "--through", self.folder / "gas")
        self.assertIn(f"In doubt: {self.ids['shot']} to ", said)
        self.assert_stand(HONEST[:2])
        self.sign("cover", "--archive", self.copy, "--all")
        self.assert_stand(HONEST + FORGED)
        self.assertIn("adds nothing", self.sign("cover", "--archive", self.copy, "--all"))

    def test_a_proof_serves_only_its_own_record(self) -> None:
        self.sign("revoke", "--archive", self.copy, "--through", self.ids["shot"])
        text("export", self.copy, self.ids["shot"], "--roster", self.roster, "--out", record := self.here / "record")
        for command in (["verify"], ["explain"], ["compare", str(record)]):
            text(*command, record, "--roster", self.roster)
            text(*command, self.folder / "all-clear", "--roster", self.roster, code=1)
        shutil.copy(self.folder / "all-clear", record)
        self.assertIn("a thief may have made it", text("verify", record, "--roster", self.roster, code=1))
        self.assertEqual(second_verdicts(record, self.roster), {"all-clear": False})

    def test_an_excerpt_of_part_of_a_cover_proves_it(self) -> None:
        self.sign("revoke", "--archive", self.copy, "--through", self.ids["all-clear"])
        text("timeline", self.copy, "--csv", table := self.here / "all.csv")
        end = next(row["time"] for row in rows_of(table) if row["label"] == "gas")
        text("bundle", self.copy, "--roster", self.roster, "--to", f"{end.rstrip('Z')}Z", "--out", self.here / "part")
        rows = {row["label"]: row["in_doubt"] for row in rows_of(self.here / "part/timeline.csv")}
        self.assertEqual((rows["gas"], set(rows.values())), ("0", {"0"}))
        self.assertEqual(check_bundle(self.here / "part")[0], 0)

    def test_a_lost_entry_does_not_take_the_later_ones_with_it(self) -> None:
        self.sign("revoke", "--archive", self.copy, "--through", self.ids["shot"])
        drop(self.copy, lambda item: item.key == place_key(self.ids["gas"]))
        text("verify", self.ids["shot"], "--archive", self.copy, "--roster", self.roster)

    def test_a_planned_end_leaves_the_past_alone(self) -> None:
        self.assertIn("--for-good", self.sign("retire", code=2))
        key = ask("roster", "keygen", "--device", self.here / "new-unit")["key"]
        text("roster", "rotate", f"post-{STOLEN}", key, "--mine", self.authority)
        for whole in (False, True):
            self.sign("retire", *["--for-good"] * whole)
            self.assertIsNone(ask("verify", self.folder / "shot", "--roster", self.roster)["caution"])
        self.assert_stand(HONEST + FORGED)
        self.assertNotIn("caution key", run(BUILD / "bin/meshtime", "audit", self.copy).stdout)
        self.sign("revoke", "--archive", self.copy, "--through", self.ids["shot"])
        self.assert_stand(HONEST)

    def test_nothing_is_signed_on_an_unclear_word(self) -> None:
        absent = self.ids["shot"].rsplit("-", 2)[0] + "-99-0"
        archive = f"--archive={self.copy}"
        for words in ([archive], ["--all"], [archive, "--through", absent], [archive, "--through", "0" + absent[1:]]):
            self.sign("revoke", *words, code=2)
        self.assertIn("is not revoked", self.sign("cover", "--archive", self.copy, "--all", code=2))
        self.assertEqual(self.roster.read_bytes(), self.mine.roster.read_bytes())


class WithFeeds(WithNoFeed):
    anchors = 3
