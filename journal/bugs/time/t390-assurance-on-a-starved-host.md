# T390: An assurance lapses on a starved host

Found by an independent tester of clients' records under faults (a model).

**How it showed.** The daemon ran at low priority beside 24 busy programs. Within an assurance of 30 s, 36 to 60% of answers were wider or had no time.

**Cause.** By the tester's reading, the shared page reaches only about 1.1 s ahead, and a starved daemon does not renew it in time.

**Fix.** Not tried, so it is open. The tester proposed to publish the forecast in the page.

**Test.** `recorder/assurance_lapses_on_a_starved_host.py`, an expected failure.
