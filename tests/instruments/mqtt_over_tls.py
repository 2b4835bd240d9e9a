"""The bridge meets a Mosquitto that wants TLS and a password. It names each refusal, and loses nothing by any."""

import json
import subprocess
from datetime import datetime
from pathlib import Path

import meshtime
from feeds import true_posix_ns
from rig import SOURCE, Bridge, Mine, eventually, must, require, run, text, until


def set_up_broker(folder: Path) -> list[object]:
    for name in ("broker", "stranger"):
        must("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=" + name, "-addext",
             "subjectAltName=IP:127.0.0.1", "-keyout", folder / f"{name}.key", "-out", folder / f"{name}.pem")
    (folder / "users").write_text("bridge:pässword\nreader:pässword\n")
    must("mosquitto_passwd", "-U", folder / "users")
    (folder / "rights").write_text("user bridge\ntopic write mine/#\nuser reader\ntopic read mine/#\n")
    keys = f"certfile {folder}/broker.pem\nkeyfile {folder}/broker.key\n"
    (folder / "broker.conf").write_text(
        f"user root\nlog_dest none\npassword_file {folder}/users\nacl_file {folder}/rights\nlistener 8883\n{keys}"
        f"listener 8884\n{keys}cafile {folder}/stranger.pem\nrequire_certificate true\nuse_identity_as_username true\n")
    return ["/usr/sbin/mosquitto", "-c", folder / "broker.conf"]


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[4], anchors=[0, 1, 2])
    mine.start()
    broker = subprocess.Popen(start_broker := set_up_broker(folder))
    subscribe = ("mosquitto_sub", "-h", "127.0.0.1", "-p", "8883", "--cafile", folder / "broker.pem", "-u", "reader",
                 "-P", "pässword", "-t", "mine/#", "-q", "1", "-c", "-i", "control")
    until(lambda: run(*subscribe, "-E").returncode == 0, "the broker")
    sensor = mine.client(3)
    early = sensor.stamp(meshtime.Event.of(b"CH4 0.1%", carry=True))
    assert sensor.wait_delivered(early.id, 200)
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        until(lambda: sensor.now().anchored, "an anchored mine")
        before, moment, after = true_posix_ns(), sensor.capture(), true_posix_ns()
        alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", moment, carry=True, urgent=True))
    (folder / "password").write_text("pässword\r\n", "utf-8-sig")
    (folder / "wrong").write_text("password\n")
    cursor, said = folder / "cursor", folder / "said"

    def bridge(*words: object) -> "subprocess.Popen[bytes]":
        with said.open("wb") as out:
            return subprocess.Popen(["/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[4], cursor,
                                     *map(str, words)], stderr=out)

    def login(user: str = "bridge", password: str = "password", trusted: str = "broker.pem") -> tuple[object, ...]:
        return "--user", user, "--password-file", folder / password, "--ca-file", folder / trusted

    for cause, words in (("Not authorized", ("127.0.0.1", *login(password="wrong"))),
                         ("certificate verify failed", ("127.0.0.1", *login(trusted="stranger.pem"))),
                         ("certificate verify failed", ("127.0.0.1", *login()[:4])),
                         ("mismatch", ("127.0.0.2", *login())),
                         ("want TLS", ("127.0.0.1", 8883)),
                         ("refuses messages to mine/readings/3", ("127.0.0.1", *login(user="reader"))),
                         # Its certificate lets it in, as a user with no rights.
                         ("refuses messages", ("127.0.0.1", 8884, *login()[4:], "--cert-file", folder / "stranger.pem",
                                               "--key-file", folder / "stranger.key")),
                         ("cannot read", ("127.0.0.1", *login(trusted="absent")))):
        refused = bridge(*words)
        until(said.read_text, "a word from the bridge")
        eventually(30, lambda: cause in said.read_text(), f"it says '{said.read_text()}', and not '{cause}'")
        refused.kill()
        require(not cursor.exists(), f"the cursor moved in spite of '{cause}'")

    bridge("127.0.0.1", *login())
    first, second = map(json.loads, must(*subscribe, "-C", "2", "-W", "200").splitlines())
    require((first["id"], first["utc_earliest"], first["utc_latest"]) == (early.id, None, None), f"it gave {first}")
    require(second["id"] == alarm.id and second["verdict"] in ("sound", "unjudged", "caution"), f"it gave {second}")
    earliest, latest = (datetime.fromisoformat(second[name][:26] + "+00:00").timestamp()
                        for name in ("utc_earliest", "utc_latest"))
    require(earliest <= after / 1e9 + 1e-6 and before / 1e9 <= latest + 2e-6 and latest - earliest < 1,
            f"the alarm was at {before}, and not as in {second}")

    broker.kill()
    broker.wait()
    subprocess.Popen(start_broker)
    until(lambda: run(*subscribe, "-E").returncode == 0, "the broker's next start")
    text("roster", "revoke", "--mine", mine.authority, "post-3")
    mine.install(4)
    doubts: dict[str, dict[str, object]] = {}

    def is_told() -> bool:
        doubts.update({each["id"]: each for each in map(json.loads, run(*subscribe, "-W", "2").stdout.splitlines())
                       if each["kind"] == "doubt"})
        return alarm.id in doubts

    eventually(200, is_told, "the revocation of its sensor puts no doubt on the alarm")
    require((doubts[alarm.id]["verdict"], doubts[alarm.id]["utc_latest"]) == ("in_doubt", None), f"it gave {doubts}")
