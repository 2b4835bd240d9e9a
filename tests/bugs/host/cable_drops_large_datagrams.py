"""The gateways' cable passes only small datagrams. The mine is not called healthy while one archive lacks records."""

from pathlib import Path

from rig import Mine, archived, eventually, must, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0, 4])
    mine.settle()
    until(lambda: not status(mine.devices[0], "mine")["gateways_out_of_touch"], "the cable")
    must("nft", "add table ip cable; add chain ip cable narrow { type filter hook input priority 0; }; "
         "add rule ip cable narrow ip saddr 127.0.2.0/24 ip length > 1400 drop")
    labels = [f"event {number}" for number in range(60)]
    mine.stamp(2, *labels)

    def is_in_both() -> bool:
        return all(set(labels) <= set(archived(archive)) for archive in mine.archives.values())

    def is_named() -> bool:
        return any(finding["kind"] in ("archive_failing", "backlog")
                   for finding in status(mine.devices[0], "mine")["findings"])

    eventually(180, lambda: is_in_both() or is_named(), "one archive lacks the records, and nothing says so")
