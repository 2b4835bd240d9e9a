"""The two verifiers agree on the committed records, and on everything that can be made of them."""

import json
import struct
import subprocess
import sys
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from random import Random

from nacl.signing import SigningKey

from both import BIN, SAMPLES, agreed_verdict, samples
from mint import (ANCHORED, GROUP, GROUP_INTERVAL, INTERVAL, STATUS, TRUE_INTERVAL, Draft, Mint, Resigner, key_of,
                  mutant)
from verifier import Refused, read_roster, verify
from verifier.roster import ENROL, RESEAT, RETIRE, REVOKE, ROTATE

ROSTER = (SAMPLES / "roster").read_bytes()
RECORDS = samples()


def draft_in(mint: Mint, kind: str = "anchored") -> Draft:
    return Draft(RECORDS[kind][0], read_roster(mint.file))


def u32(*numbers: int) -> bytes:
    return struct.pack(f">{len(numbers)}I", *numbers)


class Records(unittest.TestCase):
    def test_both_accept_the_samples(self) -> None:
        self.assertGreaterEqual(len(RECORDS), 9)
        for kind, record in RECORDS.items():
            with self.subTest(kind):
                self.assertTrue(agreed_verdict(*record)["verified"])

    def test_the_second_refuses_what_the_first_is_tested_on(self) -> None:
        for kept in (SAMPLES, SAMPLES / "v2", SAMPLES / "v3"):
            roster = read_roster((kept / "roster").read_bytes())
            with tempfile.TemporaryDirectory() as folder:
                subprocess.check_call([BIN / "forge-records", SAMPLES / "mine.toml", folder, *kept.glob("*.record")])
                forgeries = sorted([*Path(folder).glob("*.record"), *kept.glob("altered/*.record")])
                self.assertGreater(len(forgeries), 300)
                for path in forgeries:
                    with self.subTest(path.name, kept=kept.name), self.assertRaises(Refused):
                        verify(path.read_bytes(), roster)

    def test_both_refuse_a_wrong_answer_under_a_valid_signature(self) -> None:
        for kind, (_, roster) in RECORDS.items():
            mint = Mint(roster)
            draft = draft_in(mint, kind)
            self.assertTrue(agreed_verdict(draft.signed(), mint.file)["verified"])
            true = list(draft.stamp)
            wrong = [(STATUS, (true[STATUS] + 1) % 3), (ANCHORED, not true[ANCHORED]), (GROUP, true[GROUP] ^ 2)]
            wrong += [(field, [true[field][0] + low, true[field][1] + high])
                      for field in (INTERVAL, GROUP_INTERVAL, TRUE_INTERVAL) if true[field]
                      for low, high in ((1, 0), (-1, 0), (0, 1), (0, -1))]
            for field, value in wrong:
                with self.subTest(kind, field=field, value=value):
                    draft.stamp[:] = true[:field] + [value] + true[field + 1:]
                    self.assertFalse(agreed_verdict(draft.signed(), mint.file)["verified"])

    def test_they_agree_on_mutants(self) -> None:
        outcomes: Counter[tuple[bool, bool]] = Counter()
        for kind, record in RECORDS.items():
            for seed in range(50):
                with self.subTest(kind, seed=seed):
                    verdict = agreed_verdict(*mutant(*record, Random(f"{kind} {seed}")))
                    outcomes["/" in kind, verdict["verified"]] += 1
        self.assertEqual(len(outcomes), 4)
        self.assertGreater(min(outcomes.values()), 50)

    def test_they_agree_on_malformed_entries(self) -> None:
        mint = Mint(ROSTER)
        changes = [("v", 2), ("v", 3), ("v", 4), ("v", True),
                   ("seq", 0), ("seq", 2**40 - 2), ("seq", 2**40 - 1), ("prev", b""),
                   ("notes", [[255, bytes(8192)]]), ("notes", [[256, b""]]), ("notes", [[0, bytes(8193)]]),
                   ("notes", [[0, b""]] * 17), ("follows", [[1, 2**40, bytes(32)]]), ("stamps", []),
                   ("follows", [[1, 2**40 - 1, bytes(32)]]),
                   ("follows", [[1, 0, bytes(32)]] * 16), ("follows", [[1, 1, bytes(32)]] * 17), ("extra", 0),
                   ("log", [*draft_in(mint).issuer, 1])]
        for field, value in changes:
            with self.subTest(field, value=str(value)[:40]):
                draft = draft_in(mint)
                draft.entry[field] = value
                agreed_verdict(draft.signed(), mint.file)

    def test_the_command(self) -> None:
        command = [sys.executable, "-B", "-m", "verifier", f"{SAMPLES}/anchored.record", f"--roster={SAMPLES}/roster"]
        self.assertTrue(json.loads(subprocess.check_output(command))["anchored"])
        for more, status in ((f"--event={SAMPLES}/roster", 1), ("--authority=00", 2), (f"{SAMPLES}/absent", 2)):
            self.assertEqual(subprocess.run([*command, more], capture_output=True, check=False).returncode, status)


