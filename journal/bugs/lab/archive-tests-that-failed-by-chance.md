# Four of the archive's tests failed by chance

Found by full runs of the tests on a busy host.

**How it showed.** Each failed once, or now and then.

**Cause.** See the table.

| test | cause | change |
| --- | --- | --- |
| `ArchiveInterleaving` | Its power cut added whole sectors to a length that ends in a marker. That left a file 8 bytes into a page where no write had ended, with its pages lost. It is the image of an ended commit that has rotted, and must read as damage | Such a length is rounded down to its sector. Three runs of 250 seeds pass; before, two of four runs of 80 failed |
| any that parses JSON | A command that takes 10 s prints its progress, and the harness parsed both streams | Those lines alone are dropped |
| `one_device_floods_an_archive` | A slow host rightly refused part of the flood | That part is asked for again |
| `gateways_share_a_collectors_key` | It needs 46 of its 150 s, and each stamp waits for the host's disk. With that frozen for 20 and 50 s it took 65 and 121 s, as uploads resumed 45 s after the longer stall | Its disks are in memory |

**Fix.** In the tests alone.

**Test.** The same.
