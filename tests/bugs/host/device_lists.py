"""`roster enrol --csv` takes every row or none, and a list that is enrolled again undoes no correction."""

from pathlib import Path

from rig import BUILD, ask, require, run, text


def case(folder: Path) -> None:
    mine, sheet = folder / "mine", folder / "list.csv"
    text("roster", "init", "--mine", mine)
    rows = [f"{ask('roster', 'keygen', '--device', folder / name)['key']},{name}" for name in "abcd"]

    def enrol(*lines: str) -> int:
        sheet.write_text("\n".join(lines) + "\n")
        return run(BUILD / "bin/meshtime", "roster", "enrol", "--mine", mine, "--csv", sheet).returncode

    require(enrol(rows[0], "key,name", *rows[1:]) == 2, "a row above the header is dropped")
    require(enrol("key,name,notes", rows[0] + ',"', rows[1], rows[2] + ',"', rows[3]) == 2, "ditto marks drop rows")

    title = f"East drive: authority {'c1' * 32}"
    listed = [title, "key,name,role,place", rows[0] + ",gateway,portal", rows[1] + ",,level 2"]
    assert enrol(*listed) == 0
    text("roster", "place", "--mine", mine, "b", "level 3")
    text("roster", "gateway", "--mine", mine, "a", "--off")
    assert enrol(*listed, rows[2]) == 0
    text("roster", "seal", "--mine", mine)
    assert enrol(*listed, *rows[2:]) == 0
    first, second = ask("roster", "show", "--mine", mine)["devices"][:2]
    require((first["role"], second["place"]) == ("fixed", "level 3"), "the list undoes corrections of the draft")
