"""check_manual.py PREFIX: the installed manual is whole, and each of its links leads somewhere."""

import gzip
import re
import sys
from pathlib import Path

share = Path(sys.argv[1]) / "share"
doc = share / "doc/meshtime"
assert {"README.md", "CHANGELOG.md", "install.md"} <= {page.name for page in doc.iterdir()}
dead = [f"{page.name}: {target}" for page in doc.rglob("*.md")
        for target in re.findall(r"\]\(([^)#:\s]+)[#)]", re.sub(r"(?s)```.*?```|`[^`\n]*`", "", page.read_text()))
        if not (page.parent / target).exists()]
assert not dead, dead
for name, option in (("man1/meshtime.1", "json"), ("man1/meshtime-join.1", "authority"),
                     ("man1/meshtime-roster-admit.1", "replaces"), ("man8/meshtimed.8", "check")):
    assert rf"\-\-{option}" in gzip.decompress((share / f"man/{name}.gz").read_bytes()).decode(), name
