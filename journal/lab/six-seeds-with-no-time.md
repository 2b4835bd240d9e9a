# Six seeds with no time

All six excused seeds have a link that has faded on every channel, and only those are excused now.

`rivals_at_a_start.py` excused any six of its hundred seeds whose mine never had a time. A reviewer (a model) asked whether they really show S3's dead link.

They do. The lab's own draws give a link that has faded on every channel in just those six:

| seed | 5 | 8 | 28 | 37 | 50 | 87 |
| --- | --- | --- | --- | --- | --- | --- |
| devices | 6, 8 | 11, 12 | 0, 1 | 12, 14 | 9, 11 | 3, 5 |

Seed 5 ends in two groups, which part between 7 and 8. Device 8 hears only 7 on that side, and needs two sources. So a dead link that skips a device splits such a tunnel too. The case now excuses only these seeds.
