#!/usr/bin/env python3
"""Records what the clients of a running mine see, and checks it against every promise: see docs/reliability.md."""
import argparse
import gc
import json
import multiprocessing
import signal
import sys
from pathlib import Path
from types import FrameType
from typing import Optional

import judge
import lab_rows
import rows
import surface
from audit import audit, list_events
from history import History
from host import Host
from load import Shape, stamp_events
from probe import ask_for_a_go, ask_the_time, watch_flags, watch_health
from record_promises import unrecovered
from timeline import write_timeline


def record(host: Host, options: argparse.Namespace) -> int:
    """Runs until SIGTERM or SIGINT, and then lets the stamps in hand finish."""
    signals = []

    def stop(number: int, _: Optional[FrameType]) -> None:
        signals.append(number)
        for child in multiprocessing.active_children():
            child.terminate()

    def stopped() -> bool:
        return bool(signals)

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGINT, stop)
    fork = multiprocessing.get_context("fork")
    shape = Shape(options.stamps_per_s, options.burst_every_s, options.district, options.longest_delay_s)
    jobs = [fork.Process(target=ask_the_time, args=(host, options.answers_per_s, stopped)),
            *(fork.Process(target=job, args=(host, options.watch_every_s, stopped))
              for job in (watch_flags, watch_health, ask_for_a_go)),
            fork.Process(target=stamp_events, args=(host, shape, stopped))]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join()
    return int(any(job.exitcode for job in jobs))


def follow(host: Host, _: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    surface.follow(host)
    return 0


def fetch_again(host: Host, options: argparse.Namespace) -> int:
    folders = [host.record, *options.also]
    done = {row.id for row in rows.read(folders, "audit")
            if isinstance(row, rows.Fetched) and row.verdict} if options.rest else set()
    found = rows.read(folders, "missing" if options.missing else "stamps")
    audit(host, [row for row in found if isinstance(row, rows.Issued) and row.id not in done],
          options.missing or options.rest)
    return 0


def collect(host: Host, _: argparse.Namespace) -> int:
    list_events(host)
    return 0


def check(options: argparse.Namespace) -> int:
    gc.disable()  # Millions of rows are made, and none is dropped.
    history = History(rows.read(options.records))
    if not history.answers or not history.stamps:
        raise ValueError("the record holds no answers or no stamps")
    if not options.missing and not any(any(folder.glob("audit-*")) for folder in options.records):
        raise ValueError("no audit has looked for the records, so none can be called lost or kept")
    if options.faults:
        history.add_faults(options.faults)
    elif options.lab:
        history.faults += lab_rows.faults(options.lab)
    if options.lab:
        history.faults += lab_rows.lies(options.lab)
        history.in_range, history.vehicles = lab_rows.layout(options.lab)
        history.uncabled = lab_rows.uncabled(options.lab)
        history.exact = list(lab_rows.exact_answers(options.lab))
        if any(any(folder.glob("stream-*")) for folder in options.records):
            lab_rows.add_surface(options.lab, history)
    history.tight_us = options.tight_us
    if options.timeline:
        write_timeline(history, options.timeline)
    if options.missing:
        out = rows.Writer(options.missing, "missing", history.starts[0])
        for stamp in unrecovered(history):
            out.add(stamp)
        out.close()
    report = judge.report(history)
    print(json.dumps(report, indent=1))
    if unchecked := report["records_not_checked"]:
        print(f"witness: NOT CHECKED: whether {unchecked} records survived, as no audit has looked for them "
              "in a running mine", file=sys.stderr)
    return int(bool(report["broken"] or unchecked))


def parser() -> argparse.ArgumentParser:
    on_host = argparse.ArgumentParser(add_help=False)
    on_host.add_argument("mine", type=Path, help="the folder of `meshtime-lab up`")
    on_host.add_argument("--record", type=Path, required=True, help="a folder on a disk that will not fail")
    on_host.add_argument("--host", default="local", help="this machine's name in the list of faults")
    on_host.add_argument("--meshtime", type=Path, default=Path("meshtime"), help="the client program")
    top = argparse.ArgumentParser(description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    load = commands.add_parser("record", parents=[on_host], help="load this machine's devices until SIGTERM")
    load.add_argument("--answers-per-s", type=float, default=0.4, help="for each device")
    load.add_argument("--stamps-per-s", type=float, default=0.05, help="the mean for each device, outside bursts")
    load.add_argument("--burst-every-s", type=float, default=30)
    load.add_argument("--district", type=int, default=100, help="how many consecutive devices burst together")
    load.add_argument("--longest-delay-s", type=float, default=60, help="from a capture or a stamp to its next use")
    load.add_argument("--watch-every-s", type=float, default=15, help="how often flags, health and `wait` are read")
    commands.add_parser("follow", parents=[on_host], help="mirror every gateway and read its events, until SIGTERM")
    again = commands.add_parser("audit", parents=[on_host], help="fetch and verify the records issued here")
    again.add_argument("--also", type=Path, nargs="*", default=[], help="other folders, such as a replaced machine's")
    again.add_argument("--missing", action="store_true", help="ask every device for what `check --missing` listed")
    again.add_argument("--rest", action="store_true", help="look here for whatever no audit has found, as in a mirror")
    commands.add_parser("collect", parents=[on_host], help="list the events on the disks, once the mine has stopped")
    verdict = commands.add_parser("check", help="check the records of all machines; exits 1 unless all promises held")
    verdict.add_argument("records", type=Path, nargs="+")
    verdict.add_argument("--faults", type=Path, help="the faults that were injected; by default those that --lab shows")
    verdict.add_argument("--lab", type=Path, help="the folder of `meshtime-lab merge`, for what only the lab knows")
    verdict.add_argument("--tight-us", type=float, default=200, help="the half-width that is owed in calm")
    verdict.add_argument("--timeline", type=Path, help="a CSV file for the statuses and widths in each 5 s")
    verdict.add_argument("--missing", type=Path, help="a folder in which to list the records not yet found")
    return top


def main() -> int:
    options = parser().parse_args()
    try:
        if options.command == "check":
            return check(options)
        host = Host(options.host, options.mine, options.meshtime, options.record)
        commands = {"record": record, "follow": follow, "audit": fetch_again, "collect": collect}
        return commands[options.command](host, options)
    except (OSError, ValueError) as error:
        print(f"witness: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
