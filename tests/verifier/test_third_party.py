"""Libraries from elsewhere read the records as COSE, and the checkpoints as C2SP notes over RFC 6962 trees."""

import csv
import json
import shutil
import subprocess
import tempfile
import unittest
from base64 import b64encode
from hashlib import sha256
from pathlib import Path
from typing import Any

from both import BIN, agreed_verdict, samples
from verifier import read_roster, verify
from verifier.entry import decode

HERE = Path(__file__).resolve().parent
PACKAGES = BIN.parent / "third-party-readers"


def setUpModule() -> None:
    """Installs exactly what the lock file names, once for each version of it."""
    installed = PACKAGES / "installed"
    if installed.exists() and installed.read_bytes() == (HERE / "package-lock.json").read_bytes():
        return
    PACKAGES.mkdir(exist_ok=True)
    for name in ("package.json", "package-lock.json"):
        shutil.copy(HERE / name, PACKAGES)
    subprocess.check_call(["npm", "ci", "--ignore-scripts", "--omit=optional", "--no-audit", "--no-fund"], cwd=PACKAGES)
    shutil.copy(HERE / "package-lock.json", installed)


def base64(data: bytes) -> str:
    return b64encode(data).decode()


def refusals(cases: list[dict[str, Any]]) -> list[str | None]:
    script = shutil.copy(HERE / "readers.js", PACKAGES)
    return list(json.loads(subprocess.check_output(["node", script], input=json.dumps(cases, default=base64).encode())))


def flipped(data: bytes, place: int) -> bytes:
    damaged = bytearray(data)
    damaged[place] ^= 1
    return bytes(damaged)


def split(leaves: list[bytes]) -> tuple[list[bytes], list[bytes]]:
    half = 1 << (len(leaves) - 1).bit_length() - 1
    return leaves[:half], leaves[half:]


def tree_hash(leaves: list[bytes]) -> bytes:
    if len(leaves) == 1:
        return sha256(b"\0" + leaves[0]).digest()
    return sha256(b"\1" + b"".join(map(tree_hash, split(leaves)))).digest()


def audit_path(index: int, leaves: list[bytes]) -> list[bytes]:
    if len(leaves) == 1:
        return []
    left, right = split(leaves)
    if index < len(left):
        return audit_path(index, left) + [tree_hash(right)]
    return audit_path(index - len(left), right) + [tree_hash(left)]


class Cose(unittest.TestCase):
    def test_samples_are_accepted_until_a_bit_flips(self) -> None:
        kept = [(record, read_roster(roster)) for record, roster in samples().values()]
        good = [(record, roster.devices[verify(record, roster).issuer.device].keys[0].public)
                for record, roster in kept]
        self.assertEqual(refusals([{"record": record, "key": key} for record, key in good]), [None] * len(good))
        bad = [{"record": flipped(record, place), "key": key} for record, key in good for place in (20, -100, -1)]
        self.assertEqual([why for why in refusals(bad) if "signature" not in str(why)], [])


class Checkpoints(unittest.TestCase):
    def setUp(self) -> None:
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.mine = Path(scratch.name)
        subprocess.check_output([BIN / "meshtime-lab", "sim", HERE / "small.toml", "--keep-disks", "--quiet",
                                 "--threads", "1", "--out", self.mine])
        subprocess.check_output([BIN / "meshtime", "collect", self.mine / "archive", self.mine / "devices",
                                 "--roster", self.mine / "roster"])

    def payload(self, name: str) -> bytes:
        subprocess.check_output([BIN / "meshtime", "export", self.mine / "archive", name, "--out", self.mine / name])
        record = (self.mine / name).read_bytes()
        self.assertTrue(agreed_verdict(record, (self.mine / "roster").read_bytes())["verified"])
        return bytes(decode(record[1:])[2])

    def inclusions(self, log: str) -> list[dict[str, Any]]:
        told = subprocess.check_output([BIN / "meshtime", "--json", "export", self.mine / "archive", f"{log}-0-0",
                                        "--checkpoint", "--out", self.mine / "note"])
        note = (self.mine / "note").read_text("utf-8")
        origin, size = note.split("\n")[:2]
        key = read_roster((self.mine / "roster").read_bytes()).devices[int(log.split("-")[0])].keys[0].public
        key_id = sha256(origin.encode() + b"\n\1" + key).digest()[:4]
        self.assertEqual(json.loads(told)["verifier_key"], "+".join([origin, key_id.hex(), base64(b"\1" + key)]))
        leaves = [self.payload(f"{log}-{seq}-0") for seq in range(int(size))]
        return [{"key": key, "keyId": key_id, "note": note, "leaf": leaf, "index": index,
                 "path": audit_path(index, leaves)} for index, leaf in enumerate(leaves)]

    def test_every_entry_is_proven_to_be_in_its_checkpoint(self) -> None:
        with (self.mine / "stamps.csv").open() as table:
            logs = {row["id"].rsplit("-", 2)[0] for row in csv.DictReader(table) if row["id"]}
        good = [case for log in sorted(logs) for case in self.inclusions(log)]
        self.assertGreater(len(good), 20)
        self.assertEqual(refusals(good), [None] * len(good))
        for why in refusals([{**case, "leaf": flipped(case["leaf"], 5)} for case in good]):
            self.assertIn("root hash does not match", str(why))
        for why in refusals([{**case, "note": case["note"].replace("\n", "\n1", 1)} for case in good]):
            self.assertIn("invalid checkpoint signature", str(why))
