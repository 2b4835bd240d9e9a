"""A faulty device or gateway, played by the case itself. It has only its own key, and follows docs/formats-*.md."""

import contextlib
import ctypes
import hashlib
import json
import os
import socket
import struct
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import meshtime
from rig import BUILD, Mine, run

CONTROL = os.environ.get("CONTROL") == "1"
RADIO_PORT, CABLE_PORT = 7623, 7624
ALARMS, STAMPS, HEALTH, EXPOSED, BULK = 1, 2, 3, 4, 5
RECORD, UPLINK = 4, 5
SODIUM = ctypes.CDLL("libsodium.so.23")
SODIUM.sodium_init()


def sha(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def varint(number: int) -> bytes:
    out = bytearray()
    while number >= 0x80:
        out.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes(out + bytes([number]))


def zigzag(number: int) -> bytes:
    number = (number + 2**63) % 2**64 - 2**63
    return varint((number << 1 ^ number >> 63) % 2**64)


def sized(data: bytes) -> bytes:
    return varint(len(data)) + data


def devices(numbers) -> bytes:
    return varint(len(numbers)) + b"".join(map(varint, numbers))


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def raw(self, count: int) -> bytes:
        self.at += count
        if self.at > len(self.data):
            raise IndexError
        return self.data[self.at - count:self.at]

    def word(self, count: int) -> int:
        return int.from_bytes(self.raw(count), "big")

    def varint(self) -> int:
        number = shift = 0
        while (byte := self.word(1)) >= 0x80:
            number, shift = number | (byte & 0x7F) << shift, shift + 7
        return number | byte << shift

    def sized(self) -> bytes:
        return self.raw(self.varint())

    def rest(self) -> bytes:
        return self.data[self.at:]


def cbor(value) -> bytes:
    def head(major: int, number: int) -> bytes:
        if number < 24:
            return bytes([major << 5 | number])
        size = next(size for size in (1, 2, 4, 8) if number < 256**size)
        return bytes([major << 5 | 23 + size.bit_length()]) + number.to_bytes(size, "big")

    if value is None or isinstance(value, bool):
        return {None: b"\xf6", False: b"\xf4", True: b"\xf5"}[value]
    if isinstance(value, int):
        return head(0, value) if value >= 0 else head(1, -1 - value)
    if isinstance(value, bytes):
        return head(2, len(value)) + value
    if isinstance(value, str):
        return head(3, len(value.encode())) + value.encode()
    if isinstance(value, dict):
        return head(5, len(value)) + b"".join(cbor(key) + cbor(item) for key, item in value.items())
    return head(4, len(value)) + b"".join(map(cbor, value))


def uncbor(reader: Reader):
    major, number = divmod(reader.word(1), 32)
    if major == 7:
        return {20: False, 21: True, 22: None}[number]
    if number >= 24:
        number = reader.word(1 << number - 24)
    if major in (2, 3):
        return reader.raw(number) if major == 2 else reader.raw(number).decode()
    if major == 4:
        return [uncbor(reader) for _ in range(number)]
    if major == 5:
        return {uncbor(reader): uncbor(reader) for _ in range(number)}
    return uncbor(reader) if major == 6 else number if major == 0 else -1 - number


class Key:
    def __init__(self, folder: Path) -> None:
        self.seed = bytes.fromhex((folder / "key").read_text().split()[1])
        public, secret = ctypes.create_string_buffer(32), ctypes.create_string_buffer(64)
        SODIUM.crypto_sign_seed_keypair(public, secret, self.seed)
        self.public, self._secret, self._shared = public.raw, secret.raw, {}

    def sign(self, message: bytes) -> bytes:
        signature = ctypes.create_string_buffer(64)
        SODIUM.crypto_sign_detached(signature, None, message, ctypes.c_ulonglong(len(message)), self._secret)
        return signature.raw

    def agree(self, theirs: bytes) -> bytes:
        if theirs not in self._shared:
            point, scalar, shared = (ctypes.create_string_buffer(32) for _ in range(3))
            SODIUM.crypto_sign_ed25519_pk_to_curve25519(point, theirs)
            SODIUM.crypto_sign_ed25519_sk_to_curve25519(scalar, self._secret)
            SODIUM.crypto_scalarmult(shared, scalar, point)
            self._shared[theirs] = sha(shared.raw + b"".join(sorted((self.public, theirs))))[:16]
        return self._shared[theirs]

    def mac(self, theirs: bytes, message: bytes) -> bytes:
        return siphash(sha(b"meshtime uplink" + self.agree(theirs))[:16], message)


def siphash(key: bytes, message: bytes) -> bytes:
    tag = ctypes.create_string_buffer(8)
    SODIUM.crypto_shorthash_siphash24(tag, message, ctypes.c_ulonglong(len(message)), key)
    return tag.raw


def public_key(mine: Mine, number: int) -> bytes:
    """As the roster has it."""
    shown = json.loads(run(BUILD / "bin/meshtime", "--json", "roster", "keygen", "--device",
                           mine.devices[number]).stdout)
    return bytes.fromhex(shown["key"])


def log_id(log) -> bytes:
    return struct.pack(">IQB", *log)


def short_log(log) -> bytes:
    return varint(2 * log[0] + log[2]) + struct.pack(">Q", log[1])


def place_key(log, seq: int) -> bytes:
    return b"E" + log_id(log) + struct.pack(">IB", seq // 256, seq % 256)


def timeless_stamp(label: str = "", counter: int = 1, urgent: bool = False) -> list:
    return [sha(label.encode()), counter, [], 0, 1, None, None, False, 0, None, None, 0, label, None, urgent]


@dataclass
class Entry:
    log: list
    terms: list
    seq: int = 0
    prev: bytes = bytes(32)
    notes: list = field(default_factory=list)
    parts: list = field(default_factory=list)
    stamps: list = field(default_factory=list)
    follows: list = field(default_factory=list)
    signature: bytes = bytes(64)

    @staticmethod
    def of(record: bytes) -> "Entry":
        _, _, payload, signature = uncbor(Reader(record))
        fields = uncbor(Reader(payload))
        del fields["v"]
        return Entry(**fields, signature=signature)

    def payload(self) -> bytes:
        return cbor({"v": 3} | {name: getattr(self, name) for name in
                                ("log", "seq", "prev", "notes", "parts", "terms", "stamps", "follows")})

    def hash(self) -> bytes:
        return sha(b"\0" + self.payload())

    def signed(self, key: Key) -> "Entry":
        header = cbor({1: -8, 3: "application/vnd.meshtime.record+cbor", 4: struct.pack(">I", self.log[0])})
        self.signature = key.sign(cbor(["Signature1", header, b"", self.payload()]))
        return self

    def blobs(self) -> list[bytes]:
        terms = self.terms
        return [terms[0] + b"".join(map(varint, terms[1:11])) + terms[11] + bytes([terms[12]]) + varint(terms[13]),
                *self.parts]

    def packed(self) -> bytes:
        out = b"\3" + log_id(self.log) + varint(self.seq) + varint(len(self.parts))
        out += b"".join(sha(blob)[:8] for blob in self.blobs()) + self.prev + self.signature
        out += varint(len(self.follows))
        out += b"".join(struct.pack(">Q", boot) + varint(size) + head for boot, size, head in self.follows)
        out += varint(len(self.notes)) + b"".join(bytes([kind]) + sized(body) for kind, body in self.notes)
        out += varint(len(self.stamps))
        steps = [0] * 8
        for (digest, counter, parts, status, reason, mesh, interval, anchored, group, in_group, true, era, label, data,
             urgent) in self.stamps:
            given = (mesh is not None, interval, in_group, true, anchored, 1, 1, 1, 1, 1, data is not None, urgent)
            out += varint(sum(1 << bit for bit, each in enumerate(given) if each))
            out += (digest if data is None else sized(data)) + varint(4 * reason + status) + struct.pack(">Q", group)
            out += sized(bytes(parts)) + varint(era) + sized(label.encode())
            before = 0
            for slot, value in enumerate([counter, mesh, *(edge for pair in (interval, in_group, true)
                                                           for edge in pair or (None, None))]):
                if value is not None:
                    out += zigzag(value - before - steps[slot])
                    steps[slot], before = value - before, value
        return out

    def rows(self) -> list[tuple[bytes, bytes]]:
        block = b"B" + log_id(self.log) + struct.pack(">I", self.seq // 256)
        return [(place_key(self.log, self.seq) + b"\0", self.packed()),
                *((block + sha(blob)[:8], blob) for blob in self.blobs())]


class Receipt:
    """One with no bounds, which says that its holder had the entry, and perhaps when. `later` makes each one differ."""

    def __init__(self, log, seq: int, entry_hash: bytes, holder: int, key: Key, later: int = 1,
                 age_us: int | None = None) -> None:
        self.log, self.seq, self.hash, self.holder, self.age_us = log, seq, entry_hash, holder, age_us
        self.later = [os.urandom(32) for _ in range(later)]
        self.testimony = b"\3" + log_id(log) + varint(seq) + entry_hash + (
            b"\0" + varint(holder) if age_us is None else b"\x10" + varint(holder) + zigzag(age_us))
        end = bytes(32)
        for digest in (sha(self.testimony), *self.later):
            end = sha(end + digest)
        self.signature = key.sign(b"meshtime receipt\3" + end)

    def row(self) -> tuple[bytes, bytes]:
        value = self.testimony + varint(2 * len(self.later)) + b"".join(self.later) + self.signature
        key = place_key(self.log, self.seq) + b"\2" + struct.pack(">I", self.holder) + self.hash[:4] + sha(value)[:8]
        return key, value


def request(entries: list[Entry], receipts: list[list[Receipt]] | None = None,
            known: set[bytes] | None = None) -> bytes:
    """Entries of one log, each with at most three receipts. Blobs that are `known` from the last entry are left out."""
    receipts, known = receipts or [[] for _ in entries], set() if known is None else known
    body = varint(4 * len(entries))
    for entry, own in zip(entries, receipts):
        body += sized(entry.packed()) + b"".join(sized(b"" if blob in known else blob) for blob in entry.blobs())
        known.clear()
        known.update(entry.blobs())
        body += varint(len(own)) + b"".join(sized(receipt.row()[1]) for receipt in own)
    return varint(1) + short_log(entries[0].log) + body


def inward(gateway: int, body: bytes, behind=(), serial: int = 0) -> bytes:
    return bytes([1 << 2 | HEALTH << 4, serial]) + varint(gateway) + b"\0" + devices(behind) + body


def along(body: bytes, ahead=(), behind=(), serial: int = 0) -> bytes:
    return bytes([HEALTH << 4, serial]) + devices(ahead) + devices(behind) + body


class Radio:
    """Stands at the address of a device that is not started. It sends no beacons."""

    def __init__(self, mine: Mine, number: int, authority: bytes) -> None:
        self.number, self.tag, self.serial, self.sent, self.asked = number, authority[:2], 0, 0, 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((mine.address(number), RADIO_PORT))

    def frame(self, to: int, data: bytes) -> None:
        self.sent += len(data)
        with contextlib.suppress(ConnectionRefusedError):
            self.socket.sendto(data, (Mine.address(to), RADIO_PORT))

    def send(self, to: int, message: bytes, kind: int = RECORD, rank: int = HEALTH, name: int | None = None) -> None:
        assert len(message) <= 16384, len(message)
        self.serial = (self.serial + 1) % 32
        pieces = [message[at:at + 1150] for at in range(0, len(message), 1150)] or [b""]
        for index, piece in enumerate(pieces):
            self.frame(to, bytes([0x08 | rank]) + self.tag + varint(self.number if name is None else name)
                       + varint(to + 1)
                       + bytes([kind << 5 | self.serial]) + varint(32 * index + (1 if index == len(pieces) - 1 else 2))
                       + piece)

    def receive(self, seconds: float, name: int | None = None) -> bytes | None:
        """The next message of records that is addressed to it."""
        name, held, end = self.number if name is None else name, {}, time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            self.socket.settimeout(left)
            try:
                frame = Reader(self.socket.recv(2048))
            except OSError:
                continue
            head = frame.word(1)
            if head & 0xF8 != 0x08 or frame.raw(2) != self.tag:
                continue
            sender, to, (kind, serial), place = frame.varint(), frame.varint(), divmod(frame.word(1),
                                                                                       32), frame.varint()
            if to != name + 1:
                continue
            pieces = held.setdefault((sender, head, serial), [])
            taken = place // 32 == len(pieces) and (place % 2 or len(frame.rest()) > 1)
            if taken:
                pieces.append(frame.rest())
            self.frame(sender, b"\x04" + self.tag + varint(name) + varint(sender) + bytes([(head & 7) << 5 | serial])
                       + varint(2 * len(pieces)))
            if taken and place % 2 and kind == RECORD:
                return b"".join(pieces)
        return None

    def ask(self, to: int, packet: bytes, seconds: float = 20) -> bytes | None:
        """Sends a request, again every 3 s if need be, and gives the body of its answer."""
        self.asked, end = (self.asked + 1) % 256, time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            self.send(to, packet[:1] + bytes([self.asked]) + packet[2:])
            while answer := self.receive(min(left, 3)):
                if answer[1] == self.asked and answer[0] % 4 in (1, 2):
                    return answer[3:] if answer[0] % 4 == 1 else None
        return None


class Cable:
    """A gateway that is not started, on the cable. It stays in touch with the `others`, and answers nothing."""

    def __init__(self, mine: Mine, number: int, others: list[int], archiving: bool = False) -> None:
        self.number, self.key, self.boot = number, Key(mine.devices[number]), os.urandom(8)
        self.began = time.monotonic()
        self.keys = {other: public_key(mine, other) for other in others}
        self.echo = {other: bytes(9) for other in others}
        self.flags, self.edition, self.heard, self.sent, self.on_message = int(archiving), 1, set(), 0, None
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((f"127.0.2.{number + 1}", CABLE_PORT))
        threading.Thread(target=self._listen, daemon=True).start()
        threading.Thread(target=self._greet, daemon=True).start()

    def send(self, to: int, topic: int, body: bytes = b"") -> None:
        message = (b"\6" + varint(self.number) + self.boot + varint(int(time.monotonic() - self.began)) + self.echo[to]
                   + varint(self.flags) + struct.pack(">H", self.edition) + b"\0\0" + bytes([topic]) + body)
        self.sent += len(message) + 8
        with contextlib.suppress(ConnectionRefusedError):
            self.socket.sendto(message + self.key.mac(self.keys[to], message), (f"127.0.2.{to + 1}", CABLE_PORT))

    def in_touch(self) -> bool:
        return self.heard == set(self.keys)

    def _greet(self) -> None:
        while True:
            for other in self.keys:
                self.send(other, 0)
            time.sleep(1)

    def _listen(self) -> None:
        while True:
            with contextlib.suppress(OSError, IndexError):
                message = Reader(self.socket.recv(65536))
                if message.word(1) == 6 and (sender := message.varint()) in self.keys:
                    self.echo[sender] = message.raw(8) + varint(message.varint())
                    if message.raw(8) == self.boot:
                        self.heard.add(sender)
                    _ = message.varint(), message.varint(), message.raw(2), message.varint(), message.varint()
                    if self.on_message:
                        self.on_message(sender, message.word(1), message.rest()[:-8])


def cable_request(asker: int, log, rows=(), first: int = 0, count: int = 0) -> bytes:
    """The body of topic 1: rows to archive, and a span to read again."""
    return (varint(1) + varint(asker) + log_id(log) + os.urandom(8) + b"\0\0" + varint(first) + varint(count)
            + b"".join(sized(key) + sized(value) for key, value in rows))


def alarm(mine: Mine, number: int, label: str) -> meshtime.Stamp:
    stamp = mine.client(number).stamp(meshtime.Event.of(label.encode(), label=label, carry=True, urgent=True))
    assert stamp.urgent
    return stamp


def command(*words: object, timeout_s: float = 240) -> "subprocess.CompletedProcess[str]":
    return run(BUILD / "bin/meshtime", *words, timeout_s=timeout_s)


def view(mine: Mine, gateway: int) -> dict:
    return json.loads(command("--json", "--device", mine.devices[gateway], "mine").stdout)


def shown_alarms(mine: Mine, gateway: int) -> list[str]:
    return [each["label"] for each in view(mine, gateway)["alarms"]]


def megabytes(pid: int, name: str = "VmRSS") -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name)) // 1024


def mirror(mine: Mine, *more: object) -> "subprocess.CompletedProcess[str]":
    return command("mirror", mine.folder / "all", "--key", mine.collector / "key", "--gateway", "127.0.2.1", *more)


def streamed(archive: Path) -> list[str]:
    return [json.loads(line).get("label") for line in command("events", archive).stdout.splitlines()]


def delivery_s(mine: Mine, number: int, label: str, limit: float) -> float | None:
    """Raises an alarm, and gives the seconds until a gateway had it."""
    began, stamp = time.monotonic(), alarm(mine, number, label)
    return time.monotonic() - began if mine.client(number).wait_delivered(stamp.id, timeout_s=limit) else None
