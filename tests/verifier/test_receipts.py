"""The two verifiers agree on what receipts say of a record, whatever its holders sign."""

import struct
import unittest
from collections import Counter
from hashlib import sha256
from random import Random

from both import SAMPLES, agreed_verdict, samples
from mint import COUNTER, GROUP_INTERVAL, INTERVAL, TRUE_INTERVAL, Draft, Mint, key_of, varint
from verifier import read_roster
from verifier.entry import encode
from verifier.roster import REVOKE, ROTATE, SURVEY
from verifier.wire import Reader

FORGED = SAMPLES / "forged"


def zigzag(value: int) -> bytes:
    return varint(2 * value if value >= 0 else -2 * value - 1)


def receipt(draft: Draft, holder: int, random: Random) -> bytes:
    """Mostly what a sound holder might sign, but now and then a lie, or something of another era or entry."""
    def rarely() -> bool:
        return random.random() < 0.06

    step = draft.stamp[COUNTER] - draft.entry["stamps"][0][COUNTER]
    age = random.choice((-100, 7_000_000, 2**52)) if rarely() else 300_000
    flags, fields, near = 0, b"", 0
    for bit, scale in enumerate((INTERVAL, INTERVAL, GROUP_INTERVAL, TRUE_INTERVAL)):
        if draft.stamp[scale] and not rarely():
            earliest = (draft.stamp[scale][0] - step) // 1000 + (age if bit == 0 and age < 2**52 else 0)
            earliest += random.choice((-1, 1)) * 2**random.randrange(45) if rarely() else random.randrange(-50, 5)
            fields += zigzag(earliest - near) + varint(random.randrange(100, 400))
            flags, near = flags | 1 << bit, earliest
    gain, era = random.randrange(-3, 4), b"\1" if rarely() else b""
    flags |= 16 | 32 * bool(gain) | 64 * bool(era)
    digest = sha256(b"\0" + encode(draft.entry) + b"other" * rarely()).digest()
    body = (struct.pack(">BIQB", 2, *draft.issuer, 0) + varint(draft.entry["seq"] + rarely()) + digest + bytes([flags])
            + varint(holder) + era + fields + zigzag(age) + zigzag(gain) * bool(gain))
    return body + key_of(holder, rarely()).sign(b"meshtime receipt" + body).signature


def survey(mint: Mint, devices: list[int]) -> None:
    """They stand in a single file."""
    for at, device in enumerate(devices):
        first, *rest = sorted({*devices[max(at - 1, 0):at + 2]} - {device})
        links = zigzag(first - device) + b"".join(varint(each - first - 1) for each in rest)
        mint.update(SURVEY, varint(device) + b"\0" + varint(len(links)) + links)


class Receipts(unittest.TestCase):
    def test_they_agree_on_any_receipts(self) -> None:
        outcomes: Counter[str] = Counter()
        for kind, (record, roster) in samples().items():
            mint = Mint(roster).update(REVOKE, struct.pack(">I", 158))
            mint.update(ROTATE, struct.pack(">I", 159) + bytes(key_of(159, 1).verify_key), 2**62)
            issuer = Draft(record, read_roster(mint.file)).issuer.device
            survey(mint, [issuer, *(each for each in range(153, 160) if each != issuer)])
            draft = Draft(record, read_roster(mint.file))
            mint.update(ROTATE, struct.pack(">I", 154) + bytes(key_of(154, 1).verify_key))
            mint.update(REVOKE, struct.pack(">II", 155, 156))
            for seed in range(25):
                random = Random(f"{kind} {seed}")
                signed = [receipt(draft, holder, random) for holder in random.choices(range(152, 160), k=4)]
                file = b"meshtime receipts\n\4" + b"".join(varint(len(each)) + each for each in signed)
                with self.subTest(kind, seed=seed):
                    verdict = agreed_verdict(draft.signed(), mint.file, file)
                    outcomes["refused" if "error" in verdict else "in doubt" if verdict["in_doubt"]
                             else "caution" if verdict["caution"]
                             else "unconfirmed" if verdict["issuers_word"] else "vouched for"] += 1
        self.assertEqual(len(outcomes), 5)
        self.assertGreater(min(outcomes.values()), 3, outcomes)

    def test_a_holder_has_no_say_on_a_record_from_after_its_revocation(self) -> None:
        record, roster = samples()["v2/anchored"]
        revoked = Mint(roster).update(REVOKE, struct.pack(">I", 150), 2**62).file
        for named, holders in ((Mint(roster).file, [150]), (revoked, [])):
            draft = Draft(record, read_roster(named))
            signed = receipt(draft, 150, Random(0))
            file = b"meshtime receipts\n\1" + varint(len(signed)) + signed
            self.assertEqual(agreed_verdict(draft.signed(), revoked, file)["neighbours"]["holders"], holders)

    def test_they_agree_on_chained_receipts_and_on_any_damage_to_one(self) -> None:
        largest = max(SAMPLES.glob("v3/*.receipts"), key=lambda path: path.stat().st_size)
        record, roster = samples()["v3/" + largest.name.split(".")[0]]
        reader = Reader(largest.read_bytes().removeprefix(b"meshtime receipts\n"))
        chained = max((reader.take(reader.v()) for _ in range(reader.v())), key=len)
        self.assertGreater(len(chained), 190, "it has later testimonies")
        for place in (None, *range(0, len(chained), 3)):
            signed = bytes(byte ^ (at == place) for at, byte in enumerate(chained))
            verdict = agreed_verdict(record, roster, b"meshtime receipts\n\1" + varint(len(signed)) + signed)
            self.assertEqual(bool(verdict.get("neighbours", {}).get("holders")), place is None, place)

    def test_receipts_of_version_1_date_a_record_but_do_not_vouch_for_it(self) -> None:
        verdict = agreed_verdict(*samples()["stored"], (SAMPLES / "stored.record.receipts").read_bytes())
        self.assertGreaterEqual(len(verdict["neighbours"]["holders"]), 2)
        self.assertLess(int(verdict["neighbours"]["most_backdated_ns"]), 10**9)
        self.assertEqual((verdict["issuers_word"], verdict["caution"]), (True, None))

    def test_records_that_their_issuers_forged(self) -> None:
        for name in ("ten-seconds-early", "year-2020"):
            verdict = agreed_verdict((FORGED / f"{name}.record").read_bytes(), (FORGED / "roster").read_bytes())
            self.assertIn("contradicted by what device 1, device 39, device 105 signed", verdict["error"])
        verdict = agreed_verdict((FORGED / "key-from-july.record").read_bytes(), (FORGED / "roster-july").read_bytes())
        self.assertIn("dated before 2027-07-14", verdict["caution"])
