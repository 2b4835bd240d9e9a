# S40: One lying anchor of two widens an anchored mine

Found by the sweep of mines as they are installed, seed 229.

## How it showed

One of two anchors made its links 837 µs wide. All others stayed anchored, and 900 µs wide, with group intervals of 50 µs.

## Cause

While anybody may say `anchored`, every interval holds its device's bounds on true time. With two feeds those are the hull of both.

## Fix

Open, as two promises conflict. The liar's frames are those of a sound anchor with a rough feed. A mine must be anchored by such a feed ([T34](../time/t34-rough-feed-never-anchors.md)), and is then that wide.
Refusing both would keep the mine tight, and leave every mine that is fed by NTP without UTC. No answer is wrong, the harm ends at 20 ms, and a third feed outvotes the liar.

## Test

`tests/bugs/time/lying_anchor_of_two.toml`
