"""Seeded histories of collecting disks and archives that are damaged, old, empty, restored, copied and merged.

Every issued stamp is in the archive, or in a gap or an open tail that it names. Whole readings make it sound again.
MESHTIME_SEEDS=FIRST:END tries other seeds.
"""

import contextlib
import os
import shutil
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from case import check_bundle, rows_of, stamps_in
from mine import BUILD, FolderTest, run, text
from played import SECOND, said
from segments import items_in_file, refusing, spoil

SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:11").split(":")))
DEVICES, AGES_S = 4, (70, 76, 110)
SPOILT_SEGMENTS = ("cut short", "emptied", "file gone", "list emptied", "bad page", "restored", "list gone too")
SPOILT_FILES = ("none", "none", "sources", "format", "format and lock", "roster")
Places = set[bytes]


def make_a_gateways(archive: Path) -> None:
    """Its list of sources tells nothing of what it holds."""
    line = "2020-01-15T09:00:00Z\tgateway\t\tdevice 0\t"
    (archive / "sources").write_text(line + "\n")
    (archive / "gateway").write_text("0\n")


@dataclass
class Kept:
    """An archive, what it owes, and the sound sources that would make it whole."""

    path: Path
    owed: Places = field(default_factory=set)
    whole: list[Path] = field(default_factory=list)
    backups: list["Kept"] = field(default_factory=list)

    def copy(self, path: Path) -> "Kept":
        return Kept(shutil.copytree(self.path, path), set(self.owed), list(self.whole))


