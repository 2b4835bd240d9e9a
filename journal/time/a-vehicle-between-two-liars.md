# A vehicle between two liars

A vehicle takes the third-best edge of five sources, which bears two liars and took its p99 from 97 to 104 µs.

The proof said "at most one of my sources lies". That holds for a fixed device, whose sources are its neighbourhood. A vehicle can hear two liars that share no fixed device's. It then stated 147 µs and was 3.8 ms out.

## Names prove nothing

The first idea was that a vehicle's sources must name each other as neighbours. But two liars can name each other. It takes a third device's word, and that too could be a liar's: a vehicle that hears only liars can prove nothing at all.

So some bound on their number is needed, and the tunnels give one. Whatever a vehicle hears is in reach of the fixed device before it or the one behind. That makes two at most, and the third-best edge is then right with no names.
The bound holds for one instant: within 2 s, a vehicle could pass a junction and hear a third. So the sources that it combines must all have been in reach at one instant.

## The same mistake elsewhere

| rule | for a vehicle |
| --- | --- |
| a member's word on its own counter or line needs no second | two liars could be a whole datum of two. It takes no member's word alone |
| a line is believed from two | from three |
| a tip: "if its sender lies, my best source is sound" | no tips |
| the floor's headroom, from the second-slowest neighbour | the third-slowest |
| two contradictions mean that its own clock is broken | three |
| two neighbours say that an era carried on | three |
| a raised cap on the clock's lead is kept once neighbours have held it | it falls among neighbours that do not hold it |

## What it cost

Ten vehicles on the tunnel of `field-tunnel.toml`, seed 1. Before, their p99 half-width was 97 µs. At first the shared instant was the start of a fixed window.

| neighbours that serve a vehicle | window for claims, and for lines, in s | vehicles' p99 in µs |
| --- | --- | --- |
| 4 | 2, 2 | 465 |
| 4 | 2, 5 | 51,100 |
| 4 | 4, 2 | 53,300 |
| 4 | 4, 5 | 303 |
| 4 | 6, 6 | 302 |
| 5 | 4, 5 | 136 |
| 5 | 3, 5 | 149 |
| 5 | 2, 2 | 98 |
| **5** | **whichever instant most share** | **104** |

We expected a longer window to make up for losses. It made things worse, as a new neighbour must wait out the window before it counts. One more source cured it.

But the sweep then left a vehicle in holdover for minutes, in 2 of 500 seeds, where each device has three neighbours on a side. Three seldom told it a line within one window. It now takes any instant that three share, and both seeds pass.
