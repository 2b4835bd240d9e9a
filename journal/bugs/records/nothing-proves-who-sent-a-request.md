# Nothing proved who sent a request

Found by an independent tester of the guards against strangers (a model).

## How it showed

A radio with no key held alarms up for minutes with one burst, ended the holders' duty with 92 bytes, read a log, and brought a revoked key's receipts.

## Cause

The sender was a name in the packet.

## Fix

Requests are sealed: see [the decision](../../records/sealed-requests.md).

## Test

`tests/bugs/guards/one_burst_of_questions_stops_all_alarms.py` and `tests/bugs/guards/forged_word_ends_the_holders_duty.py` and `tests/bugs/guards/stranger_reads_a_devices_log.py` and `tests/bugs/guards/revoked_key_puts_sound_stamps_in_doubt.py`.

`records/stranger_ends_no_holders_duty.toml` simulates radios with no key, and then a fall.

## Cost

10 bytes on each upload, and on each request that needs a seal.
