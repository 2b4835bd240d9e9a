# One source of time counts twice, in three more ways

Found by an independent tester of the time's fixes (a model), after [the first fix](one-server-counts-as-two-feeds.md).

| how it showed | cause | fix | test, in `time/` |
| --- | --- | --- | --- |
| A server of three anchors was 18 s fast, and nobody had a time for minutes | The watch for pauses doubted one more word beside a shared server, however many shared it | It counts sources | `one_server_looks_like_a_pause.py` |
| Three servers in a chain anchored a mine 5 s from UTC | Only pairs were compared, so the two ends counted | `FeedFamilies` joins all that meet, for the survey and that watch | `chain_of_servers_counts_as_two_feeds.py` |
| Bounds on UTC missed by 250 to 590 µs | A tip that rested on one anchor bore out the other | No tip is taken for a feed that names a source | `shared_server_bends_the_bounds_on_utc.py` |

Still open, as T560: devices of 0.5 count a shared server twice, and upgraded neighbours take their word.

## Cost

Bounds on true time lose one hop's tip beside NTP anchors. A lying anchor that names two sound ones' servers makes all three count once, until it is flagged. That can unanchor a mine, but makes no answer wrong.

T560 concerned only neighbours of 0.5, which are no longer heard.
