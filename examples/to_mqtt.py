#!/usr/bin/python3
"""Publishes each reading and alarm of an archive to an MQTT broker.

The cursor is saved once the broker has the message. A crash between the two repeats that one, under the same id.
A later verdict on any event goes to mine/doubts/DEVICE, with the event's id.
"""

import argparse
import json
import os
import queue
import sys
import time
from pathlib import Path
from typing import Any

import meshtime

try:
    from paho.mqtt import client as mqtt  # type: ignore[import]
except ImportError:
    sys.exit("this needs the package python3-paho-mqtt")


class Broker(mqtt.Client):  # type: ignore[misc]
    """It keeps trying, and says when its state changes. Nothing is lost meanwhile."""

    def __init__(self, options: argparse.Namespace) -> None:
        # Only MQTT 5 says when a user may not write to a topic. Earlier versions acknowledge, and drop the message.
        super().__init__(protocol=mqtt.MQTTv5 if options.user or options.cert_file else mqtt.MQTTv311)
        self.name, self.trouble, self.last_code = options.host, "", 0
        self.codes: queue.SimpleQueue[int] = queue.SimpleQueue()
        self.on_publish = lambda *_: self.codes.put(self.last_code)
        self.on_connect = lambda _client, _data, _flags, code, *_: self.report(
            "" if code == 0 else mqtt.connack_string(code) if isinstance(code, int) else f"it refuses: {code}")
        self.on_connect_fail = lambda *_: self.report(f"it cannot be reached: {sys.exc_info()[1]}")
        hint = "" if options.tls else ". If it does so every time, that port may want TLS"
        self.on_disconnect = lambda *_: self.report(self.trouble or "it hung up" + hint)
        if options.user:
            password = options.password_file and options.password_file.read_text("utf-8-sig").rstrip("\r\n")
            self.username_pw_set(options.user, password)
        if options.tls:
            self.tls_set(options.ca_file, options.cert_file, options.key_file)
        self.reconnect_delay_set(max_delay=2)
        self.connect_async(options.host, options.port or (8883 if options.tls else 1883))
        self.loop_start()

    def _handle_pubackcomp(self, *words: object) -> object:
        """Paho 1 does not pass on an acknowledgement's reason code."""
        self.last_code = sum(self._in_packet["packet"][2:3])
        return super()._handle_pubackcomp(*words)

    def report(self, trouble: str) -> None:
        if trouble != self.trouble:
            print(f"{self.name}: {trouble or 'connected'}", file=sys.stderr, flush=True)
        self.trouble = trouble

    def deliver(self, topic: str, message: str) -> None:
        self.publish(topic, message, qos=1)
        while (code := self.codes.get()) >= 0x80:
            self.report(f"it refuses messages to {topic}, with MQTT's reason code {code}")
            time.sleep(2)
            self.publish(topic, message, qos=1)
        self.report("")


def save(cursor_file: Path, cursor: str) -> None:
    draft = cursor_file.with_name(cursor_file.name + ".new")
    with draft.open("w") as file:
        file.write(cursor)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(cursor_file)


def verdict(event: dict[str, Any]) -> str:
    if event["in_doubt"]:
        return "in_doubt"
    return "caution" if event["caution"] else "sound" if event["judged"] else "unjudged"


def message_of(event: dict[str, Any]) -> str:
    message = {name: event[name] for name in ("kind", "name", "label", "caution", "in_doubt", "judged", "status")}
    message["id"] = event.get("event", event["id"])
    message["verdict"] = verdict(event)
    message["reading"] = (event["data"] or b"").decode(errors="backslashreplace")
    for name in ("earliest_ns", "latest_ns"):  # As text, since they pass 2**53.
        message[name] = None if event[name] is None else str(event[name])
    # Only the bounds on true time prove UTC, and only until the list of leap seconds expires.
    edges = [meshtime.format_utc(ns) for ns in (event["true_earliest_ns"], event["true_latest_ns"]) if ns is not None]
    proven = edges and edges[-1].endswith("Z") and not event["in_doubt"]
    message["utc_earliest"], message["utc_latest"] = edges if proven else (None, None)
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


def main() -> None:
    options = read_options()
    cursor = options.cursor_file.read_text("utf-8-sig").strip() if options.cursor_file.exists() else None
    broker = Broker(options)
    for event in meshtime.events(options.archive, cursor, follow=True):
        topic = "doubts" if event["kind"] != "event" else "alarms" if event["urgent"] else "readings"
        if topic == "readings" and event["data"] is None:
            continue
        # By number, as a name could hold a topic's wildcards.
        broker.deliver(f"mine/{topic}/{event['device']}", message_of(event))
        save(options.cursor_file, event["cursor"])


if __name__ == "__main__":
    try:
        main()
    except UnicodeError:
        sys.exit("the files of the password and the cursor must be UTF-8 text")
    except (OSError, meshtime.Error) as failure:
        sys.exit(str(failure))
