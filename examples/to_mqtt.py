#!/usr/bin/python3
"""Publishes each reading and alarm of an archive to an MQTT broker.

Messages wait in CURSOR_FILE.outbox until the broker has them, and alarms go first. A crash repeats those that were on
their way, under the same ids. A later verdict on any event goes to mine/doubts/DEVICE, with the event's id.
A backlog is paced, as a broker drops unsaid what its subscribers are too slow for.
"""

import argparse
import json
import math
import os
import queue
import secrets
import socket
import sqlite3
import ssl
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

import meshtime

try:
    from paho.mqtt import client as mqtt  # type: ignore[import]
except ImportError:
    sys.exit("this needs the package python3-paho-mqtt")

KINDS = ("alarms", "doubts", "readings")
MOST_IN_FLIGHT = 100
# Brokers commonly queue 1,000 messages for a subscriber. So many may be sent ahead of the pace, or so many alarms more.
BURST, ALARMS_BURST = 250, 650
CATCH_UP = 25  # Messages a second, beyond the mine's own rate.
VERDICTS_AHEAD = 12  # So many a second pass waiting readings. One revocation can bring a day's stamps into doubt.
SPANS_S = [10 << doublings for doublings in range(17)]  # Up to a week.
REST_S = 2
PATIENCE_S = 15  # For any answer of the broker's.
HANG_UP_EVERY_S = 10
UNHEARD_FOR_S = 600  # So long an alarm is repeated while it has no subscriber.
PUBACK, NO_SUBSCRIBER, FIRST_REFUSAL, TOO_LARGE = 0x40, 0x10, 0x80, 0x95
WRONG_VERSION = "it answers to MQTT 3.1.1, and is asked for MQTT 5 again"


class Message(NamedTuple):
    number: int
    kind: str
    topic: str
    text: str
    due: float  # 0 until it has been put off.
    turn: int


