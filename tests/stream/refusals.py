"""A mirror says which gateways it lacks. Only a collector is served, and only by its own mine's gateways."""

import shutil
import socket
import subprocess
from pathlib import Path

import meshtime
from _surface import COMMAND, follow, labels_in, mirror_once, mirror_words
from rig import Mine, archived, ask, eventually, require, run, text, until


def refused(code: int, words: str, *command: object) -> None:
    done = run(*command)
    require(done.returncode == code and words in done.stderr + done.stdout, f"expected '{words}': {done}")


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=(0, 3, 5))
    mine.settle()
    archive = folder / "all"
    mine.stamp(1, "first")
    until(lambda: any("first" in archived(each) for each in mine.archives.values()), "a gateway to have it")
    with (folder / "early").open("wb") as out:
        early = subprocess.Popen([COMMAND, "events", archive, "--follow"], stdout=out, stderr=out)
    until((folder / "early").read_text, "a follower to look for the archive")
    eventually(120, lambda: mirror_once(mine, archive)[0] == 0 and labels_in(archive) == ["first"], "it is not whole")
    eventually(30, lambda: '"first"' in (folder / "early").read_text(), "a follower does not wait for its archive")
    early.kill()
    backup = shutil.copytree(archive, folder / "backup")

    idlers = [socket.create_connection(("127.0.2.1", 7624), source_address=("127.0.3.1", 0)) for _ in range(100)]
    idlers[-1].sendall(b"GET / HTTP/1.0\r\n\r\n")
    mine.stamp(1, "second")
    eventually(60, lambda: mirror_once(mine, archive)[0] == 0 and len(labels_in(archive)) == 2, "idlers keep it out")
    cursor = [*meshtime.events(archive)][-1]["cursor"]
    shutil.rmtree(archive / "segments")
    shutil.copytree(backup / "segments", archive / "segments")
    mirror_once(mine, archive)
    require(labels_in(archive) == ["first", "second"], "a restored archive is not filled again")
    refused(2, "restored", COMMAND, "events", archive, "--after", cursor)
    torn = shutil.copytree(archive, folder / "torn")
    for file in (torn / "segments").glob("*.open"):
        file.unlink()
    refused(1, "events may be left out", COMMAND, "events", torn)
    refused(2, "takes the `cursor`", COMMAND, "events", archive, "--after", "yesterday")

    refused(1, "no collector's", *mirror_words(mine, folder / "new", mine.devices[1]))
    require(not (folder / "new").exists(), "a refusal leaves an archive")
    refused(2, "not a collector's", *mirror_words(mine, archive, mine.devices[1]))
    refused(2, "a gateway's archive", *mirror_words(mine, mine.archives[0]))
    key = ask("roster", "keygen", "--device", mine.collector)["key"]
    refused(1, "authority", *mirror_words(mine, folder / "new"), "--authority", key)

    mine.stop(5)
    code, told = mirror_once(mine, folder / "part")
    require(code == 1 and [each["name"] for each in told["lacking"]] == ["post-5"], f"it hides a lack: {told}")
    require("post-5" in run(COMMAND, "audit", folder / "part").stdout, "its audit hides that")

    (folder / "other").mkdir()
    other = Mine(folder / "other", 6, gateways=(4, 5))
    text("roster", "enrol", "--mine", other.authority, key, "--role", "collector")
    other.install(5)
    other.start(5)
    code, told = mirror_once(mine, archive)
    require(code == 1 and told["read"] == 2, f"another mine's gateway passes for this one's: {told}")

    mirror = follow(mine, archive)
    eventually(60, lambda: "post-5" in archive.with_suffix(".out").read_text(), "it does not tell of a lack")
    refused(2, "another mirror", *mirror_words(mine, archive))
    text("roster", "revoke", "--mine", mine.authority, "collector")
    mine.install(0)
    eventually(120, lambda: '"read":0' in archive.with_suffix(".out").read_text().splitlines()[-1],
               "a revoked collector is still served")
    mirror.kill()
