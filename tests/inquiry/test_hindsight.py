"""Both sides of a split on one clock: against true time, in both verifiers, and under forged notes."""

import dataclasses
import hashlib
import io
import shutil
import subprocess
from pathlib import Path

from case import change_store, check_bundle, rows_of, write_rows
from mine import BUILD, run, text
from played import ANCHORS, Played, Row, fits_one_clock, said, span
from segments import drop
from test_notes import add_note

SEALED, ACCIDENT = range(24, 30), span(160, 222)
SPLIT = f"""duration_s = 440\noscillator = {{shock_ppm = 5}}\n{ANCHORS}event = [
    {{at_s = 80, do = "anchor_down"}}, {{at_s = 160, do = "shock", ppm = 5}}, {{at_s = 222, do = "shock", ppm = 5}},
    {{at_s = 160.5, do = "kill", most_relied_on = 2}}, {{at_s = 161, do = "cut", where = "drive@705", for_s = 130}},
    {{at_s = 170, do = "lie", how = "offset", devices = [14], offset_us = 20, ramp_ppm = 2, for_s = 100}}]"""
SIGN = ("import sys, nacl.signing; key = nacl.signing.SigningKey(bytes(32)); "
        "body = sys.stdin.buffer.read() + bytes(key.verify_key); "
        "sys.stdout.buffer.write(body + key.sign(body).signature)")


def varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def take_varint(source: io.BytesIO) -> int:
    byte = source.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | take_varint(source) << 7