class History:
    def __init__(self, home: Path, disks: list[list[Path]], roster: Path, seed: int) -> None:
        self.home, self.disks, self.roster, self.random = home, disks, roster, Random(seed)
        self.kept = [Kept(home / name) for name in "abc"]
        self.told: list[str] = []
        self.copies = 0
        for each in self.kept:
            self.take_a_disk(each, "sound")
        if seed % 2 == 0:
            make_a_gateways(self.kept[0].path)

    def fresh(self) -> Path:
        self.copies += 1
        return self.home / f"copy{self.copies}"

    def mounted(self) -> Path:
        """Whatever is collected comes to the same path."""
        shutil.rmtree(self.home / "mounted", ignore_errors=True)
        return self.home / "mounted"

    def collect(self, into: Kept, *sources: Path) -> bool:
        """Whether it says that all were read in full. The collector's clock is days out."""
        shift = f"{self.random.randint(-9, 9):+}d"
        return run("env", "ASAN_OPTIONS=verify_asan_link_order=0", "faketime", "--exclude-monotonic", "-f", shift,
                   BUILD / "bin/meshtime", "collect", into.path, *sources, "--roster", self.roster, "--jobs",
                   2).returncode == 0

    def offer(self, into: Kept, source: Path, how: str, held: Places, spared: Places) -> None:
        """`held` is all that the source had, and `spared` what no damage has touched."""
        had = stamps_in(into.path)
        with refusing(into.path) if how == "failing" else contextlib.nullcontext():
            in_full = self.collect(into, source)
        has = stamps_in(into.path)
        assert had | (set() if how == "failing" else spared) <= has, ("something sound was left", self.told)
        assert held <= has if in_full else how not in ("sound", "old"), ("its exit code is wrong", self.told)

    def take_a_disk(self, into: Kept, how: str) -> None:
        disk = self.random.choice(self.random.choice(self.disks))
        self.told.append(f"{into.path.name} takes {disk.relative_to(self.home.parent)}: {how}")
        mounted = shutil.copytree(disk, self.mounted())
        if how == "damaged":
            os.truncate(mounted / "store.db", self.random.randrange(1, (mounted / "store.db").stat().st_size))
        elif how == "bad page":
            self.spoil_page(mounted / "store.db", 1)
        self.offer(into, mounted, how, stamps_in(disk), stamps_in(disk) if how == "sound" else set())
        into.owed |= stamps_in(disk)
        into.whole.append(disk)

    def spoil_page(self, store: Path, first: int) -> None:
        with store.open("r+b") as file:
            file.seek(self.random.randrange(first, store.stat().st_size // 4096) * 4096)
            file.write(self.random.randbytes(4096))

    def spoil(self, copy: Path, original: Kept) -> tuple[str, Places]:
        """Also returns what that may have cost."""
        segment, how = self.random.choice(sorted(copy.glob("segments/*.db"))), self.random.choice(SPOILT_SEGMENTS)
        touched = {item.key for item in items_in_file(segment)}
        if how == "restored":
            shutil.rmtree(segment.parent)
            shutil.copytree(self.random.choice(original.backups or [original]).path / "segments", segment.parent)
            touched = stamps_in(original.path) - stamps_in(copy)
        elif how == "list emptied":
            os.truncate(segment.with_suffix(".list"), 0)
            touched = set()
        elif how == "bad page":
            self.spoil_page(segment, 0)
        elif "gone" in how:
            for ending in (".db", ".list") if "list" in how else (".db",):
                segment.with_suffix(ending).unlink()
        else:
            os.truncate(segment, 0 if how == "emptied" else self.random.randrange(segment.stat().st_size))
        files = self.random.choice(SPOILT_FILES)
        if files == "sources":
            os.truncate(copy / files, self.random.randrange((copy / files).stat().st_size))
        elif files != "none":
            for name in files.split(" and "):
                (copy / name).unlink()
        return f"{how}, {files}", touched

    def take_an_archive(self, into: Kept, how: str) -> None:
        original = self.random.choice([each for each in self.kept if each is not into])
        state = self.random.choice(original.backups) if how == "old" and original.backups else original
        whole, mounted = state.copy(self.fresh()), state.copy(self.mounted())
        held = spared = stamps_in(whole.path)
        if how.startswith("damaged"):
            damage, touched = self.spoil(mounted.path, original)
            how, spared = f"{how} ({damage})", held - touched
            held = spared if "restored" in how or "topped up (list gone" in how else held
        if "topped up" in how and (mounted.path / "format").exists() and how.endswith("none)"):
            into.whole.append(self.random.choice(self.disks[0]))
            self.collect(mounted, into.whole[-1])
        self.told.append(f"{into.path.name} takes {state.path.name}: {how}")
        self.offer(into, mounted.path, how, held, spared)
        into.owed |= whole.owed
        into.whole += [whole.path, *whole.whole]

    def step(self) -> Kept:
        into = self.random.choice(self.kept)
        into.backups.append(into.copy(self.fresh()))
        if self.random.random() < 0.45:
            self.take_a_disk(into, self.random.choices(("sound", "failing", "bad page", "damaged"), (4, 4, 3, 1))[0])
        else:
            self.take_an_archive(into, self.random.choice(
                ("sound", "old", "old", "failing", "damaged", "damaged", "damaged and topped up")))
        return into


class Heads(FolderTest):
    disks: list[list[Path]]

    @classmethod
    def setUpClass(cls) -> None:
        """One mine after a power cut at three ages, and later with disks that replaced those, empty."""
        super().setUpClass()
        (cls.folder / "drive.csv").write_text(f"tunnel,from,to,length_m\ndrive,portal,,{30 * (DEVICES - 1)}\n")
        cls.disks = []
        for seconds in (*AGES_S, 150):
            emptied = '{at_s = 110, do = "kill", for_s = 2, disk = "empty"}, ' * (seconds > AGES_S[-1])
            (cls.folder / "mine.toml").write_text(
                f'layout = "drive.csv"\nduration_s = {seconds + 1}\nsettle_s = 60\n'
                f'load = {{stamps_per_s = 1, zipf = 0}}\n'
                f'event = [{emptied}{{at_s = {seconds}, do = "kill", for_s = 100}}]')
            run(BUILD / "bin/meshtime-lab", "sim", cls.folder / "mine.toml", "--keep-disks", "--threads", 1, "--out",
                cls.folder / f"at{seconds}")
            cls.disks.append(sorted((cls.folder / f"at{seconds}/devices").iterdir()))

    def faults(self, archive: Kept) -> list[str]:
        found = said("audit", archive.path, "--jobs", 2)
        return [f"{each['kind']}: {each['detail']}" for each in found["findings"] if each["fault"]]

    def assert_each_stamp_is_held_or_named(self, archive: Kept, told: list[str]) -> None:
        table = self.folder / "rows.csv"
        missing = said("timeline", archive.path, "--from", "2020-01-01", "--csv", table, "--jobs", 2)["missing"]
        held = {row["id"] for row in rows_of(table)}
        for stamp in rows_of(self.folder / "at150/stamps.csv"):
            if stamp["id"] in held or not (stamp["issued_ns"] and stamp["earliest_ns"]):
                continue
            device, boot, seq, _ = stamp["id"].split("-")
            its = [each for each in missing if each["device"] == int(device)]
            # A start of which nothing is known lies in the tail of an earlier one.
            places = [each for each in its if each["subject"].startswith(f"{device}-{boot}-")]
            its = [each for each in places if each["first"] <= int(seq) <= (
                int(seq) if each["last"] is None else each["last"])] if places else its
            self.assertTrue(any(int(each["after_ns"] or 0) - SECOND <= int(stamp["earliest_ns"])
                                <= int(each["before_ns"] or 2**63) for each in its), (stamp, missing, told))

    def assert_both_verifiers_agree(self, archive: Kept, bundle: Path) -> None:
        sound = said("bundle", archive.path, "--out", bundle, "--jobs", 2)["sound"]
        self.assertRegex(check_bundle(bundle)[1], "^VERIFIED$" if sound else "^VERIFIED, (WITH FAULTS|BUT INCOMPLETE)")

    def check(self, seed: int) -> None:
        history = History(self.folder / str(seed), self.disks, self.folder / f"at{AGES_S[0]}/roster", seed)
        for _ in range(8):
            archive = history.step()
            self.assert_each_stamp_is_held_or_named(archive, history.told)
        self.assertTrue(history.collect(copied := Kept(history.fresh()), archive.path))
        self.assert_each_stamp_is_held_or_named(copied, history.told)
        self.assert_both_verifiers_agree(archive, history.fresh())
        for archive in history.kept:
            for source in history.random.sample(sources := sorted(set(archive.whole)), len(sources)):
                self.assertTrue(history.collect(archive, source), history.told)
            self.assertLessEqual(archive.owed, stamps_in(archive.path))
            # A holder has only some of a log, which leaves gaps.
            history.collect(archive, *self.disks[-2], *self.disks[-1])
            self.assertEqual(self.faults(archive), [], history.told)
        self.assert_both_verifiers_agree(archive, history.fresh())
        shutil.rmtree(history.home)

    def test_every_stamp_is_held_or_named_and_whole_readings_leave_no_fault(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.check(seed)

    def test_a_lost_log_leaves_its_length_and_any_source_fills_the_gap(self) -> None:
        archive, roster = self.folder / "archive", self.folder / f"at{AGES_S[0]}/roster"
        text("collect", archive, *self.disks[0], "--roster", roster)
        text("collect", broken := self.folder / "broken", *self.disks[2], "--roster", roster)
        spoil(broken, 1)
        text("collect", archive, broken, code=1)
        text("collect", archive, *self.disks[1])
        self.assertRegex(text("audit", archive, code=1), "FAULT   lost tail: 1-")
        text("collect", archive, *self.disks[2])
        text("audit", archive)
