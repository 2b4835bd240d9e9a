# A vehicle's entry could have no lead

Found by a developer (a model), by reading, while tracing why vehicles' stamps were never sent.

## How it showed

Where no gateway was in use, some of a vehicle's entries stayed on their two holders for 30 s, or 150 s on crowded air. That was so for four in twelve of those whose first lead did not answer.

## Cause

A vehicle names the lead as it asks each holder, by a hash of the two that it hopes for. If that lead failed, the hash of the new pair could name the holder that had already been told that another leads. The receipt that the vehicle passes on afterwards put that right, but it passes none unless a gateway takes uploads.

## Fix

Where no receipt will follow, a new holder is told to lead unless one that is still hoped for does. If two sign and neither was told to, one is passed the other's receipt all the same, and so leads.

## Test

`HandOver.AnEntryHasALeadThoughTheOneThatWasFirstAskedDoesNotAnswer` in `log_test`.
