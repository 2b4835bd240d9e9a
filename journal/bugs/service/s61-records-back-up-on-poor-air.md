# S61: Records back up on poor air

Found by measuring `working-district.toml` on poorer radios. Within 120 s, 6 to 10% of stamps reach an archive with 25% loss, 23 to 33% on four channels, and 44 to 50% with 16 neighbours.

Each piece waits for its answer at every hop, and a quarter of both are lost. Bulk also gives way to stamps, which is what got every stamp issued there.

We logged every frame of the open case. Half of the pieces in a burst are answered, and a quarter of first frames. At the gateway it is an eighth. Far copies take 45% of the frames of bulk, as so little is archived.
Then we changed each wait and limit of bulk, for the share archived within 120 s.

| change | seed 1 | seeds 2 to 5 |
| --- | --- | --- |
| none | 21% | 10 to 31% |
| bulk waits the window once, not six times | 29% | |
| no rest on poor air | 28% | |
| after failures it leaves out up to 2 cells, not 16 | 38% | 18 to 37% |
| those three together | 39% | 22 to 33%; one seed left 10 stamps unissued |
| a lost piece goes again with no question first | 25% | |
| eight tries in a burst, for which the receiver stays on twice as long | 21% | |
| the last two together | 21%; some devices lost their time | |

None comes near the 97% that is owed, and the bolder ones cost stamps or the time. The best, leaving out fewer cells, gains nine points. It was not kept, as that back-off also keeps bulk out of the way of stamps in
an accident, where we did not measure it. Sending several pieces for one answer should help, but needs another format and another inbox. That was not tried.

Open: `tests/bugs/radio/uploads_under_heavy_loss.toml`, in which 24 to 38% are in time on three seeds, since entries go ahead of their receipts. The trials above came before that.
