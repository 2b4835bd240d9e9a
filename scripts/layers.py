"""Checks the rules on which folder may include what. docs/development.md gives their reasons."""

import re
import sys
from pathlib import Path
from typing import Iterator

# The device: a state machine with no I/O, clock, thread or entropy of its own.
CORE = ("src/common/base", "src/common/crypto", "src/device/")
HOST = ("src/host/", "src/client/", "src/archive", "src/inquiry", "src/mirror", "src/stream")
SYSTEM_HEADERS = re.compile(
    r"(chrono|thread|mutex|future|random|filesystem|fstream|iostream|ctime|time\.h|unistd\.h|fcntl\.h|sqlite3\.h"
    r"|asio.*|spdlog/.*|sys/.*)$")
# Within these components, a subfolder may include only those before it.
SUBFOLDERS = {
    "log": ["store", "exchange", "keys", "copies", "stamps", "gateway"],
    "net": ["health", "questions", "gateway"],
    "groups": ["lease", "news", "recovery"],
}
# The radio and the network carry time, but know nothing of how it is kept.
CARRIERS = ("src/device/mac", "src/device/net", "src/device/health")
KEEPERS = ("src/device/links", "src/device/groups", "src/device/timekeeper")
INCLUDE = re.compile(r'^\s*#\s*include\s*([<"])([^>"]+)[>"]')
TYPE = re.compile(r"(?:class|struct|enum class) (\w+)(?: final)?(?: : .*)? \{")


def component_of(file: Path) -> str:
    """The nearest folder above that is built as one component."""
    return str(next((folder for folder in file.parents if (folder / "CMakeLists.txt").exists()), file.parent))


def folder_of(path: str) -> str:
    """`src/common/base/time.h` and `common/base/time.h` are both in `src/common/base`."""
    return component_of(Path("src", path) if Path("src", path).exists() else Path(path))


def refusal(folder: str, header: str, quoted: bool, test: bool) -> str:
    """Why `folder` may not include `header`; empty if it may."""
    core = folder.startswith(CORE) and not test
    if not quoted:
        return "the device does no I/O and has no clock" if core and SYSTEM_HEADERS.match(header) else ""
    used = folder_of(header)
    host = used.startswith(HOST)
    if ".." in header:
        return "name headers from the root of src/ or of the checkout"
    if used.startswith("lab/") and re.match(r"src/|include/|examples/|apps/(cli|daemon|http|outlet)", folder):
        return "the product must not see the lab"
    if core and header == "common/base/wide.h":
        return "the device must do without 128-bit numbers"
    if core and used == "src/verify":
        return "the device does not verify records"
    if core and folder in CARRIERS and used in KEEPERS:
        return "the radio and the network must not depend on timekeeping"
    if core and host:
        return "the device must not depend on its host"
    plain = used in ("src/common/base", "lab/check", "lab/draw") or header == "host/web/html.h"
    if folder in ("lab/check", "lab/draw") and not plain:
        return "the checker shares no logic with the device or the world"
    if folder == "lab/sim" and host and header != "host/os/workers.h" and not test:
        return "the simulator uses no real clock, socket or disk"
    return ""


def out_of_order(name: str, header: str) -> str:
    """Why the file may not include a header from another subfolder of its component; empty if it may."""
    for component, order in SUBFOLDERS.items():
        for place, subfolder in enumerate(order):
            later = tuple(f"device/{component}/{other}/" for other in order[place + 1:])
            if name.startswith(f"src/device/{component}/{subfolder}/") and header.startswith(later):
                return f"the order in {component} is {', '.join(order)}"
    return ""


def includes(path: Path) -> Iterator[tuple[int, str, bool]]:
    for number, line in enumerate(path.read_text().splitlines(), 1):
        if match := INCLUDE.match(line):
            yield number, match[2], match[1] == '"'


def find_cycle() -> list[str]:
    """Folders that depend on each other in a ring, if any do."""
    uses: dict[str, set[str]] = {}
    for path in [*Path("src").rglob("*"), *Path("lab").glob("*/*")]:
        if path.suffix in (".h", ".cpp") and "test" not in path.stem.split("_"):
            folder = component_of(path)
            used = {folder_of(header) for _, header, quoted in includes(path) if quoted}
            uses.setdefault(folder, set()).update(used - {folder})
    while leaves := [folder for folder, used in uses.items() if not used & uses.keys()]:
        for leaf in leaves:
            del uses[leaf]
    ring = sorted(uses)[:1]
    while ring and ring[-1] not in ring[:-1]:
        ring.append(min(uses[ring[-1]] & uses.keys()))
    return ring[ring.index(ring[-1]):] if ring else []


def types_defined_twice() -> list[str]:
    """Two types of one name in one namespace link without complaint, and then share each other's methods."""
    homes: dict[str, set[str]] = {}
    for path in [path for root in ("src", "lab", "apps") for path in Path(root).rglob("*")]:
        namespaces: list[str] = []
        for line in path.read_text().splitlines() if path.suffix in (".h", ".cpp") else []:
            if opened := re.match(r"namespace ?([\w:]*) \{$", line):
                namespaces.append(opened[1])
            elif line.startswith("}  // namespace"):
                del namespaces[-1:]
            elif (defined := TYPE.match(line)) and "" not in namespaces:
                homes.setdefault("::".join([*namespaces, defined[1]]), set()).add(str(path))
    return [f"{name} is defined in {' and '.join(sorted(paths))}" for name, paths in homes.items() if len(paths) > 1]


def main(files: list[str]) -> int:
    problems = types_defined_twice()
    for name in files:
        for number, header, quoted in includes(Path(name)):
            test = "test" in Path(name).stem.split("_")
            if why := refusal(folder_of(name), header, quoted, test) or ("" if test else out_of_order(name, header)):
                problems.append(f"{name}:{number}: may not include {header}: {why}")
    if ring := find_cycle():
        problems.append("these folders include each other in a ring: " + " -> ".join(ring))
    for problem in problems:
        print(problem)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