@dataclasses.dataclass
class Note:
    """As docs/formats-archive.md has it. A knot is a group, a round and the slack from the knot before."""

    device: int
    boot: bytes
    span: list[int]
    watch: list[int]
    knots: list[tuple[bytes, int, int]]
    records: list[bytes]

    @staticmethod
    def read(file: Path) -> "Note":
        source = io.BytesIO(file.read_bytes())
        assert source.read(16) == b"meshtime note 3\n"
        device, boot = take_varint(source), source.read(8)
        first, last, flags = (take_varint(source) for _ in range(3))
        watch = [flags, *(take_varint(source) for _ in range(1 + flags // 2))]
        knots = [(source.read(16), take_varint(source), at and take_varint(source))
                 for at in range(take_varint(source))]
        return Note(device, boot, [first, last], watch, knots,
                    [source.read(take_varint(source)) for _ in range(take_varint(source))])

    def signed(self) -> bytes:
        body = b"".join([b"meshtime note 3\n", varint(self.device), self.boot,
                         *map(varint, [*self.span, *self.watch, len(self.knots)]),
                         *(group + varint(time) + varint(slack) * (at > 0)
                           for at, (group, time, slack) in enumerate(self.knots)),
                         varint(len(self.records)), *(varint(len(each)) + each for each in self.records)])
        return subprocess.check_output(["/usr/bin/python3", "-c", SIGN], input=body)


def half_width(row: Row, scale: str = "") -> float:
    return (int(row[f"{scale}latest_ns"]) - int(row[f"{scale}earliest_ns"])) / 2000


class Hindsight(Played):
    def test_a_split_with_its_datum_lost(self) -> None:
        self.play(SPLIT, devices=30, stamps_per_s=3)
        before = self.timeline(self.archive, *ACCIDENT)[1]
        whole = self.assert_all_is_true()
        rows = self.timeline(self.archive, *ACCIDENT)[1]
        for part in (self.check_widths, self.check_compare):
            with self.subTest(part.__name__):
                part(before, rows)
        with self.subTest("summary"):
            self.check_summary(rows)
        device = next(name for name in rows if self.is_sealed(name)).split("-")[0]
        with self.subTest("an excerpt of one device proves as much as its archive"):
            columns = ("hindsight", "hindsight_earliest_ns", "hindsight_latest_ns")
            for name, row in self.assert_bundles(*ACCIDENT, "--devices", device).items():
                self.assertEqual([row[each] for each in columns], [whole[name][each] for each in columns])
        with self.subTest("forged notes"):
            self.check_forgeries(device, rows)

    def is_sealed(self, stamp: str) -> bool:
        return int(self.stamps[stamp]["device"]) in SEALED

    def check_widths(self, before: dict[str, Row], rows: dict[str, Row]) -> None:
        sound = [name for name in rows if name in self.stamps and self.stamps[name]["device"] != "14"
                 and rows[name]["hindsight"]]
        self.assertGreater(len(sound), 0.9 * len(rows))
        self.assertEqual(len({rows[name]["hindsight"] for name in sound}), 1)
        tight = [half_width(rows[name], "hindsight_") <= 200 for name in sound if not self.is_sealed(name)]
        self.assertGreater(sum(tight), 0.85 * len(tight))
        sealed = list(filter(self.is_sealed, sound))
        self.assertGreater(max(half_width(before[name]) for name in sealed if name in before), 5000)
        self.assertLess(max(half_width(rows[name], "hindsight_") for name in sealed), 2000)
        bounds = [(int(self.stamps[name]["true_ns"]), int(rows[name]["hindsight_earliest_ns"]),
                   int(rows[name]["hindsight_latest_ns"])) for name in sound]
        time, earliest, latest = bounds.pop(min(range(40, 80), key=lambda at: bounds[at][2] - bounds[at][1]))
        self.assertFalse(fits_one_clock([*bounds, (time + 400_000, earliest, latest)]), "the check can fail")

    def check_compare(self, _: dict[str, Row], rows: dict[str, Row]) -> None:
        pair = [[name for name in rows if rows[name]["hindsight"] and self.is_sealed(name) == sealed][-1]
                for sealed in (False, True)]
        found = said("compare", *pair, "--archive", self.archive)
        least, most = int(found["gap_least_ns"]), int(found["gap_most_ns"])
        gap = int(self.stamps[pair[1]]["true_ns"]) - int(self.stamps[pair[0]]["true_ns"])
        self.assertTrue(least <= gap <= most < least + 4_500_000 + abs(gap) / 1000, (gap, found))
        self.assertIn("in hindsight time", text("compare", *pair, "--archive", self.archive))

    def check_summary(self, rows: dict[str, Row]) -> None:
        sides = [each for each in said("timeline", self.archive, *ACCIDENT, "--summary")["sides"] if each["heard"]]
        places = {int(name.split("-")[0]): int(stamp["device"]) for name, stamp in self.stamps.items()}
        self.assertEqual([len(each["devices"]) for each in sides], [22, 6])
        self.assertEqual({places[device] for device in sides[1]["devices"]}, set(SEALED))
        for side in sides:
            its = [row for row in rows.values() if int(row["device"]) in side["devices"]]
            tight = [row for row in its if row["in_doubt"] == "0" and any(
                row[f"{scale}latest_ns"] and half_width(row, scale) <= 200 for scale in ("", "hindsight_"))]
            self.assertEqual([side[each] for each in ("events", "tight", "ordered", "missing_entries")],
                             [len(its), len(tight), sum(row["against_previous"] == "after" for row in its), 0])
        calm = run(BUILD / "bin/meshtime", "timeline", self.archive, *span(100, 120), "--summary").stdout
        self.assertRegex(calm, "Sides *: one")

        torn, lost = shutil.copytree(self.archive, self.home / "torn"), next(filter(self.is_sealed, rows)).split("-")
        drop(torn, lambda item: item.key[:1] == b"E" and item.device == int(lost[0]) and item.key[13] == 0
             and int.from_bytes(item.key[14:19], "big") == int(lost[2]))
        told = run(BUILD / "bin/meshtime", "timeline", torn, *ACCIDENT, "--summary")
        self.assertRegex(told.stdout, r"(?s)Side 1.*Missing *: 0.0% .*Side 2.*Missing *: [1-9][.\d]+% .* \(1\)")
        self.assertEqual(told.returncode, 1)

    def check_forgeries(self, device: str, rows: dict[str, Row]) -> None:
        """Anybody can sign a note. None that is false may give a stamp a narrower time."""
        [file] = self.archive.glob(f"notes/{device}/*-hindsight-*.note")
        note, own = Note.read(file), {name: row for name, row in rows.items() if row["device"] == device}
        other = Note.read(next(each for each in self.archive.glob("notes/*/*-hindsight-*") if each != file))
        chosen, bundle = (*ACCIDENT, "--devices", device), self.home / "forged"
        said("bundle", self.archive, *chosen, "--out", self.home / "true")
        groups = [next(row["group"] for row in reversed(own.values()))]
        self.assertNotIn(bytes.fromhex(groups[0]), [group for group, _, _ in note.knots])
        rounds = range(note.knots[0][1], note.knots[-1][1])
        forgeries = {
            "signature does not hold": file.read_bytes()[:-1] + bytes([file.read_bytes()[-1] ^ 1]),
            "from another device": dataclasses.replace(note, records=other.records).signed(),
            "no landmark at any": dataclasses.replace(note, records=[]).signed(),
            "knots are out of order": dataclasses.replace(note, knots=note.knots[::-1]).signed(),
            "unwatched or accused": dataclasses.replace(note, span=[note.span[0], 2 * 10**13]).signed(),
            # Its own side's clock, on which it is tight.
            "row 1 of timeline.csv": dataclasses.replace(
                note, knots=[(bytes.fromhex(groups[0]), each, 0) for each in rounds]).signed()}
        key = b"N" + int(device).to_bytes(4, "big") + hashlib.sha256(file.read_bytes()).digest()
        for cause, forged in forgeries.items():
            file.write_bytes(forged)
            shutil.copytree(self.home / "true", bundle, dirs_exist_ok=True)
            change_store(bundle / "excerpt", "DELETE FROM item WHERE key = ?", key)
            add_note(bundle / "excerpt", int(device), forged)
            for source in (self.archive, bundle / "excerpt"):
                self.assertEqual({row["hindsight"] for row in self.timeline(source, *chosen)[1].values()}, {""}, cause)
            self.assertRegex(check_bundle(bundle)[1], f"^NOT VERIFIED.*{cause}")
            self.assertEqual(run(BUILD / "bin/meshtime", "audit", bundle).returncode, 1, cause)

        steady = dataclasses.replace(note, watch=[0, 0], knots=[(*each[:2], 0) for each in note.knots])
        file.write_bytes(steady.signed())
        for listed in (self.timeline(self.archive, *chosen)[1], self.assert_bundles(*chosen)):
            self.assertEqual([row["hindsight_latest_ns"] for row in listed.values()],
                             [row["hindsight_latest_ns"] for row in own.values()], "an archive restores its slack")

        table = rows_of(self.home / "true/timeline.csv")
        table[-1]["hindsight_latest_ns"] = str(int(table[-1]["hindsight_latest_ns"]) - 1)
        write_rows(self.home / "true/timeline.csv", table)
        self.assertRegex(check_bundle(self.home / "true")[1], "^NOT VERIFIED.*hindsight_latest_ns")
