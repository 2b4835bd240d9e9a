# Servers that smear a leap second are believed

Found by an independent tester of the outside formats (a model).

## How it showed

Bounds on UTC of under a millisecond were 499 and 999 ms out.

## Cause

The check left out stratum 1, and believed an id that stood for 5 s. A smear along a cosine stands still at its end.

## Fix

An id of `254.x.x.x` is also refused at stratum 1, on the day before or after a listed leap second, once it has crept, and where it spells a half or whole second.

## Cost

About one IPv6 source in 260,000 has such a digest, and is refused.

## Test

`review/smearing_gps_server_is_believed.py`; `review/end_of_a_smear_is_believed.py`; `NtpSample.NoPartOfASmearIsBelievedThatIsTenMicrosecondsOut`.
