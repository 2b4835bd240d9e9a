"""Scenarios in which a counter steps by less than a delay on its device's frames."""

import json
import random
from pathlib import Path

LAYOUT = Path(__file__).resolve().parents[2] / "scenarios/faults/short.csv"
SEEDS = range(1, 41)


def draw(seed: int) -> str:
    dice = random.Random(seed)
    radio, which = "", dice.random()
    if which < 0.2:
        radio = f"outward_bias_us = {dice.choice([500, 3000, 10000])}"
    elif which < 0.4:
        radio = 'bit_rate = 250000, max_frame_bytes = 116, timestamps = "mac"'
    device, delay_us, at_s = dice.randrange(3, 21), int(10 ** dice.uniform(2.7, 5.5)), dice.uniform(110, 130)
    events, which = [], dice.random()
    if which < 0.5:
        events.append(f'{{at_s = {at_s - dice.uniform(0, 20):.1f}, do = "anchor_down"}}')
    elif which < 0.75:
        device = dice.randrange(15, 21)
        events.append('{at_s = 50, do = "cut", where = ["d@440"]}')
    events.append(f'{{at_s = {at_s:.1f}, do = "link", devices = [{device}], extra_delay_us = {delay_us}, '
                  f'for_s = {dice.randrange(10, 100)}}}')
    events.append(f'{{at_s = {at_s + dice.uniform(0, 35):.1f}, do = "clock_fault", devices = [{device}], '
                  f'step_us = {int(delay_us * dice.uniform(0.05, 1))}, for_s = 1}}')
    return (f"seed = {seed}\nduration_s = 290\nsettle_s = 100\nsample_s = 1\nlayout = {json.dumps(str(LAYOUT))}\n"
            f'anchor = {{where = "portal", devices = 3}}\nradio = {{{radio}}}\nevent = [{", ".join(events)}]\n')