class Tally:
    """Counts events in spans of every length, as an archive may be filled all the time, or once a day."""

    def __init__(self) -> None:
        self.counts: dict[int, dict[int, int]] = {span: {} for span in SPANS_S}
        self.new = Counter[int]()  # By the second.

    def add(self, second: float) -> None:
        self.new[int(second)] += 1
        if len(self.new) > 1000:
            self.sort_new()

    def sort_new(self) -> None:
        for span, counts in self.counts.items():
            for second, count in self.new.items():
                counts[second // span] = counts.get(second // span, 0) + count
                if len(counts) > 1000:
                    del counts[next(iter(counts))]
        self.new.clear()

    def steady_rate(self, second: float) -> float:
        """What three of the last four spans of any one length reached. One burst or lull changes nothing."""
        def rate(span: int) -> float:
            past = sorted(self.counts[span].get(int(second) // span - back, 0) for back in range(1, 5))
            return min(past[1], sum(past) / 4) / span  # Bursts that are further apart than a span can fill three.
        self.sort_new()
        return max(map(rate, SPANS_S))


class Pace:
    """MQTT tells a publisher nothing of a subscriber's queue. Any subscriber must keep up with the mine, though, so
    messages go only a little faster than the mine makes them."""

    def __init__(self, now: float) -> None:
        self.credit, self.credited_at = float(BURST), now
        # An old backlog comes fast and was made slowly, and a past surge was made fast and comes no more.
        self.came, self.made, self.made_at, self.noted_at = Tally(), Tally(), 0.0, now

    def note(self, made_ns: int | None, now: float) -> None:
        self.made_at = self.made_at + now - self.noted_at if made_ns is None else made_ns / 1e9
        self.noted_at = now
        self.came.add(now)
        self.made.add(self.made_at)

    def allowed(self, now: float) -> tuple[int, int]:
        """How many messages may go, and how many of those need not be alarms."""
        rate = 1.25 * min(self.came.steady_rate(now), self.made.steady_rate(self.made_at)) + CATCH_UP
        self.credit, self.credited_at = min(self.credit + rate * (now - self.credited_at), BURST), now
        return max(math.floor(self.credit) + ALARMS_BURST, 0), max(math.floor(self.credit), 0)


class Outbox:
    """What has been read and not yet delivered. The cursor's file stays before all of it, so this may be lost."""

    def __init__(self, cursor_file: Path) -> None:
        self.cursor_file, path = cursor_file, outbox_of(cursor_file)
        self.saved = cursor_file.read_text("utf-8-sig").strip() if cursor_file.exists() else None
        path.touch(0o600)
        self.rows = sqlite3.connect(path)
        self.rows.executescript("""
            PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
            CREATE TABLE IF NOT EXISTS place(read, saved);
            CREATE TABLE IF NOT EXISTS waiting(
                number INTEGER PRIMARY KEY AUTOINCREMENT, kind, topic, text, due, event, after, label, turn);
            CREATE INDEX IF NOT EXISTS by_turn ON waiting(kind, due, turn);
            CREATE INDEX IF NOT EXISTS by_source ON waiting(topic, label, turn) WHERE kind = 'alarms';
            CREATE INDEX IF NOT EXISTS put_off_by_due ON waiting(kind, topic, due) WHERE due > 0;
            CREATE INDEX IF NOT EXISTS put_off_by_turn ON waiting(topic, turn) WHERE due > 0;
            CREATE INDEX IF NOT EXISTS by_event ON waiting(event);
            UPDATE waiting SET due = 0 WHERE due > 0;""")
        self.read: str | None
        self.read, saved = self.rows.execute("SELECT * FROM place").fetchone() or (None, None)
        if self.saved not in (saved, self.delivered_to()):
            self.rows.execute("DELETE FROM waiting")
            self.read = self.saved
        self.passed: str | None = None  # The cursor after stamps that were passed over since `read`.
        self.save_at = self.pass_at = self.verdicts_paid_at = 0.0
        self.rests_until = dict.fromkeys(KINDS, 0.0)
        self.last_retried = dict.fromkeys(KINDS, "")  # A topic.

    def add(self, event: dict[str, Any]) -> bool:
        """False if it is passed over."""
        kind = "doubts" if event["kind"] != "event" else "alarms" if event["urgent"] else "readings"
        if kind == "readings" and event["data"] is None:
            self.passed = event["cursor"]
            return False
        topic = f"mine/{kind}/{event['device']}"  # By number, as a name could hold a topic's wildcards.
        self.rows.execute("""INSERT INTO waiting(kind, topic, text, due, event, after, label, turn)
                             VALUES(?, ?, ?, 0, ?, ?, ?, ?)""", (
            kind, topic, message_of(event), event.get("event", event["id"]), self.passed or self.read, event["label"],
            self.turn_of(topic, event["label"]) if kind == "alarms" else 0))
        self.read, self.passed = event["cursor"], None
        return True

    def turn_of(self, topic: str, label: str) -> int:
        """Devices and their labels take turns, so that a stuck sensor holds up only its own alarms."""
        of_device = "FROM waiting WHERE kind = 'alarms' AND topic = :topic"
        return int(self.rows.execute(f"""
            SELECT coalesce((SELECT max(turn) {of_device} AND label = :label) + 1,
                            (SELECT count(*) FROM (SELECT DISTINCT label {of_device} LIMIT {MOST_IN_FLIGHT})))""",
                                     {"topic": topic, "label": label}).fetchone()[0])

    def some(self, where: str, order: str, most: int, busy: set[int], *values: object) -> list[Message]:
        """No verdict passes an earlier word on its event."""
        return [Message(*row) for row in self.rows.execute(f"""
            SELECT number, kind, topic, text, due, turn FROM waiting AS this {where}
            AND number NOT IN ({','.join(map(str, busy))})
            AND NOT EXISTS (SELECT 1 FROM waiting WHERE event = this.event AND number < this.number)
            ORDER BY {order}, number LIMIT ?""", (*values, most))]

    def retries(self, kind: str, most: int, busy: set[int], now: float) -> list[Message]:
        """They go round the topics, and round each topic's messages, so none that fail can keep another out."""
        def first_after(topic: str) -> list[Message]:
            return self.some("INDEXED BY put_off_by_due WHERE kind = ? AND topic > ? AND due > 0 AND due <= ?",
                             "topic, due", 1, busy | {each.number for each in found}, kind, topic, now)
        found: list[Message] = []
        topic = self.last_retried[kind]
        while len(found) < most and (one := first_after(topic) or first_after("")):
            found += one
            topic = one[0].topic
        return found

    def next(self, busy: set[int], most: int, most_but_alarms: int) -> list[Message]:
        """Alarms get the places first, and then some verdicts."""
        now, found, rounds = time.monotonic(), [], {}
        for kind in KINDS if most_but_alarms else KINDS[:1]:
            found += self.some("WHERE kind = ? AND due = 0", "turn", most, busy, kind)
            if now >= self.rests_until[kind]:
                rounds[kind] = self.retries(kind, most if kind == "alarms" else min(most, most_but_alarms), busy, now)
                found += rounds[kind]
        found.sort(key=lambda each: (KINDS.index(each.kind), each.turn if each.kind == "alarms" else each.number))
        self.verdicts_paid_at = max(self.verdicts_paid_at, now - MOST_IN_FLIGHT / VERDICTS_AHEAD)
        ahead = int((now - self.verdicts_paid_at) * VERDICTS_AHEAD)
        behind = {each.number for each in [each for each in found if each.kind == "doubts"][ahead:]}
        found.sort(key=lambda each: each.number in behind)
        going = [each for place, each in enumerate(found[:most]) if each.kind == "alarms" or place < most_but_alarms]
        self.verdicts_paid_at += min(sum(each.kind == "doubts" for each in going), ahead) / VERDICTS_AHEAD
        chosen = [each for each in going if not each.due]
        for kind, retries in rounds.items():  # A round moves on only by the places that it won.
            for retry in retries[:sum(each.kind == kind and each.due > 0 for each in going)]:
                chosen.append(retry)
                self.last_retried[kind] = retry.topic
        return sorted(chosen)

    def remove(self, message: Message) -> None:
        self.rows.execute("DELETE FROM waiting WHERE number = ?", (message.number,))

    def reopen(self, topic: str) -> None:
        """Each message that gets through lets two more of its topic go, whatever rest other topics cause."""
        self.rows.execute("""UPDATE waiting SET due = 0 WHERE number IN (
            SELECT number FROM waiting WHERE topic = ? AND due > 0 ORDER BY turn, number LIMIT 2)""", (topic,))

    def put_off(self, message: Message, wait_s: float = REST_S) -> None:
        """If a whole topic is refused, only a few of its messages are tried again at a time."""
        if message.due:
            self.rests_until[message.kind] = time.monotonic() + REST_S
        self.rows.execute("UPDATE waiting SET due = ? WHERE number = ?", (time.monotonic() + wait_s, message.number))

    def delivered_to(self) -> str | None:
        oldest = self.rows.execute("SELECT after FROM waiting ORDER BY number LIMIT 1").fetchone()
        cursor: str | None = oldest[0] if oldest else self.read
        return cursor

    def save(self) -> None:
        """The cursor's file waits for the disk, so it gets at most a tenth of the time."""
        if is_passing := bool(self.passed) and time.monotonic() >= self.pass_at:
            self.read, self.passed, self.pass_at = self.passed, None, time.monotonic() + 1
        if is_passing or self.rows.in_transaction:
            self.rows.execute("REPLACE INTO place(rowid, read, saved) VALUES(1, ?, ?)", (self.read, self.saved))
            self.rows.commit()
        if (began := time.monotonic()) >= self.save_at and (cursor := self.delivered_to()) and cursor != self.saved:
            draft = self.cursor_file.with_name(self.cursor_file.name + ".new")
            with draft.open("w") as file:
                file.write(cursor)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(self.cursor_file)
            self.saved = cursor
            self.rows.execute("UPDATE place SET saved = ?", (cursor,))
            self.rows.commit()
            self.save_at = began + 10 * (time.monotonic() - began)


def outbox_of(cursor_file: Path) -> Path:
    return cursor_file.with_name(cursor_file.name + ".outbox")


def read_reasons(link: socket.socket, reasons: dict[int, int]) -> None:
    """Notes each PUBACK's reason code, by its packet identifier, as the socket is read.

    Paho 1 passes on no such code, and all its releases raise at one that MQTT 5 does not list for a PUBACK, as
    Mosquitto's for a long message. So it is given none.
    """
    packet, plain = bytearray(), type(link)

    def recv(self: socket.socket, size: int) -> bytes:
        data = bytearray(plain.recv(self, size))
        for place, byte in enumerate(data):
            packet.append(byte)
            # The type, and then the length of the rest, in bytes of seven bits.
            head = next((at + 1 for at in range(1, min(len(packet), 5)) if packet[at] < 0x80), None)
            if head and packet[0] == PUBACK and len(packet) == head + 3:
                reasons[int.from_bytes(packet[head:-1], "big")], data[place] = byte, 0
            if head and len(packet) - head == sum((each & 0x7F) << 7 * at for at, each in enumerate(packet[1:head])):
                packet.clear()
        return bytes(data)

    link.__class__ = type(plain.__name__, (plain,), {"__slots__": (), "recv": recv})
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


class Suspect(NamedTuple):
    """A broker may refuse a message by hanging up, for its topic or its length. So can a link that fails."""
    length: int  # The topic's shorter messages are not suspected.
    wait_s: float
    until: float


class Broker:
    """It keeps trying, and says when its state changes. It has no thread, so it cannot fail unseen."""

    def __init__(self, options: argparse.Namespace, outbox: Outbox, pace: Pace) -> None:
        self.options, self.outbox, self.pace = options, outbox, pace
        self.password = options.password_file and options.password_file.read_text("utf-8-sig").rstrip("\r\n")
        self.tls = ssl.create_default_context(cafile=options.ca_file) if options.tls else None
        if self.tls and options.cert_file:
            self.tls.load_cert_chain(options.cert_file, options.key_file)
        self.client: mqtt.Client | None = None
        self.connect_at, self.heard_at = 0.0, 0.0
        self.rebuffs = 0  # The tries in a row that went as they would with a broker that has only MQTT 3.1.1.
        self.in_flight: dict[int, Message] = {}
        self.reasons: dict[int, int] = {}
        self.places, self.largest, self.refusal = 0, 0, ""  # From the broker's answer to a connection.
        self.wary_for = 0  # So many messages go alone, to find one that made it hang up.
        self.suspects: dict[str, Suspect] = {}  # By topic.
        self.linked_s, self.ran_at = 0.0, 0.0  # How long it has been connected. Only then can an alarm be repeated.
        self.unheard_since: dict[int, float] = {}  # On that clock, by the alarm's number.
        self.said: dict[str, str] = {}

    def report(self, subject: str, trouble: str, relief: str = "") -> None:
        if trouble != self.said.get(subject, "") and (trouble or relief):
            print(f"{self.options.host}: {trouble or relief}", file=sys.stderr, flush=True)
        self.said[subject] = trouble

    def speaks_5(self) -> bool:
        """Only MQTT 5 says that a message is refused, or has no subscriber. So 3.1.1 gets only every fourth try."""
        return bool(self.options.user or self.options.cert_file) or self.rebuffs % 4 < 3

    def connect(self) -> None:
        # A name of up to 23 letters and digits is one that every broker must take.
        client = mqtt.Client(client_id="meshtime" + secrets.token_hex(6),
                             protocol=mqtt.MQTTv5 if self.speaks_5() else mqtt.MQTTv311)
        client.on_socket_open = lambda _client, _data, link: read_reasons(link, self.reasons)
        client.on_connect = lambda _client, _data, _flags, *answer: self.on_connect(*answer)
        client.on_publish = lambda _client, _data, packet: self.on_answer(packet)
        client.max_inflight_messages_set(0)
        if self.options.user:
            client.username_pw_set(self.options.user, self.password)
        if self.tls:
            client.tls_set_context(self.tls)
        try:
            client.connect(self.options.host, self.options.port or (8883 if self.tls else 1883), PATIENCE_S)
            self.client, self.heard_at = client, time.monotonic()
        except OSError as failure:
            self.report("link", f"it cannot be reached: {failure}")
            self.connect_at, self.rebuffs = time.monotonic() + REST_S, 0

    def on_connect(self, code: Any, limits: object = None) -> None:
        if code != 0:
            self.refusal = f"it refuses: {mqtt.connack_string(code) if isinstance(code, int) else code}"
            return
        if not self.speaks_5() and self.rebuffs < 4:  # It may only have been down until now, behind a proxy.
            self.refusal = WRONG_VERSION
            return
        self.places = min(getattr(limits, "ReceiveMaximum", MOST_IN_FLIGHT), MOST_IN_FLIGHT)
        self.rebuffs = 0 if self.speaks_5() else self.rebuffs
        self.largest = getattr(limits, "MaximumPacketSize", sys.maxsize)
        self.report("link", "" if self.speaks_5() else "connected by MQTT 3.1.1, which hides refusals", "connected")

    def hang_up(self, why: str, is_silent: bool = False) -> None:
        self.report("link", self.refusal or why)
        is_rebuff = not (self.places or is_silent) if self.speaks_5() else self.refusal == WRONG_VERSION
        if is_silent or not self.in_flight:  # Else it may only have refused a message, and is called back as it was.
            self.rebuffs = self.rebuffs + 1 if is_rebuff else 0
        if self.client and (link := self.client.socket()):
            link.close()
        self.blame()
        self.client, self.places, self.refusal = None, 0, ""
        self.in_flight, self.reasons, self.connect_at = {}, {}, time.monotonic() + REST_S / 2

    def is_suspect(self, message: Message) -> bool:
        return message.topic in self.suspects and len(message.text) >= self.suspects[message.topic].length

    def blame(self) -> None:
        """One hang-up delays nothing. After more, the suspects between them get to cause one in HANG_UP_EVERY_S."""
        lost = list(self.in_flight.values())
        if tried := next(filter(self.is_suspect, lost), None):
            self.report(tried.topic, f"it hangs up at messages to {tried.topic}, which it may forbid or find too long")
            known = self.suspects[tried.topic]
            wait_s = min(2 * known.wait_s + REST_S, HANG_UP_EVERY_S * len(self.suspects))
            self.suspects[tried.topic] = Suspect(known.length, wait_s, time.monotonic() + wait_s)
            self.put_off(tried, wait_s + REST_S)  # Another of its topic gets the next try.
        elif len(lost) == 1:
            self.suspects[lost[0].topic] = Suspect(len(lost[0].text), 0, 0)
        else:
            self.wary_for = max(self.wary_for, len(lost))

    def on_answer(self, packet: int) -> None:
        self.heard_at, self.wary_for = time.monotonic(), max(self.wary_for - 1, 0)
        if self.is_suspect(message := self.in_flight.pop(packet)):
            del self.suspects[message.topic]
        self.settle(message, self.reasons.pop(packet, 0))

    def put_off(self, message: Message, wait_s: float = REST_S) -> None:
        self.pace.credit += 1  # It is in no subscriber's queue.
        self.outbox.put_off(message, wait_s)

    def settle(self, message: Message, reason: int) -> None:
        topic = message.topic
        if reason >= FIRST_REFUSAL:
            length = " for their length" if reason == TOO_LARGE else ""
            self.report(topic, f"it refuses messages to {topic}{length}, with MQTT's reason code {reason}")
            return self.put_off(message)
        self.report(topic, "")
        self.report(message.kind, f"nobody subscribes to mine/{message.kind}" if reason == NO_SUBSCRIBER else "")
        if reason == NO_SUBSCRIBER and message.kind == "alarms":
            unheard_s = self.linked_s - self.unheard_since.setdefault(message.number, self.linked_s)
            if unheard_s < UNHEARD_FOR_S:
                return self.put_off(message, min(unheard_s / 4, 20))
            self.report(topic, f"no subscriber came for this alarm, which is given up: {message.text}")
        self.outbox.remove(message)
        self.unheard_since.pop(message.number, None)
        if reason != NO_SUBSCRIBER:
            self.outbox.reopen(topic)

    def send(self, client: mqtt.Client) -> None:
        """Suspects go last, and one at a time."""
        most, most_but_alarms = self.pace.allowed(time.monotonic())
        most = min(most, min(self.places, 1 if self.wary_for else MOST_IN_FLIGHT) - len(self.in_flight))
        busy = {each.number for each in self.in_flight.values()}
        for message in sorted(self.outbox.next(busy, most, most_but_alarms) if most > 0 else [], key=self.is_suspect):
            self.pace.credit -= 1
            if len(message.topic) + len(message.text) + 10 > self.largest:
                self.settle(message, TOO_LARGE)
            elif self.is_suspect(message) and time.monotonic() < self.suspects[message.topic].until:
                self.put_off(message)
            elif self.is_suspect(message) and any(map(self.is_suspect, self.in_flight.values())):
                self.pace.credit += 1
            else:
                self.in_flight[client.publish(message.topic, message.text, qos=1).mid] = message

    def run(self, wait_s: float) -> None:
        if not self.client and time.monotonic() >= self.connect_at:
            self.connect()
        if not self.client:
            return time.sleep(wait_s)
        before, self.ran_at = self.ran_at, time.monotonic()
        if self.places:
            self.linked_s += min(self.ran_at - before, REST_S)  # A pause of the bridge does not count either.
        if self.places and not self.in_flight:
            self.heard_at = time.monotonic()
        try:
            self.send(self.client)
            result = self.client.loop(wait_s)
        except OSError as failure:  # Paho 1 lets those of TLS through.
            return self.hang_up(f"the connection failed: {failure}")
        if result != mqtt.MQTT_ERR_SUCCESS or self.refusal:
            self.hang_up("it hung up" + ("" if self.tls else ". If it does so every time, that port may want TLS"))
        elif time.monotonic() - self.heard_at > PATIENCE_S:
            self.hang_up(f"it has not answered for {PATIENCE_S} s", is_silent=True)


def verdict(event: dict[str, Any]) -> str:
    if event["in_doubt"]:
        return "in_doubt"
    return "caution" if event["caution"] else "sound" if event["judged"] else "unjudged"


def message_of(event: dict[str, Any]) -> str:
    message = {name: event[name] for name in ("kind", "name", "label", "caution", "in_doubt", "judged", "status",
                                              "may_be_retry")}
    message["id"] = event.get("event", event["id"])
    message["verdict"] = verdict(event)
    data = event["data"] or b""
    message["reading"] = data.decode(errors="backslashreplace")
    message["reading_hex"] = None if message["reading"].encode() == data else data.hex()
    for name in ("earliest_ns", "latest_ns"):  # As text, since they pass 2**53.
        message[name] = None if event[name] is None else str(event[name])
    # Only the bounds on true time prove UTC, and only until the list of leap seconds expires.
    edges = [meshtime.format_utc(ns) for ns in (event["true_earliest_ns"], event["true_latest_ns"]) if ns is not None]
    proven = edges and edges[-1].endswith("Z") and not event["in_doubt"]
    message["utc_earliest"], message["utc_latest"] = edges if proven else (None, None)
    if event["may_be_retry"]:  # Its event came no later than that, and perhaps long before.
        message["utc_earliest"] = message["earliest_ns"] = None
    return json.dumps(message)


def read_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive")
    parser.add_argument("cursor_file", type=Path)
    parser.add_argument("host")
    parser.add_argument("port", type=int, nargs="?", help="1883, or 8883 with TLS")
    parser.add_argument("--user")
    parser.add_argument("--password-file", type=Path, help="a file of one line")
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, help="on with a password or any file below")
    parser.add_argument("--ca-file", help="trust these certificates, and not the host's")
    parser.add_argument("--cert-file", help="this client's certificate")
    parser.add_argument("--key-file", help="its key, unless that is in the same file")
    options = parser.parse_args()
    files = {"--ca-file": options.ca_file, "--cert-file": options.cert_file, "--key-file": options.key_file}
    for name, file in files.items():
        if file and not (os.path.isfile(file) and os.access(file, os.R_OK)):
            parser.error(f"{name}: cannot read {file}")
    if options.password_file and not options.user:
        parser.error("--password-file needs --user")
    if options.key_file and not options.cert_file:
        parser.error("--key-file needs --cert-file")
    if options.tls is False and any(files.values()):
        parser.error("a certificate is of no use with --no-tls")
    if options.port is not None and not 0 < options.port < 2**16:
        parser.error("the port must be from 1 to 65535")
    if options.tls is None:
        options.tls = bool(options.password_file or any(files.values()))
    return options


def read_events(archive: str, cursor: str | None, events: "queue.Queue[dict[str, Any] | Exception]") -> None:
    try:
        for event in meshtime.events(archive, cursor, follow=True):
            events.put(event)
        raise meshtime.Error("`meshtime events` has ended")
    except Exception as failure:
        events.put(failure)


def main() -> None:
    options = read_options()
    try:
        outbox, pace = Outbox(options.cursor_file), Pace(time.monotonic())
        broker, events = Broker(options, outbox, pace), queue.Queue[dict[str, Any] | Exception](1000)
        threading.Thread(target=read_events, args=(options.archive, outbox.read, events), daemon=True).start()
        while True:
            for event in (events.get() for _ in range(events.qsize())):
                if isinstance(event, meshtime.BadInput) and "cursor" in str(event):
                    sys.exit(f"{event}. To begin again, delete {options.cursor_file} and its .outbox files")
                if isinstance(event, Exception):
                    raise event
                if outbox.add(event) and event["kind"] == "event":
                    pace.note(event["latest_ns"], time.monotonic())
            broker.run(0.02 if events.empty() else 0)
            outbox.save()
    except sqlite3.Error as failure:
        sys.exit(f"{outbox_of(options.cursor_file)}: {failure}. Unless another bridge has it, it may be deleted")


if __name__ == "__main__":
    try:
        main()
    except UnicodeError:
        sys.exit("the files of the password and the cursor must be UTF-8 text")
    except (OSError, meshtime.Error) as failure:
        sys.exit(str(failure))
