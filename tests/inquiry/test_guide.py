"""Runs the commands of docs/auditing.md, and holds what they print against what it shows."""

import os
import re
import subprocess

from mine import BUILD, SOURCE, FolderTest

MARK = "@@"


def masked(line: str) -> str:
    """Ids, times and counts differ from one version of the timekeeper to the next."""
    return re.sub(r"#( #)+", "#", re.sub(r"\S*\d\S*( (ns|us|ms|s)\b)?", "#", " ".join(line.split())))


class Guide(FolderTest):
    def test_it_says_what_the_commands_print(self) -> None:
        blocks = re.findall(r"```console\n(.*?)```", (SOURCE / "docs/auditing.md").read_text(), re.S)
        steps = [step.splitlines() for step in re.split(r"^\$ ", "".join(blocks), flags=re.M)[1:]]
        self.assertGreater(len(steps), 10)
        for name in ("examples", "verifier"):
            (self.folder / name).symlink_to(SOURCE / name)
        script = "".join(f"{command}\necho {MARK}$?\n" for command, *_ in steps)
        done = subprocess.run(["bash", "-c", script], cwd=self.folder, text=True, check=True, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, env={**os.environ, "PATH": f"{BUILD}/bin:/usr/bin:/bin"})
        results = re.findall(rf"(.*?){MARK}(\d+)\n", done.stdout, re.S)
        for (command, *shown), (printed, code) in zip(steps, results, strict=True):
            with self.subTest(command):
                is_no = any("NOT " in line or "a stamp is in doubt" in line for line in shown)
                self.assertEqual(int(code), int(is_no), printed)
                lines = map(masked, printed.splitlines())
                for line in shown:
                    start = masked(line.removesuffix("...")) if line.endswith(" ...") else None
                    found = any(each.startswith(start) if start else each == masked(line) for each in lines)
                    self.assertTrue(found, f"it did not print {line!r}, but:\n{printed}")
