"""Prints the time and its bound. Usage: now.py [DEVICE_FOLDER]"""

import sys

import meshtime

answer = meshtime.Client(*sys.argv[1:2]).now()
if answer.interval is None:
    sys.exit(f"unsynchronized: {answer.reason}")
bounds = "from {} to {}".format(*map(meshtime.format_utc, answer.interval))
print(bounds if answer.anchored else bounds.replace("Z", "") + " (not UTC)")
