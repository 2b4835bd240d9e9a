"""Speed changes no verdict: an archive that grows in a seeded order answers alike with a catalogue and with none.

MESHTIME_SEEDS=FIRST:END tries other seeds.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

from case import HERE, MISHAPS, check_bundle, cut_short, rows_of
from mine import BUILD, FolderTest, must, run, text
from segments import Item, drop, items_in, read_rows, spoil, write_rows

SEEDS = range(*map(int, os.environ.get("MESHTIME_SEEDS", "1:3").split(":")))
SECONDS, STEPS = 900, 8
LOSS = "FAULT +(damaged|gap|lost tail|left out)"
MINE = f"""
layout = "drive.csv"
duration_s = {SECONDS}
settle_s = 60
anchor = {{where = "portal", devices = 3}}
load = {{stamps_per_s = 2}}
event = [{{at_s = 200, do = "kill", devices = [1], for_s = 30}},
         {{at_s = 330, do = "kill", devices = [5, 6], for_s = 90}},
         {{at_s = 560, do = "lie", how = "offset", devices = [3], offset_us = 5000, for_s = 30}}]
"""


def clock(seconds: float) -> str:
    return f"2027-01-15T08:{int(seconds) // 60:02}:{int(seconds) % 60:02}Z"


class Rig(FolderTest):
    whole: Path
    maxDiff = 4000

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        (cls.folder / "drive.csv").write_text("tunnel,from,to,length_m\ndrive,portal,,210\n")
        (cls.folder / "mine.toml").write_text(MINE)
        run(BUILD / "bin/meshtime-lab", "sim", cls.folder / "mine.toml", "--keep-disks", "--out", cls.folder / "mine")
        cls.whole = cls.folder / "whole"
        text("collect", cls.whole, cls.folder / "mine/devices", "--roster", cls.folder / "mine/roster")

    def place(self, name: str) -> Path:
        shutil.rmtree(path := self.folder / name, ignore_errors=True)
        return path

    def shelf(self, name: str) -> Path:
        text("segments", "confirm", path := self.place(name))
        return path

    def said(self, *words: object, cache: str | None = "cache") -> tuple[int, str, str]:
        """With no `cache`, it reads the archive whole."""
        settings = ["MESHTIME_LARGE_ARCHIVE=0", f"XDG_CACHE_HOME={self.folder / cache}"] if cache else []
        done = run("env", *settings, BUILD / "bin/meshtime", *words)
        return done.returncode, done.stdout, done.stderr

    def ask(self, *words: object, cache: str | None = "cache") -> Any:
        code, said, complaint = self.said(*words, "--json", cache=cache)
        self.assertLess(code, 2, complaint)
        return json.loads(said)

    def alike(self, *words: object) -> str:
        fast, slow = self.said(*words), self.said(*words, cache=None)
        self.assertLess(slow[0], 2, slow)
        for one, other in zip(fast[::-1], slow[::-1]):
            self.assertEqual(one, other, words)
        return fast[1] + fast[2]

    def add(self, archive: Path, items: list[Item]) -> None:
        source, wanted = Path(shutil.copytree(self.whole, self.place("source"))), set(items)
        drop(source, lambda item: item not in wanted)
        self.assertEqual(self.said("collect", archive, source)[::2], (0, ""))

    def steps(self, random: Random) -> list[list[Item]]:
        """Each log comes at its own pace, and a few of its items far later."""
        items = [each for each in items_in(self.whole) if each.key[:1] != b"T"]
        places = {each: int.from_bytes(each.key[14:19 if each.key[:1] == b"E" else 22], "big") for each in items}
        ends = {each.key[1:14]: places[each] + 1 for each in items if each.key[:1] == b"E"}
        pace = {log: random.uniform(0.8, 1.2) for log in ends}
        steps: list[list[Item]] = [[] for _ in range(STEPS)]
        for each in items:
            share = (places[each] / ends.get(each.key[1:14], 1)) ** pace.get(each.key[1:14], 1)
            late = random.randrange(STEPS) if random.random() < 0.002 or each.key[:1] == b"W" else 0
            steps[min(int(share * STEPS) + late, STEPS - 1)].append(each)
        return steps

    def assert_bundles_agree(self, archive: Path, span: tuple[str, ...], root: str) -> None:
        tables = []
        for cache in ("cache", None):
            made = self.ask("bundle", archive, *span, "--out", bundle := self.place("bundle"), cache=cache)
            if "root" not in made:
                tables.append(str(made))
                continue
            self.assertRegex(check_bundle(bundle)[1] if cache else "VERIFIED", "^VERIFIED")
            self.assertEqual(made["root"] if made["sealed"] else "", root)
            self.assertNotIn("left out", (bundle / "audit.txt").read_text())
            tables.append((bundle / "timeline.csv").read_text() + str(made["missing"]))
        self.assertEqual(*tables)

    @contextlib.contextmanager
    def keeping_catalogues(self) -> Iterator[None]:
        """One that is made again is a new file."""
        with contextlib.ExitStack() as stack:
            files = [stack.enter_context(each.open()) for each in self.folder.glob("cache/meshtime/*")]
            yield
            self.assertEqual([each.name for each in files if os.fstat(each.fileno()).st_nlink == 0], [])

    def sealed_twice(self, name: str) -> tuple[Path, list[str]]:
        archive, steps, roots = self.place(name), self.steps(Random(0)), []
        for half in (steps[:-1], steps[-1:]):
            self.add(archive, sum(half, []))
            roots.append(self.ask("seal", archive)["root"])
        return archive, roots


class Catalogue(Rig):
    def assert_notes_agree(self, archive: Path) -> None:
        self.assertEqual(*((self.ask("reconcile", archive, cache=cache),
                            {file.name: file.read_bytes() for file in archive.glob("notes/*/*.note")})
                           for cache in (None, "cache")))

    def test_every_answer_is_the_same_as_the_archive_grows(self) -> None:
        for seed in SEEDS:
            random, archive, roots = Random(seed), self.place("growing"), list[str]()
            for step, items in enumerate(self.steps(random)):
                with self.subTest(seed=seed, step=step):
                    self.add(archive, items)
                    began = random.uniform(0, (step + 1) / STEPS * (SECONDS - 100))
                    span = ("--from", clock(began), "--to", clock(began + 25))
                    self.alike("audit", archive, "--json")
                    (table := self.folder / "rows.csv").write_text(self.said("timeline", archive, *span)[1])
                    self.alike("timeline", archive, *span)
                    for row in rows_of(table)[:1]:
                        self.alike("verify", row["id"], "--archive", archive)
                        self.alike("trace", row["id"], "--archive", archive)
                    if step == STEPS // 2:
                        self.assert_notes_agree(archive)
                    sealing = random.random() < 0.6
                    roots += [self.ask("seal", archive)["root"]] if sealing else []
                    self.assert_bundles_agree(archive, span, roots[-1] if sealing else "")
            for count, (earlier, later) in enumerate(zip(roots, roots[1:]), 1):
                self.assertIn(f"extends\t{earlier}\t{count}\n", (archive / "seals" / later / "manifest").read_text())
            self.assertEqual(*(self.ask("audit", each)["findings"] for each in (archive, self.whole)))

    def test_a_change_of_keys_changes_the_same_answers_and_keeps_the_catalogue(self) -> None:
        archive, authority = self.sealed_twice("rekeyed")[0], self.place("authority")
        shutil.copytree(self.folder / "mine", authority, ignore=shutil.ignore_patterns("devices"))
        self.alike("audit", archive)
        with self.keeping_catalogues():
            date = ("--date", "2027-01-16")
            for change in (("revoke", 2, *date), ("cover", 2, "--archive", archive, "--all"), ("revoke", 4, *date)):
                text("roster", *change, "--mine", authority)
                self.alike("audit", archive, "--roster", authority / "roster")
                self.alike("timeline", archive, "--from", clock(540), "--to", clock(600), "--roster",
                           authority / "roster")

    def test_a_long_account_is_kept_once_and_shown_in_part(self) -> None:
        def is_kept(item: Item) -> bool:
            """Every third entry is lost, with its receipts."""
            return item.key[:1] != b"E" or item.key[13] > 0 or int.from_bytes(item.key[14:19], "big") % 3 > 0

        archive, steps, pages = self.place("long"), self.steps(Random(0)), []
        for part in (steps[:-1], steps[-1:]):
            self.add(archive, [*filter(is_kept, itertools.chain(*part))])
            seal = archive / "seals" / self.ask("seal", archive)["root"]
            pages.append({key for key in read_rows(seal / "items.db") if key[:1] == b"F"})
        self.assertTrue(pages[0] and not pages[0] & pages[1])
        self.assertRegex((seal / "account").read_text(), r"(?m)^page\t\d+\t0\t")
        self.assertEqual(self.ask("seal", archive, cache=None)["root"], seal.name)
        self.assert_bundles_agree(archive, ("--from", clock(100), "--to", clock(120)), seal.name)
        for items in archive.glob("seals/*/items.db"):
            write_rows(items, {key: value for key, value in read_rows(items).items() if key not in pages[0]})
        self.assertIn("its list of items is damaged", self.alike("audit", archive))

    def test_a_seal_keeps_only_what_is_new_and_needs_the_one_that_it_extends(self) -> None:
        archive, roots = self.sealed_twice("sealed")
        first, second = ((archive / "seals" / each / "items.db").stat().st_size for each in roots)
        self.assertLess(second, first / 3)
        self.assertEqual(self.ask("seal", archive, cache=None)["root"], roots[1])
        text("collect", copy := self.place("copy"), archive)
        self.assertNotRegex(self.alike("audit", copy, "--root", roots[1]), LOSS)
        shutil.rmtree(archive / "seals" / roots[0])
        self.assertIn("a seal that it extends is gone", self.alike("audit", archive))
        self.assertNotIn("extends", Path(self.ask("seal", archive)["manifest"]).read_text())


class Upkeep(Rig):
    def test_later_damage_reaches_what_was_judged_before(self) -> None:
        archive = Path(shutil.copytree(self.whole, self.place("damaged")))
        self.assertNotRegex(self.alike("audit", archive), LOSS)
        spoil(archive, 2)
        self.assertIn("FAULT   damaged", self.alike("audit", archive))
        self.assertIn("lost tail", self.alike("timeline", archive, "--from", clock(100), "--to", clock(110)))
        spoil(archive, 4)
        self.assertIn("lost tail: 4-", self.alike("audit", archive))
        next(archive.glob("segments/*.db")).unlink()
        self.assertIn("lost tail: 5-", self.alike("audit", archive))
        self.ask("collect", archive, self.whole)
        self.assertNotRegex(self.alike("audit", archive), LOSS)

    def test_no_damage_to_the_catalogue_or_a_list_changes_an_answer(self) -> None:
        archive, _ = self.sealed_twice("indexed")
        question = ("timeline", archive, "--from", clock(0), "--to", clock(SECONDS))
        right, random = self.said(*question, cache=None), Random(1)
        for _ in range(8):
            self.assertEqual(self.said(*question, cache="own"), right)
            [catalogue] = self.folder.glob("own/meshtime/*.catalogue")
            with catalogue.open("r+b") as file:
                file.seek(random.randrange(catalogue.stat().st_size - 8))
                file.write(random.randbytes(8))
            if (said := self.said(*question, cache="own")) != right:
                self.assertRegex(said[2], "catalogue .* was damaged")
                self.assertEqual(said[1], "")
        shutil.copy(*sorted(archive.glob("segments/*.list"), reverse=True))
        self.assertEqual(self.said(*question, cache="own"), right)
        self.assertIn("is damaged or false", self.alike("audit", archive))
        self.ask("segments", "mend", archive)
        self.assertNotIn("is damaged or false", self.alike("audit", archive))

    def test_rot_that_leaves_no_mark_is_found_in_turn_and_nothing_unread_is_called_sound(self) -> None:
        archive, _ = self.sealed_twice("rotting")
        must("cc", "-shared", "-fPIC", HERE / "bad_sector.c", "-o", preload := self.folder / "bad.so")

        def with_rot(file: Path, *words: object) -> str:
            done = run("env", "MESHTIME_LARGE_ARCHIVE=0", f"XDG_CACHE_HOME={self.folder}/cache",
                       f"BAD_INODE={file.stat().st_ino}", f"BAD_OFFSET={file.stat().st_size // 8192 * 4096}",
                       f"LD_PRELOAD={preload}", BUILD / "bin/meshtime", *words)
            return done.stdout + done.stderr

        self.assertEqual(self.ask("audit", archive)["unread_bytes"], 0)
        part = self.ask("audit", archive, "--reread-mb", 0)
        self.assertTrue(part["unread_bytes"] and part["unread_since"] and not part["sound"])
        files = [*archive.glob("segments/*.db"), *archive.glob("seals/*/items.db")]
        for file in files:
            self.assertNotRegex(self.alike("audit", archive), LOSS)
            self.assertIn("Not read now", said := with_rot(file, "audit", archive, "--reread-mb", 0))
            self.assertNotRegex(said, LOSS)
            self.assertRegex("".join(with_rot(file, "audit", archive, "--reread-mb", 1) for _ in files), LOSS, file)
        self.assertNotRegex(self.alike("audit", archive), LOSS)
        self.assertIn("has rotted", with_rot(files[0], "timeline", archive))
        self.assertIn("is damaged", with_rot(files[0], "timeline", archive, "--from", clock(0), "--to", clock(1)))

    def test_a_copy_whose_list_of_sources_is_ahead_of_it_does_not_count_them_as_read(self) -> None:
        gateway = Path(shutil.copytree(self.whole, self.place("gateway")))
        (gateway / "sources").write_text("2027-01-15T09:00:00Z\tgateway\t\tdevice 0\t\n")
        (gateway / "reached").write_text(f"0 {2 * 10**18} 0\n")
        self.add(archive := self.place("busy"), self.steps(Random(0))[0])
        copy = Path(shutil.copytree(archive, self.place("copy")))
        self.ask("collect", archive, gateway)
        shutil.copy(archive / "sources", copy)
        for source in (archive, copy):
            self.ask("collect", later := self.place("later"), source)
            self.ask("segments", "mend", source)
            self.assertEqual(["\tlost\t" in (each / "sources").read_text() for each in (later, source)],
                             [source == copy] * 2)

    def test_a_copy_that_was_listed_before_a_collect_finds_every_segment(self) -> None:
        archive, items = self.place("listed"), [*itertools.chain(*self.steps(Random(0)))]
        for part in range(15):
            self.add(archive, items[part::16])
        for file in (listed := [*archive.glob("segments/*.db"), *archive.glob("segments/*.list")]):
            os.utime(file, (0, 0))
        self.add(archive, items[15::16])
        self.assertEqual(len(self.ask("segments", "list", archive)["segments"]), 1)
        self.assertTrue(all(map(Path.exists, listed)))
        run("faketime", "--exclude-monotonic", "-f", "+2h", "env", "NO_FAKE_STAT=1", BUILD / "bin/meshtime", "segments",
            "mend", archive)
        self.assertFalse(any(map(Path.exists, listed)))

    def test_a_catalogue_is_made_in_the_end_though_each_command_is_killed_after_one_commit(self) -> None:
        archive, kills = self.sealed_twice("killed")[0], 0
        settings = ("MESHTIME_LARGE_ARCHIVE=0", f"XDG_CACHE_HOME={self.folder / 'piecemeal'}")
        question = ("timeline", archive, "--from", clock(500), "--to", clock(650))
        # A commit removes its journal, and so does each rolling back. A new catalogue removes two files.
        while cut_short(3 if kills else 4, *question, "--jobs", 1, settings=settings, calls="unlink") < 0:
            self.assertLess(kills := kills + 1, 100)
        self.assertGreater(kills, 10)
        for words in (question, ("audit", archive)):
            self.assertEqual(self.said(*words, cache="piecemeal"), self.said(*words, cache=None))

    def test_an_audit_goes_on_from_a_full_one_that_was_killed(self) -> None:
        right = self.said("audit", self.whole, cache=None)
        settings = ("MESHTIME_LARGE_ARCHIVE=0", f"XDG_CACHE_HOME={self.folder / 'resumed'}")
        for call in range(1, 5):
            self.assertIn(cut_short(call, "audit", self.whole, "--full", settings=settings), (-9, 137))
            self.assertEqual(self.said("audit", self.whole, cache="resumed"), right)


class Retirement(Rig):
    def test_what_is_retired_is_named_for_its_own_time_alone_and_comes_back_whole(self) -> None:
        archive, shelf = self.place("retiring"), self.shelf("shelf")
        steps = self.steps(Random(0))
        self.add(archive, steps[0])
        for later in ("5", "10"):
            self.add(part := self.place("part"), sum(steps[1:] if later == "5" else steps[-1:], []))
            run("faketime", "--exclude-monotonic", "-f", f"+{later}d", BUILD / "bin/meshtime", "collect", archive, part)
        root, before = self.ask("seal", archive)["root"], self.alike("audit", archive)
        early, late = (("timeline", archive, "--from", clock(at), "--to", clock(at + 20)) for at in (30, 800))
        answers = self.alike(*early), self.said(*late)[:2]
        self.assertEqual(self.ask("segments", "retire", archive, shelf, "--keep-days", 0)["segments"], 1)
        for cache in ("cache", "fresh", None):
            self.assertNotRegex(self.said("audit", archive, "--root", root, cache=cache)[1], LOSS)
            self.assertIn("in a retired segment", self.said(*early, cache=cache)[2])
            self.assertIn(f"{root}\n", self.said("bundle", archive, *late[2:], "--out", self.place("bundle"),
                                                 cache=cache)[1], cache)
        for question in (("audit", archive), ("audit", archive, "--root", root), early):
            old, fresh, slow = (self.said(*question, cache=cache) for cache in ("cache", "fresh", None))
            self.assertEqual(fresh, slow)
            # An old catalogue remembers the retired entries' times, so it may date a gap more closely.
            self.assertEqual(*((code, re.sub(r"\([^()]* by the mine's clock\)", "", said + complaint))
                               for code, said, complaint in (old, slow)))
        self.assertEqual(self.said(*early)[0], 1)
        self.assertEqual(self.said(*late)[:2], answers[1])
        self.assertIn("stamps with no time", self.alike(*late, "--json", "--csv", self.folder / "rows.csv"))
        self.ask("bundle", archive, *late[2:], "--out", bundle := self.place("bundle"))
        self.assertEqual(check_bundle(bundle), (0, "VERIFIED"))
        spoilt = Path(shutil.copytree(shelf, self.place("spoilt")))
        os.truncate(file := next(spoilt.glob("*.db")), file.stat().st_size // 2)
        attached, copied = (Path(shutil.copytree(archive, self.place(name))) for name in ("attached", "copied"))
        self.assertIn("only the sound rows", text("segments", "attach", attached, spoilt, code=1))
        shutil.copy(file, copied / "segments")
        text("segments", "mend", copied)
        for saved in (attached, copied):
            self.assertGreater(*(self.ask("audit", each)["entries"] for each in (saved, archive)))
        lost = answers[0].splitlines()[1].split(",")[1]
        self.assertIn("retired", text("export", archive, lost, "--out", self.folder / "record", code=1))
        self.assertIn("retired", text("bundle", archive, *early[2:], "--out", self.place("bundle"), code=1))
        text("segments", "attach", archive, shelf, "--from", clock(800), code=1)
        text("segments", "attach", archive, shelf)
        self.assertEqual((self.alike("audit", archive), self.alike(*early)), (before, answers[0]))

    def test_segments_come_and_go_in_any_order_and_no_catalogue_is_made_again(self) -> None:
        for seed in SEEDS:
            random, archive, shelves = Random(seed), self.place(f"shifting{seed}"), list[Path]()
            first, *later = self.steps(random)
            self.add(archive, first)
            with self.subTest(seed=seed), self.keeping_catalogues():
                for step, items in enumerate(later):
                    if random.random() < 0.4:
                        self.ask("seal", archive, cache=random.choice(("cache", None)))
                    if random.random() < 0.6:
                        shelves.append(self.shelf(f"shelf{step}"))
                        self.ask("segments", "retire", archive, shelves[-1], "--keep-days", 0)
                    self.add(archive, items)
                    if shelves and random.random() < 0.3:
                        text("segments", "attach", archive, shelves.pop(random.randrange(len(shelves))))
                    self.assertNotIn("left out", self.said("audit", archive)[1])
                for shelf in random.sample(shelves, len(shelves)):
                    text("segments", "attach", archive, shelf)
                    self.said("audit", archive)
                self.alike("audit", archive, "--json")
                self.alike("timeline", archive, "--from", clock(0), "--to", clock(SECONDS))
                self.assertEqual(*(self.ask("seal", archive, cache=cache)["root"] for cache in ("cache", None)))

    def test_no_edit_of_what_a_retired_segment_leaves_hides_its_stamps(self) -> None:
        archive = Path(shutil.copytree(self.whole, self.place("edited")))
        self.ask("seal", archive)
        self.ask("segments", "retire", archive, self.shelf("shelf"), "--keep-days", 0)
        [left], question = archive.glob("segments/*.retired"), ("timeline", archive, "--from", clock(450), "--to",
                                                                clock(460))
        self.assertNotRegex(self.said("audit", archive, cache=None)[1], LOSS)
        first_minute = {b"S": bytes([1, 0, 1, 0])}
        write_rows(left, read_rows(left) | first_minute)
        self.assertIn("covers are gone", self.said("audit", archive, cache=None)[1])
        shutil.rmtree(archive / "seals")
        self.assertIn("they are in a retired segment (after", self.alike(*question))
        write_rows(left, first_minute)
        self.assertIn("they are in a retired segment", self.alike(*question))
        left.write_text("0 1 0\n")
        self.assertIn("they are in a retired segment", self.alike(*question))

    def test_what_is_retired_is_not_collected_again_and_is_no_new_event_if_it_is(self) -> None:
        archive, shelf = self.place("again"), self.shelf("shelf")
        self.ask("collect", archive, self.whole)
        events = text("events", archive)
        self.ask("segments", "retire", archive, shelf, "--keep-days", 0)
        self.assertEqual(self.ask("collect", archive, self.whole)["new_records"], 0)
        self.assertGreater(self.ask("collect", archive, self.folder / "mine/devices")["new_records"], 1000)
        self.ask("segments", "attach", archive, shelf)
        self.assertEqual(text("events", archive), events)

    def test_no_kill_or_full_disk_in_retiring_or_attaching_hides_anything(self) -> None:
        archive, shelf = Path(shutil.copytree(self.whole, self.place("moving"))), self.shelf("moved")
        question = ("timeline", archive, "--from", clock(100), "--to", clock(110))
        whole = self.said(*question)
        for how, calls in MISHAPS:
            for move in (("retire", archive, shelf, "--keep-days", 0), ("attach", archive, shelf)):
                for call in itertools.count(1):
                    failed = cut_short(call ** 3 if "write" in calls else call, "segments", *move, how=how, calls=calls)
                    said = self.said(*question)
                    self.assertTrue(said == whole or "in a retired segment" in said[2], (how, move, call, said))
                    if not failed or not any(archive.glob("segments/*.retired")) and move[0] == "attach":
                        break
                    self.assertLess(call, 50, (how, move, failed))
                self.assertEqual((call > 1 or "write" in calls, said == whole), (True, move[0] == "attach"))
        self.assertEqual(*(self.ask("audit", each)["findings"] for each in (archive, self.whole)))
        self.assertEqual({file.suffix or file.name for file in shelf.iterdir()}, {".db", ".identity"})
