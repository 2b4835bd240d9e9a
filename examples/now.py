"""Prints the time and its bound. Usage: now.py [DEVICE_FOLDER]"""

import sys

import meshtime

answer = meshtime.Client(*sys.argv[1:2]).now()
if answer.interval is None:
    sys.exit(f"unsynchronized: {answer.reason}")
print("from", meshtime.format_utc(answer.interval.earliest_ns), "to", meshtime.format_utc(answer.interval.latest_ns))
