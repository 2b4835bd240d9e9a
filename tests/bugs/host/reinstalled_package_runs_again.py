"""The package is removed and installed again. Its service then runs if it was enabled before, and only then.

`systemctl` is a stand-in that keeps the service's state in files.
"""

import os
from pathlib import Path

from rig import SOURCE, must, require

SYSTEMCTL = """#!/bin/sh
cd "$(dirname "$0")"
case "$*" in
  is-enabled*) test -e enabled;;
  enable*) touch enabled;;
  start*) touch running;;
  "disable --now"*) rm -f enabled running;;
esac
"""


def case(folder: Path) -> None:
    setup, state = folder / "share/meshtime/setup-host", folder / "bin"
    for file, text in ((setup, "#!/bin/sh\n"), (state / "systemctl", SYSTEMCTL)):
        file.parent.mkdir(parents=True)
        file.write_text(text)
        file.chmod(0o755)
    must("mount", "-t", "overlay", "-o", f"lowerdir={folder}/share:/usr/share", "overlay", "/usr/share")
    (folder / "etc/meshtime").mkdir(parents=True)
    must("mount", "-t", "overlay", "-o", f"lowerdir={folder}/etc:/etc", "overlay", "/etc")
    must("mount", "-t", "tmpfs", "tmpfs", "/etc/meshtime")
    Path("/run/systemd/system").mkdir(parents=True)
    removal = [("prerm", "remove"), ("postrm", "remove")]
    for enabled, steps, wanted in ((True, removal, True), (False, removal, False),
                                   (True, [*removal, ("postrm", "purge")], False)):
        for flag in (state / "enabled", state / "running"):
            flag.touch() if enabled else flag.unlink(missing_ok=True)
        for script, *words in (*steps, ("postinst", "configure", "0.7.0")):
            must("env", f"PATH={state}:{os.environ['PATH']}", "sh", SOURCE / "packaging/debian" / script, *words)
        got = [(state / each).exists() for each in ("enabled", "running")]
        require(got == [wanted] * 2, f"after {steps} with enabled={enabled}, being enabled and running is {got}")
