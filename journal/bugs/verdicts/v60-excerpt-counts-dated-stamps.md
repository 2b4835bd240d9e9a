# V60: An excerpt counts stamps that notes have dated

Found by a reviewer of the inquiry (a model).

## How it showed

An archive counted no stamp as having no time, and its excerpt three.

## Cause

The count is under the root, and notes are not. An excerpt can take off only the stamps that it holds.

## Fix

Open. To prove the lower count it would have to hold each such stamp, and with it the whole log between. The count errs towards caution.

I considered a count on its maker's word, beside the manifest. A forger could set that to zero and leave out a stamp that a note puts in the span, which is what the count is there to show.
Holding those stamps would hand on events from outside the span.

A manifest could give the counters of those stamps, and the excerpt a note that covers them. But that hands on the note's landmarks, which may be stamps from outside the span, of devices that have none in it.
It also fails wherever a start needs several notes. I did not build it.

Holding the stamps was then built, with gaps allowed between the entries of a log. The case passed. But an excerpt of a tenth of a second of `field-tunnel.toml`, in which nothing happened, then handed on 451 events from outside its span.
An excerpt is made to keep those back, so it was undone.

## Test

`tests/bugs/inquiry/excerpt_counts_dated_stamps.py`
