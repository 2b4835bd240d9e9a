"""An authority that is itself under inquiry revokes devices, and dates that before their stamps."""

import json
import shutil
import subprocess
import time
from pathlib import Path

from case import change_store, check_bundle, rows_of
from feeds import Bridge
from mine import SOURCE, FolderTest, MineTest, ask, status, text, until


def second_verdicts(path: Path, roster: Path) -> list[bool]:
    done = subprocess.run(["/usr/bin/python3", "-B", "-m", "verifier", path, "--roster", roster], cwd=SOURCE,
                          capture_output=True, check=False)
    return [json.loads(line)["verified"] for line in done.stdout.splitlines()]


class Unanchored(MineTest):
    def test_only_receipts_or_a_seal_tell_a_late_record_from_a_thiefs(self) -> None:
        record, mine, roster = self.folder / "shot.record", self.mine.roster.parent, self.mine.roster
        text("--device", self.device, "stamp", self.write("shot"), "--out", record)
        alone = Path(shutil.copy(record, self.folder / "alone.record"))
        self.mine.stop(self.device)
        witnessed, bare, sealed = (self.folder / name for name in ("witnessed", "bare", "sealed"))
        for archive in (witnessed, bare):
            text("collect", archive, self.device)
        change_store(bare / "logs/0/store.db", "DELETE FROM item WHERE hex(key) LIKE ?", "45" + "_" * 36 + "02%")
        text("seal", shutil.copytree(bare, sealed))
        alive = [f"--alive=post-{each}" for each in range(1, len(self.mine.devices))]
        text("roster", "revoke", "post-0", "--effective", "2025-06-01", "--mine", mine, *alive)

        said = ask("verify", record, "--roster", roster)
        self.assertRegex(said["caution"], "could have backdated this.*by the mine's clock.*made after then")
        self.assertEqual((said["in_doubt"], second_verdicts(record, roster)), (False, [True]))
        self.assertIn("a thief may have made it", text("verify", alone, "--roster", roster, code=1))
        self.assertEqual(second_verdicts(alone, roster), [False])
        # The mine's clock may be ahead of UTC, so an archive never drops such a record.
        for archive, in_doubt in ((witnessed, False), (sealed, False), (bare, True)):
            shutil.copy(roster, archive / "roster")
            self.assertEqual(ask("verify", alone, "--archive", archive)["in_doubt"], in_doubt)
            self.assertEqual(second_verdicts(archive, roster), [True])
            text("bundle", archive, "--out", bundle := archive.with_suffix(".bundle"))
            self.assertEqual([row["in_doubt"] for row in rows_of(bundle / "timeline.csv")], [str(int(in_doubt))])
            self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))


class Revocation(FolderTest):
    def setUp(self) -> None:
        self.mine = self.own_mine(5, anchors=3)
        self.device = self.mine.devices[0]
        for anchor in self.mine.devices[:3]:
            self.mine.add_config(anchor, self.enterContext(Bridge(anchor, 0)).config)
        self.mine.settle()
        until(lambda: all(status(each)["true_earliest_ns"] for each in self.mine.devices), "true time")

    def stamp(self, name: str) -> Path:
        text("--device", self.device, "stamp", self.write(name), "--out", self.folder / f"{name}.record")
        return self.folder / f"{name}.record"

    def assert_kept(self, archive: Path, record: Path) -> None:
        said = ask("verify", record, "--archive", archive)
        self.assertRegex(said["caution"], r"revoked from 2025-.*, by an update signed at 20.*stands only on a seal")
        self.assertEqual(ask("audit", archive)["faults"], 0)
        bundle = archive.with_suffix(".bundle")
        text("bundle", archive, "--out", bundle)
        self.assertEqual([(row["id"], row["caution"]) for row in rows_of(bundle / "timeline.csv")],
                         [(said["id"], said["caution"])])
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))
        for path in (archive, bundle / "excerpt"):
            self.assertEqual(second_verdicts(path, self.mine.roster), [True])
        text("export", archive, said["id"], "--out", archive.with_suffix(".record"))

    def test_only_what_nothing_places_before_the_update_is_void(self) -> None:
        mine, collector, roster = self.mine.roster.parent, self.folder / "collector", self.mine.roster
        text("roster", "enrol", ask("roster", "keygen", "--device", collector)["key"], "--role", "collector",
             "--mine", mine)
        for device in self.mine.devices:
            text("roster", "install", roster, "--device", device)
        shot = self.stamp("shot")
        witnessed, bare, sealed, late = (self.folder / name for name in ("witnessed", "bare", "sealed", "late"))
        text("collect", witnessed, *self.mine.devices, "--key", collector, "--roster", roster)
        shutil.copytree(witnessed, bare)
        change_store(bare / "logs/0/store.db", "DELETE FROM item WHERE hex(key) LIKE ?", "45" + "_" * 36 + "02%")
        text("seal", shutil.copytree(bare, sealed))
        unsealed = self.folder / "unsealed"
        text("export", bare, "--devices", "post-0", "--out", unsealed)
        alone = Path(shutil.copy(shot, self.folder / "alone.record"))
        time.sleep(3)  # The mine's clock may be a second or two from this host's.
        text("roster", "revoke", "post-0", "post-1", "post-2", "--effective", "2025-06-01", "--mine", mine,
             "--new-era", "--alive", "post-3")
        update = ask("roster", "show", roster)["history"][-2]
        self.assertGreater(int(update["signed_ns"]), int(update["effective_ns"]) + 10**15)

        text("collect", late, witnessed, "--roster", roster)
        sealed_late = self.folder / "sealed-late"
        text("collect", sealed_late, bare)
        text("seal", sealed_late)
        text("export", sealed_late, "--devices", "post-0", "--out", cut_late := self.folder / "cut-late")
        for archive in (witnessed, bare, sealed, sealed_late):
            shutil.copy(roster, archive / "roster")
        for archive in (witnessed, late, sealed):
            self.assert_kept(archive, alone)
        self.assertIn("a thief may have made it", ask("verify", alone, "--archive", sealed_late)["caution"])
        self.assertTrue(ask("verify", alone, "--archive", sealed_late)["in_doubt"])
        self.assertIn("WITH A CAUTION", text("verify", shot, "--roster", roster))
        self.assertEqual(second_verdicts(shot, roster), [True])

        text("seal", bare)
        time.sleep(3)
        for void in (alone, self.stamp("after")):
            self.assertIn("neither a seal nor its receipts", text("verify", void, "--roster", roster, code=1))
            self.assertEqual(second_verdicts(void, roster), [False])
        # An earlier release's excerpt does not say whether it was sealed, so the dates of its sources decide.
        change_store(old := Path(shutil.copy(unsealed, self.folder / "old")), "DELETE FROM item WHERE key = x'5300'")
        text("verify", alone, "--roster", roster, "--archive", old)
        self.assertEqual(second_verdicts(old, roster), [True])
        for archive in (bare, unsealed, cut_late):
            said = text("verify", alone, "--roster", roster, "--archive", archive, code=1)
            self.assertIn("neither a seal nor its receipts", said)
            self.assertEqual(second_verdicts(archive, roster), [False])
