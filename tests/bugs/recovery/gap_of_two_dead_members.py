"""Wherever two members' deaths leave their gap, all beyond it are soon as tight as before."""

from pathlib import Path

from _timeline import EVENTS_S, require_recovery
from half_the_datum_dies import EVENTS, judge


def case(folder: Path) -> None:
    require_recovery(folder, EVENTS_S + 24, EVENTS, judge, seeds=range(5, 45), misses=0)
