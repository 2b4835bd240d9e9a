"""A quarter of all frames are lost, and a blast is fired. Every stamp is issued, and the waits are soon short again."""

from pathlib import Path

from rig import Simulation, require, require_rate, rows

WORST_SHARE = 0.25  # Of one seed, by the open bug.


def case(folder: Path) -> None:
    slow_shares = []

    def judge(mine: Simulation) -> None:
        def asked_from(seconds: int) -> list[dict[str, str]]:
            first, last = (int(mine.report["start_ns"]) + each * 10**9 for each in (seconds, 200))
            return [row for row in rows(mine.out / "stamps.csv") if first <= int(row["true_ns"]) <= last]

        mine.require_what_it_expects()
        missing = sum(not row["issued_ns"] for row in asked_from(130))
        require(not missing, f"{missing} stamps are not issued")
        slow = [int(row["issued_ns"]) - int(row["true_ns"]) > 2 * 10**9 for row in asked_from(185)]
        slow_shares.append(round(sum(slow) / len(slow), 3))

    # It runs on until the last stamp that is judged has been issued, or is in doubt.
    require_rate(Path(__file__).with_name("_stamps_under_heavy_loss.toml"), folder, range(1, 13),
                 "--set", "duration_s=225", judge=judge)
    print("slow:", *slow_shares)
    require(max(slow_shares) <= WORST_SHARE, f"a seed has more slow stamps than is known: {slow_shares}")
    require(max(slow_shares) <= 0.1,
            f"{sum(slow_shares) / len(slow_shares):.3f} of the last stamps wait over 2 s, by seed {slow_shares}")
