"""The inquiry's commands, on the sample records and against real daemons."""

import csv
import json
import stat
from pathlib import Path

from mine import BUILD, SOURCE, FolderTest, MineTest, ask, confirmed, must, run, text, until

SAMPLES = SOURCE / "tests/records"
ROSTER = ("--roster", SAMPLES / "roster")


def timeline(*words: object) -> list[dict[str, str]]:
    """The rows alone. A young mine has no journal yet, and the caution about that goes to standard error."""
    return list(csv.DictReader(must(BUILD / "bin/meshtime", "timeline", *words).splitlines()))


class Offline(FolderTest):
    def test_compare_orders_records_or_says_that_it_cannot(self) -> None:
        batch, holdover, timeless = (SAMPLES / f"{kind}.record" for kind in ("batch", "holdover", "unsynchronized"))
        found = ask("compare", batch, holdover, *ROSTER)
        self.assertEqual(found["order"], "before")
        self.assertTrue(0 < int(found["gap_least_ns"]) <= int(found["gap_most_ns"]))
        self.assertEqual(ask("compare", holdover, batch, *ROSTER)["order"], "after")
        self.assertEqual(ask("compare", batch, batch, *ROSTER)["order"], "cannot tell")
        self.assertIsNone(ask("compare", batch, timeless, *ROSTER)["gap_least_ns"])

    def test_compare_refuses_what_does_not_verify(self) -> None:
        good = SAMPLES / "batch.record"
        bad = self.folder / "bad.record"
        bad.write_bytes(good.read_bytes()[:-1] + bytes([good.read_bytes()[-1] ^ 1]))
        self.assertIn("bad.record does not verify", text("compare", good, bad, *ROSTER, code=1))
        self.assertIn("not a record", text("compare", good, self.write("words"), *ROSTER, code=2))
        self.assertIn("--roster", text("compare", good, good, code=2))

    def test_explain_accounts_for_the_whole_bound(self) -> None:
        for kind, answer in json.loads((SAMPLES / "expected.json").read_text()).items():
            with self.subTest(kind):
                self.assertIn("It assumes", text("explain", SAMPLES / f"{kind}.record", *ROSTER))
                terms = ask("explain", SAMPLES / f"{kind}.record", *ROSTER)["terms"] or {}
                width = int(answer["latest_ns"] or 0) - int(answer["earliest_ns"] or 0)
                self.assertEqual(sum(map(int, terms.values())), (width + 1) // 2)

    def test_a_strangers_folder_is_not_taken_for_an_archive(self) -> None:
        self.assertIn("not an archive", text("audit", SAMPLES, code=2))
        self.assertIn("nor a sound excerpt", text("audit", SAMPLES / "roster", code=2))
        self.assertIn("neither a device's folder", text("collect", self.folder / "new", SAMPLES, *ROSTER, code=2))
        self.assertFalse((self.folder / "new").exists())


class Live(MineTest):
    def enrol_collector(self) -> Path:
        """A collector that the archive's roster has, but that no device has heard of yet."""
        collector = self.folder / "collector"
        key = ask("roster", "keygen", "--device", collector)["key"]
        text("roster", "enrol", "--mine", self.mine.roster.parent, key, "--role", "collector")
        return collector

    def test_from_running_devices_to_a_timeline(self) -> None:
        archive, event, record = self.folder / "archive", self.write("event"), self.folder / "record"
        first = ask("--device", self.device, "stamp", event, "--out", record, "--label", "gas alarm")["id"]
        events = [self.write(f"event{number}") for number in range(300)]
        for each in events:
            last = ask("--device", self.device, "stamp", each, "--out", self.folder / "last")["id"]

        self.assertIn("needs a collector's --key", text("collect", archive, self.device, code=1))
        self.assertIn("not a collector's", text("collect", archive, self.device, "--key", self.device, code=2))
        key = ("--key", self.enrol_collector(), "--roster", self.mine.roster)
        self.assertIn("only a collector", text("collect", archive, self.device, *key, code=1))
        for device in self.mine.devices:
            text("roster", "install", self.mine.roster, "--device", device)

        copies = ask("collect", archive, *self.mine.devices[1:], *key)
        self.assertEqual(copies["new_records"], 301)
        self.assertEqual(ask("collect", archive, self.device, *key)["new_records"], 0)
        self.assertEqual(stat.S_IMODE(archive.stat().st_mode), 0o700)
        text("--device", self.device, "get", first, "--out", self.folder / "kept")

        with self.mine.unable_to_write(self.device):
            self.assertIn("could not erase", text("collect", confirmed(archive), self.device, *key, "--free", code=1))
        free = (BUILD / "bin/meshtime", "collect", confirmed(archive), *self.mine.devices, *key, "--free")
        until(lambda: run(*free).returncode == 0, "the disk to work again")
        until(lambda: self.is_freed(first), "the device to free what is archived")
        text("export", archive, first, "--out", self.folder / "exported")
        self.assertEqual((self.folder / "exported").read_bytes(), record.read_bytes())
        self.assertEqual(ask("audit", archive)["records"], 301)
        self.assertEqual(ask("compare", first, last, "--archive", archive)["order"], "before")
        rows = timeline(archive)
        self.assertEqual([rows[0]["id"], rows[-1]["id"]], [first, last])
        self.assertEqual([(row["id"], row["label"]) for row in timeline(archive, "--label", "gas")],
                         [(first, "gas alarm")])
        self.assertEqual([(each["id"], each["label"]) for each in ask("find", archive, event)["stamps"]],
                         [(first, "gas alarm")])
        self.assertEqual(ask("find", archive, self.write("never stamped"), code=1)["stamps"], [])
        self.assertEqual(ask("audit", archive)["missing_disks"], [])

    def is_freed(self, stamp: str) -> bool:
        return run(BUILD / "bin/meshtime", "--device", self.device, "get", stamp, "--out",
                   self.folder / "freed").returncode == 1
