"""Publishes each reading of an archive to an MQTT broker. Usage: to_mqtt.py ARCHIVE CURSOR_FILE HOST [PORT]

The cursor is saved once the broker has the message. A crash between the two repeats that one, under the same id.
A later verdict on any event goes to mine/doubts/DEVICE, with the event's id.
"""

import json
import os
import sys
import threading
from pathlib import Path

import meshtime
from paho.mqtt import client as mqtt  # type: ignore[import]

archive, cursor_file, host = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
taken = threading.Semaphore(0)
troubles = [""]


def report(trouble: str) -> None:
    """Says when the broker's state changes. The client keeps trying, and nothing is lost meanwhile."""
    if trouble != troubles[0]:
        print(f"{host}: {trouble or 'connected'}", file=sys.stderr, flush=True)
    troubles[0] = trouble


broker = mqtt.Client()
broker.on_publish = lambda *_: taken.release()
broker.on_connect = lambda _client, _data, _flags, code: report(mqtt.connack_string(code) if code else "")
broker.on_connect_fail = lambda *_: report("it cannot be reached")
broker.reconnect_delay_set(max_delay=2)
broker.connect_async(host, int(sys.argv[4]) if sys.argv[4:] else 1883)
broker.loop_start()


def save(cursor: str) -> None:
    draft = cursor_file.with_name(cursor_file.name + ".new")
    with draft.open("w") as file:
        file.write(cursor)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(cursor_file)


for event in meshtime.events(archive, cursor_file.read_text() if cursor_file.exists() else None, follow=True):
    topic = "doubts" if event["kind"] != "event" else "alarms" if event["urgent"] else "readings"
    if topic == "readings" and event["data"] is None:
        continue
    message = {name: event[name] for name in ("name", "label", "caution", "in_doubt", "judged")}
    message["id"] = event.get("event", event["id"])
    message["reading"] = (event["data"] or b"").decode(errors="backslashreplace")
    for name in ("earliest_ns", "latest_ns"):  # As text, since they pass 2**53.
        message[name] = None if event[name] is None else str(event[name])
    # By number, as a name could hold a topic's wildcards.
    broker.publish(f"mine/{topic}/{event['device']}", json.dumps(message), qos=1)
    taken.acquire()
    save(event["cursor"])
