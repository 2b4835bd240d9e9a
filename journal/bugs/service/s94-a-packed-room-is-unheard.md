# S94: A packed room's gateway hears from nobody

Found by an independent tester of the fixes (a model).

## How it showed

Fifty sleepers shared one channel with a gateway, as processes, with a stamp every ten seconds among them. After five minutes all were synchronized, but none had reported, and 1 stamp of 20 was archived.
In the simulator, 4 of 156 were. Among forty-one, a device that stamped every four seconds fell minutes behind.

## Cause

[S4](s4-crowds.md)'s fix rests health and bulk for about 4 s after each frame in a packed room. We logged every frame, and found four causes.

- Adverts and maps go in a cell for all, which does not wait for the rest, but they ran it up. So reports waited 40 to 60 s at each hop, and were out of date.
- Partners are chosen by number, so the way to a gateway in the same room had up to seven hops. Only a third of first frames find a sleeper's cell.
- All that the beacons had held up aimed at the first cells after them. In a busy room 13% of those were answered, and 46% at the end of the round.
- More traffic of any kind could cost one round of votes. Votes then went by two carriers for ten minutes, which alone fills the room: with that forced on, it was in holdover for 36 to 85% of the time.

## Fix

In part. All of it acts only among sleepers in a packed room on one channel. At first a liar could bring it on anywhere: see [S130](s130-a-false-crowd.md).

- A device calls a gateway that it overhears, though that is no partner.
- What goes towards a gateway, and answers, have rations of their own, which are eight times as large while the device is synchronized.
- Frames that waited for the beacons start at random in the rest of the round, but for stamps.
- Late votes take two carriers in alternate rounds. With a liar that swallows votes, the worst of five seeds is in holdover for 5% of the time, and was for 49%.
- For a minute after a stamp's frame has waited 1.5 s, a device's uploads go back to the small ration.

Each row adds to the one before. A run is lost if it is in holdover for over 3% of the time.

| fifty, a stamp in 10 s | runs | lost | with 90% archived in 120 s |
| --- | --- | --- | --- |
| before | 15 | 1 | 0 |
| no rest for reports and records | 3 | 2 | 0 |
| calls, and rations that are eased only in calm | 10 | 3 | 8 |
| frames spread, and a call given up after 12 failures | 20 | 5 | 12 |
| votes in turn, and frames spread before anybody sleeps | 20 | 0 | 15 |
| eased whenever it is synchronized | 20 | 0 | 19 |
| uploads yield to slow stamps, and stamps are not spread | 10 | 0 | 7 |

The device among forty-one was in time on 4 runs of 10, and with calls on 6. The rest came of uploads that gave way to far copies, which went with a fix of the records: it is then in time on 20 of 20.
As processes, before the last row, 49 of the fifty reported after five minutes, and no record waited.

## What it cost

We first measured only the light load. At a stamp a second, the larger ration then left 33 to 41% of stamps unissued. That is why uploads yield. On ten seeds at that load:

| | stamps not issued, of 3,239 | in the middle run | runs that lose their time | archived in 120 s |
| --- | --- | --- | --- | --- |
| before | 422 | 7 | 2 | 0 to 6% (four seeds read) |
| after | 359 | 26 | 2 | 6 to 29% |

So a usual run at that load leaves more stamps in doubt than it did, and the worst fewer. On twelve seeds of a later build, it was 318 against 494 in all, 11 against 7 in the middle run, and one run against two that lost their time.
A smaller ration for uploads, or easing it only while the window is narrow, left 5 to 63% unissued.

## What failed

Holding maps to their rest in the cells for all too lost three runs of five. With votes forced onto two carriers, a window of two or three rounds, asking before each first frame, and keeping clear of the slots of
a larger room's beacons each still lost a third of the runs or more, and never asking was worse.

## What is left

With a stamp in ten seconds, a third of twelve later seeds had only 67 to 81% archived in 120 s. At a stamp a second, most records are late. About one report in twenty is missed in each round, so `mine` often shows a device as late. Far copies keep the small ration, so they lag.

## Test

`tests/bugs/radio/packed_room_reaches_the_archive.toml`, `busy_device_in_a_full_room.toml`, `Calls.*`, `Contention.*`, `Relay.AGatewayInEarshot*` and `Relaying.InAPackedRoom*`. Open: `busy_packed_room_reaches_the_archive.py`
