"""A sound sealed archive collects a copy of itself whose countersignature has a flipped bit, and then a sound copy.

`DAMAGE=0` is the control.
"""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, ask, must, require, run, text

CONFIG = """[tsa]
default_tsa = test
[test]
serial = serial
signer_digest = sha256
default_policy = 1.2.3.4
digests = sha256
"""


def case(folder: Path) -> None:
    mine, archive, copy = Mine(folder, 3), folder / "archive", folder / "copy"
    mine.start()
    mine.stamp(1, "roof fall")
    mine.stop()
    os.chdir(folder)
    text("collect", archive, *mine.devices)
    root = ask("seal", archive)["root"]
    shutil.copytree(archive, copy)
    Path("tsa.conf").write_text(CONFIG)
    Path("serial").write_text("01\n")
    must("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj",
         "/CN=test",
         "-addext", "extendedKeyUsage=critical,timeStamping", "-keyout", "tsa.key", "-out", "tsa.pem")
    must("openssl", "ts", "-reply", "-config", "tsa.conf", "-queryfile", copy / "seals" / root / "manifest.tsq",
         "-inkey", "tsa.key", "-signer", "tsa.pem", "-out", "reply.tsr")
    text("seal", copy, "--reply", "reply.tsr", "--ca", "tsa.pem")
    shutil.copytree(copy, "sound copy")
    if os.environ.get("DAMAGE") != "0":
        reply = copy / "seals" / root / "manifest.tsr"
        data = bytearray(reply.read_bytes())
        data[-5] ^= 1
        reply.write_bytes(data)
    text("collect", archive, copy)
    text("collect", archive, "sound copy")
    kept, sound = (Path(str(each), "seals", root, "manifest.tsr").read_bytes() for each in (archive, "sound copy"))
    done = run(BUILD / "bin/meshtime", "audit", archive, "--root", root)
    checked = run("openssl", "ts", "-verify", "-digest", root, "-in", archive / "seals" / root / "manifest.tsr",
                  "-CAfile", "tsa.pem")
    require(kept == sound, f"the archive keeps the damaged countersignature: openssl exits {checked.returncode}, "
            f"audit {done.returncode}\n{done.stdout}")
