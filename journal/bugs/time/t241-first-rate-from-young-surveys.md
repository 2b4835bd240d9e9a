# T241: A first rate is taken from young surveys

Found by a fault test, `lab/liars_on_channels.py`.

## How it showed

A twin seemed to drag the rate by 9 ppm, on a seed that had passed in 0.5. But the mine was 24 ppm from its crystals before the twin began. Other seeds do the same in 0.5.

## Cause

Far voters gave their first poll after ten rounds, when their surveys were up to 90 ppm out, and knew it. Better polls came 20 s later. But a changed turn was no news, so the heir was founded on the first.

## Fix

A voter whose rate is in doubt by over 10 ppm waits up to 20 s, and a turn that moves by over 5 ppm is news. These are ppm from the crystals' mean, in `twin.toml` on the sleeping radio, seeds 1 to 12:

| | worst | seeds over 10 ppm |
| --- | --- | --- |
| 0.5 | 25.8 | 3 |
| a changed turn is news | 21.4 | 2 |
| voters wait | 11.4 | 2 |
| both | 7.1 | 0 |

## Cost

Eleven of those seeds are tight after 59 to 68 s, where 0.5 took 60 to 75. The one that was 25.8 ppm out takes 96 s.

## Test

`lab/liars_on_channels.py`
