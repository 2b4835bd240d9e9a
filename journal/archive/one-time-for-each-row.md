# One time for each row of a timeline

A row now prints its mesh time with that time's own width, moved only as far as a proven order needs. With feeds lost, 14% of the rows that were proven later than the one above showed an earlier time. Now none does.

## The problem

A stamp that is not anchored showed the middle of its bounds on true time. Each device widens those by itself once the feeds are lost, so their middles scatter by milliseconds while the mesh holds tens of microseconds. A stamp that was good to 61 µs said 10 ms. A tremor that was located from that column was 16 m out, against 0.16 m from the stamps' own mesh times.

## Options

| option | outcome |
| --- | --- |
| The middle of the mesh interval | Cures the case above. But a group, a counter or true time can order two rows whose intervals overlap, against their middles. The drawn test has over a hundred such rows in 6,000 |
| Make times rise down the list | Not built. The list is only the likeliest order, and can hold a row above one that is proven earlier. One wide row would also push every tight one after it |
| Compare every pair | Not built: a burst of 14,000 stamps has 10^8 |
| Sweep each clock, and repeat until nothing moves | Chosen. The result does not depend on the order of the sweeps, so the second verifier finds the same |

A time never leaves its own interval. So a liar that nobody has caught moves no other row by more than that row's width, and a half-width at most doubles. Orders that only notes or trails prove are kept between adjacent rows.

## The `utc` column

It could have stayed the middle of the bounds on true time, with a width of its own. But that runs backward too, and a program that reads `utc` with `half_width_ns` would have got a tight wrong answer. It is now the row's time where that much is proven, and otherwise empty. The bounds keep their columns, and the hull of their offsets is stated once.

The first rule was too strict, and two older tests showed it. While the mine is slewed to its feeds, a stamp's bounds on true time were 51 µs and its interval 9.6 ms, so the row lost a good time. Bounds that lie inside the interval now take its place. And in a part that a fall had cut off, `utc` went empty. A row is now widened to hold its bounds on true time if that at most doubles it.

**Test.** `Timeline.NoTimeContradictsAProvenOrderAndEachHoldsItsOwnInterval`, and `inquiry/timeline_runs_backward.py`.
