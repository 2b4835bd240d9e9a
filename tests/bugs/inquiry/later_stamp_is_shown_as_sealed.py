"""A gateway's archive is sealed, and an RFC 3161 service countersigns the root. A stamp arrives afterwards. The auditor
is given a copy of the folder, and runs `audit --root` and `timeline --html`.

Right: both say that the root does not cover all that is here, as they do after a later `collect`.
CONTROL=1 has `collect` bring the later stamp.
"""

import shutil
import subprocess
from pathlib import Path

from rig import Mine, archived, ask, require, text, until
from rig.inquiry import CONTROL

SERVICE = """[tsa]
default_tsa = own
[own]
serial = serial
signer_digest = sha256
default_policy = 1.2.3
digests = sha256
"""


def countersign(folder: Path, archive: Path, request: str) -> None:
    (folder / "service").write_text(SERVICE)
    for words in ("req -x509 -newkey rsa:2048 -nodes -keyout tsa.key -subj /CN=tsa -out tsa.pem -addext "
                  "extendedKeyUsage=critical,timeStamping",
                  f"ts -reply -config service -queryfile {request} -signer tsa.pem -inkey tsa.key -out reply"):
        subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)
    text("seal", archive, "--reply", folder / "reply", "--ca", folder / "tsa.pem")


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    surface, copy = mine.archives[0], folder / "copy"
    mine.settle()
    mine.stamp(2, "shot")
    until(lambda: "shot" in archived(surface), "the first stamp")
    seal = ask("seal", surface)
    countersign(folder, surface, seal["request"])
    if CONTROL:
        mine.stop(0)
    mine.stamp(3, "all clear")
    until(lambda: CONTROL or "all clear" in archived(surface), "the second stamp")
    mine.stop()
    shutil.copytree(surface, copy)
    if CONTROL:
        text("collect", copy, mine.devices[3])
    line, = (each for each in text("audit", copy, "--root", seal["root"]).splitlines() if each.startswith("Sealed"))
    text("timeline", copy, "--label", "all clear", "--html", folder / "page.html")
    page = (folder / "page.html").read_text()
    assert '"all clear"' in page and seal["root"] in page
    require("not cover" in line
            and "not cover" in page, f"of a stamp that no seal covers, the audit and page say: {line}")
