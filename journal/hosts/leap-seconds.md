# Leap seconds

Past the end of the list of leap seconds nothing is called UTC, with 60 days' notice.

## Problem

The built-in table converted every time, and tzdata's list was only used to doubt a feed of UTC. With a feed of TAI and a
new leap second in tzdata, `now`, `status` and `verify` were 1 s out and said "UTC is in the interval". The table had
expired half a year before, and nothing but an anchor's `status` said so.

## Options for the time after a list ends

| option | cost |
| --- | --- |
| Convert, and warn | What we had. A warning does not reach a CSV file or an NTP client |
| Widen by a second for each leap that may have come | A feed that is a second wide anchors nothing, so it is refusal with more code |
| Carry the list in the roster | Reaches devices with no network, but needs a new format and the authority's key twice a year |
| Refuse | A mine whose anchors have old tzdata loses its anchor. Mesh time goes on, and bounds on true time widen |

## Choice

Refuse, with 60 days' notice. A feed of UTC is refused too: a second's error there would put every device's TAI out, and
all anchors would share it, so no vote could find it. Dates are still shown, with no `Z` or offset.

Each thread reads the files again once a second, and keeps no file times: a package sets those to its build date. A list that
is read while it is being written could have its expiry and lack its last line, so one with a `#$` line needs its `#h` line.

A timeline that was made with an old list calls nothing UTC, and must still verify where the list is newer. So the second
verifier accepts the weaker claim for any time past the built-in list.
