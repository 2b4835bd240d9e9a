# The shared page takes the inner edge of each bound

The shared page chooses each edge by itself, so a client's answer stays within what `wait` assured.

Behind a cut the page once gave ±9.28 ms within an assurance of ±8.86 ms.

An answer is the overlap of a lease's interval and the cone of an earlier mark, and forecasts go by answers. The page needs straight edges, and took whichever of the two was narrower. If each gives one edge, that is wider than the overlap.
It now chooses each edge by itself.

That is exact while the margin is constant. A margin that is closing is widest at the page's start, and a cone at its horizon, so straight edges pay for both.
Shortening the horizon was rejected, as the page would then say `holdover` between two rounds. Adding a horizon's widening to every forecast was too: that is 0.6 ms, several times the usual bound.
Forecasts age the mark by a horizon only where a closing lease also holds, so they grow by no more than its margin.

In the test's first trial the page was ±1.72 ms against a forecast of ±0.99. Inner edges alone make it ±1.12, which still breaks that. The aged mark alone makes the forecast ±1.32, which does too.

Test: `Forecasting.ThePageKeepsEachFigureWhereALeaseAndAMarkEachGiveOneEdge`.