class Rosters(unittest.TestCase):
    def setUp(self) -> None:
        self.mint = Mint(ROSTER)
        self.early = draft_in(self.mint)
        self.device = self.early.issuer.device
        self.date = self.early.stamp[TRUE_INTERVAL][0]
        self.new_key = key_of(self.device, 1)

    def outcome(self, draft: Draft, key: SigningKey | None = None) -> str:
        verdict = agreed_verdict(draft.signed(key), self.mint.file)
        return ("refused" if "error" in verdict else "in doubt" if verdict["in_doubt"]
                else "caution" if verdict["caution"] else "good")

    def test_rotation(self) -> None:
        self.mint.update(ROTATE, u32(self.device) + bytes(self.new_key.verify_key))
        during = draft_in(self.mint)
        self.mint.update(RETIRE, u32(self.device), self.date + 1)
        outcomes = [self.outcome(draft, key) for draft in (self.early, during, draft_in(self.mint))
                    for key in (None, self.new_key)]
        self.assertEqual(outcomes, ["good", "refused", "good", "good", "refused", "good"])

    def test_a_key_used_after_it_was_retired(self) -> None:
        self.mint.update(ROTATE, u32(self.device) + bytes(self.new_key.verify_key))
        self.mint.update(RETIRE, u32(self.device), self.date - 601 * 10**9)
        self.assertEqual(self.outcome(self.early), "caution")

    def test_revocation(self) -> None:
        for effective in (0, self.date, 2**62):
            self.mint = Mint(ROSTER).update(REVOKE, u32(self.device), effective)
            self.assertEqual([self.outcome(self.early), self.outcome(draft_in(self.mint))], ["in doubt", "refused"])

    def test_evidence_may_use_a_key_from_the_version_that_brought_it(self) -> None:
        count = len(read_roster(ROSTER).devices)
        for device in range(count):
            self.mint.update(ROTATE, u32(device) + bytes(key_of(device, 1).verify_key))
        late = draft_in(self.mint)
        parts = [Resigner(part, late.roster, lambda device: key_of(device, 1)).data for part in late.entry["parts"]]
        late.entry["parts"] = self.early.entry["parts"] = parts
        self.assertEqual([self.outcome(self.early), self.outcome(late)], ["refused", "good"])

    def test_a_roster_older_than_the_record(self) -> None:
        self.assertEqual(self.outcome(draft_in(Mint(ROSTER).update(ENROL, bytes(self.new_key.verify_key) + bytes(32)))),
                         "refused")

    def test_updates_that_break_the_rules(self) -> None:
        voters = read_roster(ROSTER).seatings[0].voters
        devices = read_roster(ROSTER).devices
        others = [device for device in range(100) if device not in voters and devices[device].fixed]
        vehicle = next(number for number, device in enumerate(devices) if not device.fixed)
        cases = [(RESEAT, u32(vehicle, *voters[1:]), "refused"), (6, u32(vehicle, *others[:30]), "refused"),
                 (RESEAT, u32(others[0], *voters[1:]), "good"), (RESEAT, u32(*others[:31]), "refused"),
                 (RESEAT, u32(voters[1], *voters[1:]), "refused"), (RETIRE, u32(0), "refused"),
                 (REVOKE, u32(0, 0), "refused"), (REVOKE, u32(10**6), "refused"), (REVOKE, b"", "refused"),
                 (ROTATE, (u32(0) + bytes(self.new_key.verify_key)) * 2, "refused"), (10, u32(0), "refused"),
                 (6, u32(*others[:31]), "good"), (6, u32(0, 0), "refused"), (7, b"\x02" + u32(0, 1), "good"),
                 (7, b"\x03" + u32(0, 1), "refused"), (8, u32(0) + bytes(60), "good"),
                 (8, u32(10**6) + bytes(60), "refused"), (9, u32(0) + b"\x01", "good"),
                 (9, u32(0) + b"\x02", "refused"),
                 (12, u32(others[1]), "good"), (12, u32(others[1], others[1]), "refused"),
                 (13, b"\1\0\3\1a\0" + b"\1\3\3\2\4\6", "good"), (13, b"\1\1\1\0", "refused"),
                 (13, b"\1\0\2\0\2", "refused"), (14, b"\1\0\2\1\1", "good"), (14, b"\1\0\2\1\0", "refused"),
                 (14, b"\1\0\1\3", "refused"), (15, b"\1\0\x4b" + bytes(10) + b"\1" + bytes(64), "good"),
                 (15, b"\1\0\x4b" + bytes(75), "refused"), (16, b"\1\0\x1f" + b"n" * 31, "good"),
                 (16, b"\1\0\x20" + b"n" * 32, "refused"), (17, b"\1\0\1\x12", "good"),
                 (17, b"\1\0\1\x20", "refused"), (18, b"anything", "good"), (19, u32(*voters), "refused"),
                 (20, b"\0", "refused"), (128, b"\0", "good"),
                 (ENROL, bytes(self.new_key.verify_key) + b"\x20" + bytes(31), "refused")]
        for change, items, outcome in cases:
            with self.subTest(change=change, items=items.hex()):
                self.mint = Mint(ROSTER).update(change, items)
                self.assertEqual(self.outcome(self.early), outcome)

    def test_damage_anywhere_in_the_file(self) -> None:
        whole = self.mint.update(REVOKE, u32(0)).update(REVOKE, u32(1)).file
        self.assertEqual(self.outcome(self.early), "good")
        for place in [*range(0, 130, 5), *range(len(whole) - 320, len(whole), 7)]:
            with self.subTest(place):
                self.mint.file = whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1:]
                self.assertEqual(self.outcome(self.early), "refused")
