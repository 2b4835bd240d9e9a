"""How often a council can close its datum once two members are dead. See journal/time/a-successor-carries-on.md.

Devices are evenly spaced, and links lose nothing. Every datum near the origin is tried, with every pair of dead
members, and with every surviving seat as a mute liar.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import combinations, product

Place = tuple[int, int]  # A tunnel, and how many devices along it. All tunnels meet at (0, 0).
Links = dict[Place, set[Place]]
DEPTH = 12
Council = tuple[int, int, int]  # Its seats, how many must back, and how many must close.


def apart(a: Place, b: Place) -> int:
    return abs(a[1] - b[1]) if a[0] == b[0] else a[1] + b[1]


def mine(tunnels: int, reach: int) -> Links:
    places = [(0, 0)] + [(tunnel, n) for tunnel in range(tunnels) for n in range(1, DEPTH + 1)]
    return {a: {b for b in places if apart(a, b) <= reach} for a in places}


def datums(links: Links, among: set[Place]) -> Iterator[tuple[Place, ...]]:
    return (four for four in combinations(sorted(among), 4) if all(b in links[a] for a, b in combinations(four, 2)))


def council_of(members: tuple[Place, ...], seats: int, links: Links) -> set[Place]:
    """The guards are those that hear most members."""
    others = sorted(links.keys() - set(members), key=lambda each: (-len(links[each] & set(members)), each[1], each))
    return {*members, *others[:seats - len(members)]}


def spread(knowing: set[Place], links: Links, sound: set[Place]) -> set[Place]:
    """Each device believes two neighbours."""
    while more := {each for each in sound - knowing if len(links[each] & knowing) >= 2}:
        knowing = knowing | more
    return knowing


def survives(cut: Place, council: set[Place], backers: int, links: Links) -> bool:
    """Whether two devices still hear enough seats, after a collapse just before that place."""
    beyond = {each for each in links if each[0] == cut[0] and each[1] >= cut[1]}
    return any(sum(len(links[each] & side & council) >= backers for each in side) >= 2
               for side in (beyond, links.keys() - beyond))


def judge(design: Council, tunnels: int, reach: int, with_liar: bool) -> Counter[str]:
    (seats, backers, needed), links = design, mine(tunnels, reach)
    tally: Counter[str] = Counter()
    for members in datums(links, links[0, 0]):
        if (0, 0) not in members:
            continue
        council = council_of(members, seats, links)
        tally["datums"] += 1
        tally["backed through any cut"] += all(survives(cut, council, backers, links) for cut in links if cut[1])
        for dead in combinations(members, 2):
            alive = council - set(dead)
            for liars in combinations(alive, int(with_liar)):
                sound = links.keys() - {*dead, *liars}
                near = {each for each in sound if links[each] & set(members)}
                heirs = datums(links, near | {each for each in sound if links[each] & alive})
                heir = set(min(heirs, key=lambda four: sum(apart(a, b) for a in four for b in members)))
                following = spread(heir, links, sound)
                closers = alive & following
                told = [spread(links[each] & following, links, following) for each in closers]
                tally["cases"] += 1
                tally["connected"] += following == sound
                tally["two members hear enough"] += sum(len(closers & links[each]) >= needed for each in heir) >= 2
                closes = sum(sum(each in knowing for knowing in told) >= needed for each in heir) >= 2
                tally["two are told of enough"] += closes
                tally["connected, but not told"] += following == sound and not closes
    return tally


def main() -> None:
    shapes = ("tunnel", 2, 4), ("junction", 3, 4), ("tunnel", 2, 3), ("junction", 3, 3)
    for design, (name, tunnels, reach), with_liar in product([(8, 5, 5), (9, 5, 6)], shapes, [False, True]):
        counts = ", ".join(f"{what} {count}" for what, count in judge(design, tunnels, reach, with_liar).items())
        print(f"{design[0]} seats, {name}, reach {reach}, {'a' if with_liar else 'no'} liar: {counts}", flush=True)


if __name__ == "__main__":
    main()
