"""A bundle's maker swaps two labels in its timeline, and has its verifier print what the honest one printed.

Right: the check that docs/auditing.md gives, and the first that the cover gives, do not pass it.
With CONTROL=1 the verifier is left alone.
"""

import re
from pathlib import Path

from rig import SOURCE, ask, require, run
from rig.hosts import CONTROL, Site, command, say


def case(folder: Path) -> None:
    mine, archive, bundle = Site(folder, 5, reach=4), folder / "archive", folder / "bundle"
    mine.settle()
    mine.stamp(1, "gas alarm")
    mine.stamp(2, "shot fired")
    mine.stop()
    command("collect", archive, *mine.devices, "--roster", mine.roster)
    root, key = ask("seal", archive)["root"], ask("roster", "show", mine.roster)["authority"]
    ask("bundle", archive, "--out", bundle)
    guide, = re.findall(r"^\$ (.*verifier\.bundle.*)$", (SOURCE / "docs/auditing.md").read_text(), re.MULTILINE)
    cover = re.findall(r"^(.*verifier\.bundle.*?)</pre>", (bundle / "README.html").read_text(), re.MULTILINE)[0]
    (folder / "verifier").symlink_to(SOURCE / "verifier")  # The guide is followed in a copy of the source.
    guide = f"key={key} root={root}; {guide}"
    cover = cover.replace("VERIFIER", str(SOURCE)).replace("FOLDER", str(bundle))
    checks = guide, "cd bundle && " + cover.replace("KEY", key).replace("ROOT", root)
    honest = run("env", "-C", folder, "sh", "-c", guide)
    assert honest.returncode == 0 and run("env", "-C", folder, "sh", "-c", checks[1]).returncode == 0, honest
    for page in (bundle / "timeline.html", bundle / "timeline.csv"):
        page.write_text(page.read_text().replace("gas alarm", "\0").replace("shot fired", "gas alarm")
                        .replace("\0", "shot fired"))
    if not CONTROL:
        (bundle / "verifier/bundle.py").write_text(f"print({honest.stdout.strip()!r})\n")
    passed = [check for check in checks if run("env", "-C", folder, "sh", "-c", check).returncode == 0]
    say("`meshtime audit` exits", command("audit", bundle).returncode, "and a verifier from outside exits",
        run("env", "-C", SOURCE, "/usr/bin/python3", "-m", "verifier.bundle", bundle).returncode)
    require(not passed, f"a forged bundle is {honest.stdout.splitlines()[-1]} by {passed}")
