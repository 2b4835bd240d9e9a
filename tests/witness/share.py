#!/usr/bin/env python3
"""Runs one machine's share of a mine with real clients beside it, and leaves all that the judges need in one folder.

After a power cut, run the same command again. Other options go to `meshtime-lab run`. See docs/processes.md.
"""
import argparse
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from host import Host
from load import TIMEOUT_S
from rows import SECOND

HERE = Path(__file__).parent
BIN = Path(os.environ.get("MESHTIME_BUILD", HERE.parents[1] / "build")) / "bin"


def witness(options: argparse.Namespace, command: str, *more: object) -> list[str]:
    return [str(word) for word in (sys.executable, "-B", HERE / "witness.py", command, options.mine, "--record",
                                   options.results, "--host", options.host, "--meshtime", BIN / "meshtime", *more)]


def serve_clients(lab: "subprocess.Popen[bytes]", options: argparse.Namespace) -> bool:
    """Records the clients until `--clients-until-s`, and then fetches and verifies their records."""
    def wait_until(at_s: float) -> bool:
        while lab.poll() is None and host.true() < host.zero + at_s * SECOND:
            time.sleep(0.2)
        return lab.poll() is None

    host = Host(options.host, options.mine, BIN / "meshtime", options.results)
    recorder = None
    if wait_until(options.clients_from_s) and host.true() < host.zero + (options.clients_until_s - 5) * SECOND:
        recorder = subprocess.Popen(witness(
            options, "record", "--answers-per-s", options.answers_per_s, "--stamps-per-s", options.stamps_per_s,
            "--burst-every-s", 10**6, "--watch-every-s", options.watch_every_s))
        wait_until(options.clients_until_s)
        recorder.terminate()
    # The recorder itself may take minutes yet over its last pass of the devices.
    audited = (wait_until(options.clients_until_s + (TIMEOUT_S + 2) * host.speed)
               and subprocess.call(witness(options, "audit")) == 0 and lab.poll() is None)
    if not audited:
        print("the run ended before the clients' records were verified: stop them sooner", file=sys.stderr)
    return (recorder is None or recorder.wait() == 0) and audited


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hosts", type=Path, required=True)
    parser.add_argument("--host", required=True)
    parser.add_argument("--mine", type=Path, required=True, help="the folder for the devices")
    parser.add_argument("--results", type=Path, required=True, help="a folder on a disk that will not fail")
    parser.add_argument("--clients-from-s", type=float, required=True)
    parser.add_argument("--clients-until-s", type=float, required=True, help="leave two minutes to verify records")
    parser.add_argument("--answers-per-s", type=float, default=0.1, help="for each device")
    parser.add_argument("--stamps-per-s", type=float, default=0.003, help="the mean for each device")
    parser.add_argument("--watch-every-s", type=float, default=120, help="how often flags and health are read")
    parser.add_argument("--mirror-on", help="the host that runs a mirror and a consumer; give the same on all")
    options, more = parser.parse_known_args()
    if (options.results / "logbook").exists():
        parser.error(f"{options.results} holds the results of a run that has ended")
    if options.mirror_on:
        more += ["--set", "gateways.mirrored=true"]
    options.results.mkdir(parents=True, exist_ok=True)
    if (options.mine / "logbook").exists():
        (options.mine / "clock").unlink(missing_ok=True)
    with subprocess.Popen([BIN / "meshtime-lab", "run", options.scenario, "--out", options.mine, "--hosts",
                           options.hosts, "--host", options.host, *more]) as lab:
        while not (options.mine / "clock").exists():
            if lab.poll() is not None:
                return lab.returncode
            time.sleep(0.2)
        surface = subprocess.Popen(witness(options, "follow")) if options.mirror_on == options.host else None
        served = serve_clients(lab, options)
    if surface:
        surface.terminate()
        served = surface.wait() == 0 and served
    shutil.copy(options.mine / "logbook", options.results)
    return lab.returncode or int(not served)


if __name__ == "__main__":
    sys.exit(main())
