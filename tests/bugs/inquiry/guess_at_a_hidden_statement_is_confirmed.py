"""An outsider gets an excerpt of one device, and guesses rightly all that the root says of the others.

Right: nothing in the excerpt confirms the guess, or one at the list of sources.
"""

from hashlib import sha256
from pathlib import Path

from rig import ask, require, text, until
from rig.archives import uploaded
from rig.surface import mirror_once, one_gateway


def digests(statements: list[list[str]]) -> bytes:
    """The summary of their tree, as in docs/formats-archive.md."""
    if len(statements) > 1:
        half = 1 << ((len(statements) - 1).bit_length() - 1)
        digest = sha256(b"N" + digests(statements[:half]) + digests(statements[half:]))
    else:
        digest = sha256(("F" + "\t".join(statements[0])).encode())
    edges = min(int(each[1]) for each in statements), max(int(each[2]) for each in statements)
    audience = sum({4 if each[0].startswith("mine") else 2 for each in statements})
    return digest.digest() + b"".join(each.to_bytes(8, "big", signed=True) for each in edges) + bytes([audience, 0])


def case(folder: Path) -> None:
    mine = one_gateway(folder, 4)
    uploaded(mine, "secret")
    until(lambda: mirror_once(mine, folder / "mirror")[0] == 0, "the mirror")
    mine.stop()
    text("collect", folder / "disks", *mine.devices[1:], "--roster", mine.roster)
    for archive in (mine.archives[0], folder / "mirror", folder / "disks"):
        seal = archive / "seals" / ask("seal", archive)["root"]
        shown = (seal / "manifest").read_text()  # Every excerpt has it.
        lines = [each.split("\t") for each in (seal / "account").read_text().splitlines()]
        true = [each for each in lines if each[0] != "source" and each[4] == "2"]
        assert digests(true).hex() in shown
        guessed = [[each[0].split()[0], *each[1:]] for each in true]
        require(digests(guessed).hex() not in shown, f"a guess at what {archive.name} says of a device is confirmed")
        require(any(each[3] for each in lines if each[0] == "source"), "all of the sources can be guessed")
