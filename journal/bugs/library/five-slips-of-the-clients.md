# Python printed a range that missed UTC, and four smaller slips

Found by a tester that had not written the code (a model). The cases are in `tests/bugs/clients`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a heal, `print(answer)` was 1.3 ms from holding UTC | The half-width was put around `time`, which a slew leaves at one edge | It goes around the interval's middle | `python_prints_a_range_that_misses.py` |
| After a new era and a restart, a driver's timestamp was refused | The client noted a start only when the counter's origin rose, and an era keeps that | It notes each new boot | `Timestamps.OneFromBeforeARestartIsOfTheLastEraBeforeIt` |
| In C, a stamp in doubt had no `id`, against the header | It was dropped with the rest of the reply | It is kept | `stamp_in_doubt_has_no_id.py` |
| `locate_tremor.py` found no place once a sensor was moved | It took the newest coordinates | A sensor is left out if they differ from those that it signed under. It may have been moved before it heard of that, so neither is sure | `tremor_moves_with_a_sensor.py` |
| Python's `verify` gave no reason for a doubt | It looked only for an error | It gives the caution | `python_verify_gives_no_reason_for_a_doubt.py` |
