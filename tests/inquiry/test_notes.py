"""Anybody can sign a note, and no root covers one. So a note counts only as far as the archive bears it out."""

import hashlib
import shutil
from pathlib import Path

from case import HERE, Case, change_store, check_bundle, checksum, rows_of
from mine import BUILD, run, text
from segments import drop


def add_note(excerpt: Path, device: int, note: bytes) -> None:
    key = b"N" + device.to_bytes(4, "big") + hashlib.sha256(note).digest()
    change_store(excerpt, "INSERT OR REPLACE INTO item VALUES(?, ?, ?)", key, note, checksum(key, note))


class Notes(Case):
    def test_a_landmark_that_is_not_under_the_root_moves_no_stamp_unremarked(self) -> None:
        later, archive, bundle = self.copy(self.archive, "later"), self.copy(self.archive), self.place("bundle")
        text("reconcile", later)
        drop(archive, lambda item: item.key[0] in b"CET" and item.key[13] == 1)
        text("bundle", archive, "--out", bundle)

        for note in later.glob("notes/*/*.note"):
            add_note(bundle / "excerpt", int(note.parent.name), note.read_bytes())
        narrowed = [row["caution"] for row in self.timeline(bundle / "excerpt") if row["reconciled"] == "1"]
        self.assertRegex("".join(narrowed), "landmark that may have been made after the root")
        self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: .*landmark that is not under the root")

        shutil.copytree(later / "notes", archive / "notes", dirs_exist_ok=True)
        self.assertLess(sum(row["reconciled"] == "1" for row in self.timeline(archive, code=1)), len(narrowed))
        self.assertIn("landmark is not in the archive", text("audit", archive, code=1))

    def test_a_note_lapses_when_a_later_disk_shows_that_the_counter_was_at_fault(self) -> None:
        scenario, mine, archive, bundle = map(self.place, ("toml", "mine", "archive", "bundle"))
        scenario.write_text(f'duration_s = 200\nsettle_s = 190\nlayout = "{HERE / "drive.csv"}"\n'
                            'load = {stamps_per_s = 6, zipf = 0}\n'
                            'event = [{at_s = 65, do = "lie", how = "offset", devices = [10], offset_us = 5000, '
                            'for_s = 30}]')
        run(BUILD / "bin/meshtime-lab", "sim", scenario, "--keep-disks", "--threads", 2, "--out", mine)
        text("collect", archive, mine / "devices", "--roster", mine / "roster")
        [device] = {row["device"] for row in self.timeline(archive) if row["in_doubt"] == "1"}
        text("reconcile", archive)
        right = self.timeline(archive)
        first = self.copy(archive, "first")
        drop(first, lambda item: item.device != int(device))
        text("reconcile", first)
        self.assertIn("1", {row["reconciled"] for row in self.timeline(first)})
        run(BUILD / "bin/meshtime", "bundle", archive, "--out", bundle)

        shutil.copytree(first / f"notes/{device}", archive / f"notes/{device}", dirs_exist_ok=True)
        self.assertEqual(self.timeline(archive), right)
        for note in (first / f"notes/{device}").iterdir():
            add_note(bundle / "excerpt", int(device), note.read_bytes())
        self.assertEqual(self.timeline(bundle / "excerpt"), rows_of(bundle / "timeline.csv"))
        self.assertRegex(check_bundle(bundle)[1], "^NOT VERIFIED: a note on device .* (accused|in doubt)")
