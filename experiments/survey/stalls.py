"""How many rounds news lags along a lossy tunnel, if beacons enclose others. See journal/air/slow-radios.md."""

import random

DEVICES = 80
REACH = 3
ROUNDS = 1500
SETTLE = 100
LOSS = 0.2
BURST = 4


def lag(enclosed: int) -> float:
    random.seed(1)
    fading: dict[tuple[int, int], bool] = {}
    heard: list[dict[int, int]] = [{} for _ in range(DEVICES)]
    total = 0
    for now in range(ROUNDS):
        for device, known in enumerate(heard):
            nearer = sorted(known.get(near, 0) for near in range(device - REACH, device))
            news = now if device < REACH else nearer[-2]
            passed = sorted({device - 1, device - 2} & known.keys(), key=lambda near: (-known[near], -near))
            for far in range(device + 1, min(DEVICES, device + REACH + 1)):
                draw = random.random()
                lost = draw > 1 / BURST if fading.get((device, far)) else draw < LOSS / (1 - LOSS) / BURST
                fading[device, far] = lost
                if lost:
                    continue
                heard[far][device] = news
                for near in passed[:enclosed]:
                    if far - near <= REACH:
                        heard[far][near] = max(heard[far].get(near, 0), known[near])
        total += now - news if now >= SETTLE else 0
    return total / (ROUNDS - SETTLE)


for count in range(3):
    print(f"{count} enclosed: {lag(count):.1f} rounds")
