"""locate_tremor.py ARCHIVE ROSTER SPEED ID...: where a tremor was, from its arrivals at five or more sensors.

SPEED is the wave's, in metres a second. It prints the box, in the roster's coordinates, that holds every place within
2 km of the sensors that fits the proven gaps. That takes the rock to be uniform, and each arrival to be picked exactly.
"""

import itertools
import json
import math
import subprocess
import sys
from typing import Any

import meshtime

Place = tuple[float, ...]
Clue = tuple[Place, Place, float, float]
"""The tremor was further from the second sensor than from the first, by between these metres."""
REACH_M, FINEST_M, MOST_CUBES = 2000, 0.005, 20_000


def ask(*words: str) -> Any:
    said = json.loads(subprocess.run(["meshtime", "--json", *words], capture_output=True, check=False).stdout)
    return sys.exit(said["error"]) if "exit_code" in said else said


def sensors_of(ids: list[str], archive: str, roster: str) -> dict[str, Place]:
    def place_of(device: int, *when: str) -> Place | None:
        found = next(each for each in ask("roster", "show", roster, *when)["devices"] if each["device"] == device)
        return None if found["x"] is None else (found["x"], found["y"], found["z"])

    sensors = {}
    for each in ids:
        record = ask("verify", each, "--archive", archive, "--roster", roster)
        if not (place := place_of(record["device"])):
            sys.exit(f"the roster has no coordinates for the device of {each}")
        if place_of(record["device"], f"--at-version={record['roster_version']}") in (place, None):
            sensors[each] = place
        else:
            print(f"{each} is left out, as the roster has since moved its device", file=sys.stderr)
    return sensors or sys.exit("every sensor has been moved")


def clues_from(sensors: dict[str, Place], archive: str, roster: str, speed: float) -> list[Clue]:
    clues = []
    for first, second in itertools.combinations(sensors, 2):
        gap = meshtime.compare(first, second, archive=archive, roster=roster)
        if gap.with_trails_least_ns is None or gap.with_trails_most_ns is None:
            print(f"{first} and {second} are left out, as no trails tie them", file=sys.stderr)
        else:
            least, most = (ns * speed / 1e9 for ns in (gap.with_trails_least_ns, gap.with_trails_most_ns))
            clues.append((sensors[first], sensors[second], least, most))
    return clues


def may_hold(centre: Place, half: float, clue: Clue) -> bool:
    first, second, least, most = clue
    near, far, radius = math.dist(centre, first), math.dist(centre, second), math.sqrt(3) * half
    # Across the cube the difference changes little if the two sensors lie in nearly the same direction.
    apart = math.dist(first, second)
    slack = 2 * radius * apart / max(apart, near + far - 2 * radius, FINEST_M)
    return least - slack <= far - near <= most + slack


def locate(sensors: list[Place], clues: list[Clue]) -> list[tuple[float, float]]:
    """Splits a cube into eight, again and again, and drops those that some clue rules out."""
    cubes, half = [sensors[0]], REACH_M + max(math.dist(sensors[0], each) for each in sensors)
    while half > FINEST_M and 0 < len(cubes) < MOST_CUBES:
        half /= 2
        cubes = [part for cube in cubes for part in itertools.product(*((at - half, at + half) for at in cube))
                 if all(may_hold(part, half, clue) for clue in clues)]
    return [(min(axis) - half, max(axis) + half) for axis in zip(*cubes)]


def main(archive: str, roster: str, speed: str, *ids: str) -> None:
    sensors = sensors_of(list(ids), archive, roster)
    box = locate(list(sensors.values()), clues_from(sensors, archive, roster, float(speed)))
    if not box:
        sys.exit("no place fits: the speed is wrong, or these are not arrivals of one wave")
    for axis, (least, most) in zip("xyz", box):
        print(f"{axis} {math.floor(least * 100) / 100:.2f} to {math.ceil(most * 100) / 100:.2f} m")


if __name__ == "__main__":
    if len(sys.argv) < 9:
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except (meshtime.Error, ValueError) as error:
        sys.exit(str(error))
