# H326: A liar's many starts kept its neighbours busy

Found by an independent tester of the guards (a model).

## How it showed

A minute after 16,000 small logs, each neighbour used over a third of a core.

## Cause

At each turn the mover looked at every log of a lost issuer.

## Fix

It looks at about 16 of one issuer's, drawn by lot.

## Test

`tests/bugs/guards/many_starts_keep_the_neighbours_busy.py`.

## Cost

A lost issuer with hundreds of exposed logs is cleared more slowly.

## Reopened

The case then passed in two runs of the tests, and failed in a third, on a quiet machine, at 47% of a core. Each turn still drew a lot for every log. A turn now goes on from where the last ended. In fifteen runs a neighbour then used 2 to 12%.

## Reopened again

One whole run in seven failed at 40%, against a limit of 35%. The neighbours are not at rest by then: they are still making far copies of the 16,000 logs, so their share follows the host's speed. It was 17 to 30% on a shared host. Each also has up to 950 answers queued for the silent device, for two minutes, and going through that queue at every event took three tenths of its time.

`Forwarder::run` now goes through it twice where it did four times, and `has_room` once for a device's own packets. Nothing that is sent changes. Side by side, two runs took 19 and 23%, and one without the change 30%. That is a wider margin, and no cure. Dropping all answers for a stranger once one has failed would end the rest, and was not tried.
