# One archive, and one stream

A mirror pulls from every gateway over TLS, and consumers get each event once by a cursor that they keep.

## Problem

Records ended in dozens of gateways' folders, and an archive could only be asked about spans of time. An event that is cut off arrives late, under its old time.
A trial user (a model) who polled the last ten seconds missed 45 of 398 events after one cut of 30 s, a gas alarm among them.

## Getting records off the gateways

Only the chosen design was built.

| question | chosen | against it |
| --- | --- | --- |
| Push or pull? | the mirror asks, from its cursor | a gateway that pushes must know its mirrors, and queue for a slow one |
| Who serves? | a program of its own, which takes no lock | a thread of the daemon would put TLS, and strangers' bytes, in the process that keeps the time |
| What is sent? | items, in their order of arrival | closed segments are an hour late, and each record is in two gateways' |
| Encryption | TLS 1.3, with the roster's keys in bare certificates | a handshake made of libsodium's parts would be ours to get wrong. An authority for certificates would be a second roster |
| Threads | one for each gateway, with a few turns at checking | one loop for all must not block on a commit, and 200 threads cost little |

A bookmark is saved after the commit that it passes, and adding an item twice does nothing. So a kill needs no recovery.

The first design read a gateway again whenever its archive's edition changed. But retiring a segment changes that daily, and whatever a gateway gets back after a loss arrives anew anyway.
Now only a cursor that it does not know starts it again. If something cannot be read, the mirror goes on, so that alarms do not wait for a scrub, but its saved bookmark stays there.

A gateway is believed only about how far it has itself got. Its unsigned rows and its list of sources are left behind, as a liar's could make a missing gateway look read.
How far each has got is kept in a file of bounded size. A line among the sources for each reading would have been a million lines a day.

## Exactly once

The cursor is the archive's count of items and a salt, with a place inside an entry of many stamps. The consumer keeps it, so the archive keeps nothing for anybody.

Folding tries was the hard part, as each consumer must fold alike, from any cursor.

| option | against it |
| --- | --- |
| the inquiry's rule: the earliest try stands | the earliest may arrive last, after another has been handed over |
| remember keys in memory | they are forgotten at a restart, and reading them again costs the archive's whole age |
| a row for each key, added with its entry | each commit would look for a random key in every segment |
| **the first to arrive stands, by an index that consumers share** | chosen. It is touched only for keyed stamps. The first consumer of a large archive must build it |

Doubts have no place in the order of arrival, as a roster or the lack of a record can raise one. So they are told as a state, from a judgement on another thread, and again at each start.

A tester (a model) deleted the archive's open file, and `events` printed none of 300 and exited 0. It now says so. After a zeroed page and a refill, 256 events came twice.
That cannot be prevented, as the list of what had arrived is what was lost, so it is stated and warned of.

## Figures

From `bench/mirror.py`, one run: 16 real gateways, the mirror and five consumers on two cores of a busy machine, with 5,000 lone stamps at 171 a second.

| | |
| --- | --- |
| a consumer of the mirror, behind one of a gateway's own archive: median; p99 | 22; 131 ms |
| stamps that a mirror takes from a backlog, for each second of CPU | 4,200 |
| the same for `events` | 8,800 |

A lone stamp has three signatures, at about 60 us each, so the mirror's limit is about 5,500. Each end looks for news every 20 or 25 ms; inotify would not work on a network share.
The same run with 129 gateways did not finish in 400 s on those two cores. With more, at d32729fe, one run each:

| 129 real gateways, on the mirror's own cores | stamps a second | a consumer behind, p99 |
| --- | --- | --- |
| 8 cores | 7,300 | 0.31 s |
| 32 cores | 12,900 | 0.131 s |
