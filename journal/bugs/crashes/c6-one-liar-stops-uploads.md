# C6: One liar stopped uploads

Found by a reviewer of the records (a model).

## How it showed

Records did not reach a sound gateway, beside forged failures, endless editions, a gateway that owned only to the last batch, or a copy that archives
refuse.

## Cause

Any failure ended a request at once, each edition started a review, taking back one's word counted as an answer, and a refused log kept its rank.

## Fix

A failure from afar only shortens the wait to a quarter. A gateway starts four reviews at once and one more each five minutes. One that takes back its
word has failed. A log that is refused twice rests, for up to five minutes. Old adverts and failures from a neighbour that was not asked are dealt
with in `src/device/net`.

## Test

In `src/device/log`: `OneLiar.*`.
