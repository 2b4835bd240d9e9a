# R149: After an outage, a sleeper sends nothing to an idle gateway

Found by an independent tester of the core (a model). A fix of R5 caused it.

## How it showed

Forty sleepers' cables were down for 200 s. One with a backlog then uploaded nothing for up to 13 minutes, and 69% of the stamps were archived at the end. The release had 99%.

## Cause

Uploads rested after each slow far copy while the way counted as crowded, and that rest itself made it count so. A device that sends nothing cannot learn that the gateway is idle.

## Fix

That rest is deleted. An upload gives way only for a few times the wait that it has just met itself, and for 90 s at most. See R5.

## Test

`tests/bugs/records/uploads_go_on_after_an_outage.toml`: 100% are archived in 120 s on three seeds, against 75% and 77% on two.
