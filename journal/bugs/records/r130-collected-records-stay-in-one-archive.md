# R130: What `collect` adds to a gateway's archive reaches no second one

Found by an independent tester of the clients (a model).

## How it showed

Records were collected into a gateway's archive and freed. The mine read Healthy, that gateway lost its disk, and 20 of 20 were gone.

## Cause

A gateway passed over its archive only when some archive might have shrunk, or every six hours.

## Fix

It notes each volume that somebody else has written to, and ten seconds later passes over that device's logs alone.

A new edition would have done it with no new code, but that makes every device of the mine ask about every log, and reads as a failing archive for 100 s.

## Test

`tests/bugs/host/collected_records_reach_a_second_archive.py`

## Cost

One `stat` of each volume every three seconds.
