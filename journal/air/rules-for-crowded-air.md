# The rules for crowded air, with their numbers

Each cap, ration and budget that 0.8 applies in traffic and when things are late, in one place.

[The manual](../../docs/air.md) gives the ideas, and what a user can see of them. These numbers are tuning. They were chosen in
[a budget for vehicles](a-budget-for-vehicles.md), [freight on a crowded road](freight-on-a-crowded-road.md) and [budgets for late traffic](budgets-for-late-traffic.md).

## Traffic

With timed frames on four channels or more, what a fixed device spends on vehicles' time is capped.

| a fixed device | at most |
| --- | --- |
| listens for vehicles' turns | 12 in a round. If more are due, they take turns |
| echoes them | one frame in a round, which says how many it serves |
| introduces itself | to two in a round |
| tells them news, in heavy traffic | to eight, in every other round. None rides in its turn, and they get none while a successor is awaited or passes |

Traffic is *heavy* where a device serves over 12 vehicles. Each of those then speaks only in its *main rounds*, which are two of every six, and follow from its number and uptime. It keeps to five sources, lets go of one that has not answered for 13 rounds, and calls with a greeting about three times a round. A source goes on serving it until five turns in a row are lost. Its upper edge is then two rounds older, which adds about 10 µs to its half-width.

In any traffic, a vehicle keeps its turn ten slots or more from that of every fixed device that it hears, as those listen to each other then.

## Among many vehicles

A fixed device that serves over eight vehicles is in *traffic*, and so are those vehicles. Radios are then scarce, and most calls fail. A road is *jammed* for 40 s after a hop in traffic has been slow, or a mark has told of one. Holders mark their receipts, so that vehicles know.

| | what changes |
| --- | --- |
| a vehicle's questions and reports, with timed frames on four channels or more | They take as few as one cell in 48. |
| a failed call, in traffic | It takes four to cast as much doubt on a link as one does elsewhere. |
| a relay's exposed records, in traffic | Where messages have four channels of their own, they take at least one cell in three, and a sixteenth of their rest. |
| a vehicle's stamps, in traffic | They gather for a second after the last, and two at most. Its entry goes with its lines, which a holder may lack. It asks one holder in 20 s or more what that has. |
| any entry, in traffic that is slow | It follows the last by at least 4 s, unless it is full or an alarm. |
| answers, in a jam | They gather for a second at each relay, and a slow batch is asked after later. |
| copies, in a jam | [Each entry makes one short journey](../../docs/records.md#getting-clear-of-a-fall), and the rest waits. |

## When things are late

What is sent because of lateness must not add to it, so its budget does not grow with congestion.

| sent because of lateness | its budget |
| --- | --- |
| a repeated call | It is charged like any frame, and takes as few as one cell in 6, or in 32 for records |
| a second carrier for each vote, which no liar can stop | Only when the datum's own lines show a failed round. It lasts two rounds, and ten minutes or more if the next fails too. On strained air the two carriers take turns |
| questions by other relays, which find one that swallows records | One batch in five minutes, and one more after each answer that takes under 10 s |
| a far copy of a slow upload | None on crowded air, while the way to a gateway is open |
| a call for another gateway, when an alarm has no answer | None on slow air, unless the gateway is missed or a request is turned back |
| a line that states a lease early | Members keep half of their spare lines for one that saves a lease |
| invitations and lines out of turn | 64 at once, and then one to three in five rounds, or up to eight in traffic |
| a search for a second partner | Two tried at a time, and ever more seldom |

With several channels, the time also has first call on the air. Where a lease is lacking or in danger and the time's messages are kept waiting, stamps rest three times as long, and all below them 16 times.

## Shares of the air

Rivals out of range fill the channels too. So a crowd on few channels, or a tunnel that loses its beacons, fills less. In any crowd, a class yields up to three times as much when the usual neighbour has something more pressing.

A relay whose exposed records have queued takes several shares: up to 16 on one channel, and four on four channels or more. It calls several neighbours at once, unless its rests are long.

## Copies

On crowded air:

| where | rule |
| --- | --- |
| anywhere | An entry that is on its way to a far holder is not uploaded for 30 s. A relay holds clear records for up to 30 s while exposed ones wait. |
| in a crowd, on 16 channels or more | Only one small upload is out at a time. Once uploads take 25 s, entries go to a far holder too, if that is quicker. |

On [a jammed road](#among-many-vehicles), the air cannot take every entry to a gateway that is over a fall away. So a far copy goes first, and the upload takes spare air. Entries that can still be in time go before a vehicle's that are over 40 s old. Unless it is an alarm, the other holder and the vehicle wait ten minutes, or until the jam ends, and report the entry as exposed meanwhile. A vehicle whose own hops are slow passes on no receipt, so the archive has its second witness only after that.
