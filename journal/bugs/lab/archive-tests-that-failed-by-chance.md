# Six of the archive's tests failed by chance

Found by full runs of the tests on a busy host.

**How it showed.** Each failed once, or now and then.

**Cause.** See the table.

| test | cause | change |
| --- | --- | --- |
| `ArchiveInterleaving` | Its power cut added whole sectors to a length that ends in a marker. That left a file 8 bytes into a page where no write had ended, with its pages lost. It is the image of an ended commit that has rotted, and must read as damage | That cut is drawn, and must keep all that was confirmed, in order. Only its false word of damage is let pass, as V900 |
| `attaching_a_day_takes_all_later_days` and `old_catalogue_hides_events` | By reading: a segment that happened to get a trail bore on the span, and was rightly attached. A trail reaches 60 s each way, a segment is dated by minutes, and captures may be 160 s old. They waited only 265 and 260 s | They wait 330 and 290 s. The second also stops its mine before it reads the gateway twice, and takes its span from mesh time |
| any that parses JSON | A command that takes 10 s prints its progress, and the harness parsed both streams | Those lines alone are dropped |
| `one_device_floods_an_archive` | A slow host rightly refused part of the flood | That part is asked for again |
| `gateways_share_a_collectors_key` | It needs 46 of its 150 s, and each stamp waits for the host's disk. With that frozen for 20 and 50 s it took 65 and 121 s, as uploads resumed 45 s after the longer stall | Its disks are in memory, and `shared_collectors_key_on_the_hosts_disk` runs on the host's |

**Fix.** In the tests alone.

V900's image cannot be told from a last commit that has rotted with its marker, and silence about that would hide a real loss. A commit's length in its first page would tell most such images apart, but not one whose first page is lost.

The stall was a wrong guess: the failed run's gateways logged none. With each sync delayed by 0, 30, 100 and 200 ms, that case issued 6,016 stamps in 33 s, 6,016 in 83 s, and only 4,288 and 2,432 by its limit. None was refused. So it measured the disk, and its twin limits only the time for which stamps are refused.

**Test.** The same.
