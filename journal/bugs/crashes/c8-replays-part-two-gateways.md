# C8: Replays part two gateways

Found by a reviewer of the code (a model).

## How it showed

A third gateway replayed the first's early datagrams, and the second took its address for the first's, for good.

## Cause

A stale message still named its sender, and also overwrote the reading that was to be echoed.

## Fix

Only a fresh message names a sender. A stale one is answered at once with its own reading, so that a replay cannot come between.

## Test

`Gateway.ReplaysOnTheCableNameNoSenderAndPartNobody`
