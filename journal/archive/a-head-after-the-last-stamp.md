# A head after the last stamp

A gateway's archive now tells a quiet device from a buried one within 22 s on mains power, and about 70 s on batteries, where it took 8 to 30 minutes. The quiet device signs a head, and sends it. On batteries that costs 2 to 3% more bytes on the air.

## The problem

A stamp is cautioned until something shows that its device ran on for 5.5 s. An idle device signs nothing but trails, and those travel at leisure. So a live archive was wrong both ways. In a busy mine it cautioned every idle device's newest stamp (V1205). In a quiet one it had no later record to measure by, and cautioned not even a buried device's (V1204). A consumer of `events` heard of neither (V1200).

## What a head costs

`gateway-tunnel.toml`, 41 sleeping devices, 1,500 s, seeds 1 and 2. Each cell has the bytes a second that a device sends, and the median mA.

| a head follows after | a stamp from each device every 16 s | every 117 s |
| --- | --- | --- |
| never | 481, 483; 0.93, 0.99 | 275, 275; 0.73, 0.73 |
| 11 s | 524, 523; 0.98, 1.05 | 290, 285; 0.74, 0.75 |
| 60 s | 490, 491; 0.92, 1.00 | 284, 281; 0.74, 0.74 |

Eleven seconds costs a working battery 6% of its life, so batteries wait a minute. No head is signed until an archive has the stamp, so a sealed section spends nothing, and it is sent only on spare air.

## The archive's side

An archive that gateways feed measures by their notes of the time as well as by its records, which cures the quiet mine. It allows four silences in place of one: two until the head is signed, and two for its way. A collected archive keeps the 5.5 s.

The allowance is not lengthened for batteries. The caution says that nothing shows *yet* that the device ran on, which is true, and to withhold it for 70 s from a buried device's stamp would not be.

## Options that were not built

| option | why not |
| --- | --- |
| A head after 6 s | The first idea. At a stamp every 16 s, two in three would have one, against one in two at 11 s |
| Go by the health reports, at no cost | They are a gateway's word, which an inquiry cannot check |
| A signed date on the stamp's own upload, which on a battery leaves about 6 s later | Probably the cheapest. It needs a field in the request and a kind of row in the archive |
| Tell every consumer of every such caution | On batteries a quarter of all stamps would get two more lines. `--news` has them |

## Tests

`Upload.OneHeadFollows...`, and in `tests/bugs`: `inquiry/newest_stamp_of_a_buried_device_is_sound.py`, `inquiry/live_archive_cautions_a_sound_stamp.py` and `clients/follower_calls_a_buried_stamp_sound.py`.
