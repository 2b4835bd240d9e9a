#!/usr/bin/env python3
"""Brings the results of share.py to one machine, and has both judges read them there. See docs/processes.md.

Run it on every machine, with `--into` on one. The others each send one tar file of their results, and take no request.
"""
import argparse
import shutil
import socket
import subprocess
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from share import BIN, HERE

DEFAULT_PORT = 4000
SMALL_FILES = ("report.json", "report.html", "timeline.csv", "devices.csv", "power.csv", "flags.csv")
Address = tuple[str, int]


def read_hosts(path: Path) -> list[Address]:
    lines = (line.partition("#")[0].strip() for line in path.read_text(encoding="utf-8-sig").splitlines())
    return [(socket.gethostbyname(name), int(port or DEFAULT_PORT))
            for name, _, port in (line.partition(":") for line in lines if line)]


def offer(results: Path, hosts: list[Address], own: Address, wait_s: float) -> None:
    """Ends once a host of the list has had all of it."""
    with socket.create_server(own) as listener:
        listener.settimeout(wait_s)
        while True:
            line, (caller, _) = listener.accept()
            with line:
                if caller not in dict(hosts):
                    continue
                try:
                    line.settimeout(60)
                    with line.makefile("wb") as out, tarfile.open(fileobj=out, mode="w|") as tar:
                        for path in results.iterdir():
                            tar.add(path, path.name, recursive=False)
                    line.shutdown(socket.SHUT_WR)
                    if line.recv(1):
                        return
                except OSError as error:
                    print(f"gather: {caller}: {error}", file=sys.stderr)


def take(host: Address, own: Address, folder: Path, wait_s: float) -> None:
    """The folder appears only when it is whole."""
    draft = folder.with_suffix(".part")
    deadline = time.monotonic() + wait_s
    while not folder.exists():
        try:
            with socket.create_connection(host, 60, (own[0], 0)) as line, line.makefile("rb") as source:
                draft.mkdir(parents=True, exist_ok=True)
                with tarfile.open(fileobj=source, mode="r|") as tar:
                    for member in tar:
                        if member.isfile() and (content := tar.extractfile(member)):
                            with open(draft / Path(member.name).name, "wb") as out:
                                shutil.copyfileobj(content, out)
                source.read()
                line.sendall(b".")
            draft.rename(folder)
        except (OSError, tarfile.TarError) as error:
            if time.monotonic() > deadline:
                print(f"gather: no results from {host[0]}: {error}", file=sys.stderr)
                return
            time.sleep(1)


def judge(folders: list[Path], into: Path, out: Path) -> int:
    """Leaves in `out` the few megabytes that people read."""
    report = into / "report"
    out.mkdir(parents=True, exist_ok=True)
    with open(out / "lab.txt", "wb") as text:
        lab = subprocess.call([BIN / "meshtime-lab", "merge", *folders, "--out", report], stdout=text)
    if lab not in (0, 1):
        return 2
    for path in (report / name for name in SMALL_FILES):
        if path.exists():
            shutil.copy(path, out)
    with open(out / "witness.json", "wb") as text:
        return subprocess.call([sys.executable, "-B", HERE / "witness.py", "check", *folders, "--lab", report,
                                "--timeline", out / "clients.csv"], stdout=text) or lab


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("--hosts", type=Path, required=True)
    parser.add_argument("--host", type=int, required=True, help="this machine's place in the list, from 0")
    parser.add_argument("--into", type=Path, help="on the machine that judges: a folder for all results and tables")
    parser.add_argument("--mine", type=Path, help="if the mirror ran here: it is asked for records not yet found")
    parser.add_argument("--out", type=Path, help="a folder for the verdicts; by default INTO/verdicts")
    parser.add_argument("--wait-s", type=float, default=900, help="how long to wait for other machines")
    options = parser.parse_args()
    hosts = read_hosts(options.hosts)
    own = hosts[options.host]
    if not options.into:
        offer(options.results, hosts, own, options.wait_s)
        return 0
    folders = [options.results if host == own else options.into / str(place) for place, host in enumerate(hosts)]
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(lambda host, folder: take(host, own, folder, options.wait_s), hosts, folders))
    if options.mine:
        subprocess.check_call([sys.executable, "-B", HERE / "witness.py", "audit", options.mine, "--rest", "--record",
                               options.results, "--host", str(options.host), "--meshtime", BIN / "meshtime",
                               "--also", *(folder for folder in folders if folder != options.results)])
    return judge(folders, options.into, options.out or options.into / "verdicts")


if __name__ == "__main__":
    sys.exit(main())
