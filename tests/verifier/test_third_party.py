"""Libraries from elsewhere read the records as COSE, and the checkpoints as C2SP notes over RFC 6962 trees."""

import json
import shutil
import sqlite3
import subprocess
import tempfile
import unittest
from base64 import b64encode
from contextlib import closing
from hashlib import sha256
from pathlib import Path
from typing import Any

from both import BIN, SAMPLES, agreed_verdict, samples
from verifier import read_roster, verify
from verifier.record import decode
from verifier.wire import Reader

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
        roster = read_roster((SAMPLES / "roster").read_bytes())
        good = [(record, roster.devices[verify(record, roster).issuer.device].keys[0].public)
                for record in samples().values()]
        self.assertEqual(refusals([{"record": record, "key": key} for record, key in good]), [None] * len(good))
        bad = [{"record": flipped(record, place), "key": key} for record, key in good for place in (20, -100, -1)]
        self.assertEqual([why for why in refusals(bad) if "signature" not in str(why)], [])


class Checkpoints(unittest.TestCase):
    """Device 0 of a small mine keeps its neighbours' checkpoints. Only their disks' formats are relied on."""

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

    def inclusions(self, short_form: bytes) -> list[dict[str, Any]]:
        roster, reader = read_roster((self.mine / "roster").read_bytes()), Reader(short_form)
        _, device, boot, _, size = reader.u(8), reader.u(32), reader.u(64), reader.u(8), reader.v()
        root, signature = reader.take(32), reader.take(64)
        key = roster.devices[device].keys[0].public
        origin = f"meshtime/{roster.authority[:8].hex()}/{device}/{boot:016x}"
        key_id = sha256(origin.encode() + b"\n\x01" + key).digest()[:4]
        note = f"{origin}\n{size}\n{base64(root)}\n\n\N{EM DASH} {origin} {base64(key_id + signature)}\n"
        leaves = [self.payload(f"{device}-{boot:016x}-{seq}-0") for seq in range(size)]
        return [{"key": key, "keyId": key_id, "note": note, "leaf": leaf, "index": index,
                 "path": audit_path(index, leaves)} for index, leaf in enumerate(leaves)]

    def test_every_entry_is_proven_to_be_in_its_checkpoint(self) -> None:
        with closing(sqlite3.connect(self.mine / "devices" / "0" / "store.db")) as disk:
            rows = disk.execute("SELECT value FROM item WHERE key >= x'43' AND key < x'44'").fetchall()
        good = [case for (short_form,) in rows for case in self.inclusions(short_form)]
        self.assertGreater(len(good), 20)
        self.assertEqual(refusals(good), [None] * len(good))
        for why in refusals([{**case, "leaf": flipped(case["leaf"], 5)} for case in good]):
            self.assertIn("root hash does not match", str(why))
        for why in refusals([{**case, "note": case["note"].replace("\n", "\n1", 1)} for case in good]):
            self.assertIn("invalid checkpoint signature", str(why))
