"""The bridge's parts are played on a clock of the test's own, against a Mosquitto that takes one message at a time.

Right (docs/surface.md, MQTT): an outage does not use up an alarm's ten minutes, which do end. A reading that is no
longer refused goes, whatever else still is. Bytes that are no text can be told from text that looks like them.
"""

from pathlib import Path

from rig import SOURCE, require, run

PLAY = r"""
import argparse, json, subprocess, sys, time, types
from collections import defaultdict
from pathlib import Path
sys.path.append(sys.argv[1])
import to_mqtt
folder, now = Path(sys.argv[2]), 1000.0
to_mqtt.time = types.SimpleNamespace(monotonic=lambda: now, time=lambda: now, sleep=time.sleep)
outbox = to_mqtt.Outbox(folder / "cursor")
options = argparse.Namespace(host="127.0.0.1", port=None, user=None, password_file=None, tls=False, cert_file=None)
broker = to_mqtt.Broker(options, outbox, to_mqtt.Pace(now))

def event(device, urgent, data=b"CH4"):
    return defaultdict(type(None), kind="event", id=f"{device}-{urgent}", device=device, urgent=urgent, data=data)

def serve(*topics):
    (folder / "rights").write_text("".join(f"topic write mine/{each}\n" for each in topics))
    (folder / "conf").write_text("user root\nlog_dest none\nlistener 1883 127.0.0.1\nallow_anonymous true\n"
                                 f"max_inflight_messages 1\nacl_file {folder}/rights\n")
    return subprocess.Popen(["/usr/sbin/mosquitto", "-c", folder / "conf"], stdout=subprocess.DEVNULL,
                            stderr=subprocess.DEVNULL)

def play(seconds):
    # Only the time for which the bridge is connected and idle is counted.
    global now
    while seconds:
        before = broker.places, outbox.rows.total_changes
        broker.run(0.002)
        if not broker.client:
            now += 1
        elif broker.places and not broker.in_flight and before == (broker.places, outbox.rows.total_changes):
            now, seconds = now + 1, seconds - 1
    return [topic for topic, in outbox.rows.execute("SELECT topic FROM waiting")]

def restart(*topics):
    server.kill()
    server.wait()
    while broker.client:
        broker.run(0.002)
    return serve(*topics)

wrong, server = [], serve("alarms/1")
outbox.add(event(1, True))
play(10)
server, now = restart("alarms/1"), now + 700
if not play(500):
    wrong.append("an outage used up the alarm's ten minutes")
if play(150):
    wrong.append("the alarm is repeated for ever")

for each in event(2, True), event(3, False), event(4, False):
    outbox.add(each)
play(10)
for device in 4, 4, 3, 3:  # Whichever the round has come to.
    server = restart(f"readings/{device}")
    if f"mine/readings/{device}" in play(30):
        wrong.append(f"the reading of {device} is permitted, and is not tried again")
    server = restart()
    outbox.add(event(device, False))
    play(10)

binary, text = (json.loads(to_mqtt.message_of(event(5, False, data))) for data in (b"\xff", rb"\xff"))
if (binary.get("reading_hex"), text.get("reading_hex"), text["reading"]) != ("ff", None, r"\xff"):
    wrong.append("a byte cannot be told from its escape")
server.kill()
print(wrong)
"""


def case(folder: Path) -> None:
    played = run("/usr/bin/python3", "-c", PLAY, SOURCE / "examples", folder)
    assert played.returncode == 0, played.stderr
    require(played.stdout == "[]\n", played.stdout)
