# Why it is as it is

Each entry is one decision: the problem, every option that was tried with its numbers, and what failed. Its figures are
of its day, and [the manual](../README.md#documents) has today's. [bugs/](bugs/) has the cause and cure of single
bugs. `scripts/documents.py` writes this index.

## Time

- [A ceiling before the time](time/a-ceiling-before-the-time.md)
- [A claim with two instants](time/two-instants-in-a-claim.md)
- [A fault that no link shows](time/a-fault-that-no-link-shows.md)
- [A fresh look at the bound](time/a-fresh-look-at-the-bound.md)
- [A review of the design](time/design-review.md)
- [A vehicle between two liars](time/a-vehicle-between-two-liars.md)
- [Checking the leases](time/checking-the-leases.md)
- [Comparing two stamps through the links between them](time/pairs.md)
- [Eras and groups have names of 128 bits](time/naming-timescales.md)
- [Founding by a few rules](time/founding-by-few-rules.md)
- [Getting below the second-best rule](time/tips.md)
- [Groups under heavy loss](time/groups-under-heavy-loss.md)
- [Groups, certificates and votes](time/certificates.md)
- [Keeping a forecast](time/keeping-forecasts.md)
- [Lines and leases in place of certificates](time/lines-and-leases.md)
- [Margins that outlast their cause](time/margins-that-outlast-their-cause.md)
- [Naming a group](time/naming-a-group.md)
- [Never backward into a new era](time/passing-the-last-era.md)
- [Never backward, with any disk](time/never-backward.md)
- [Placing the datum, and moving it unseen](time/placing-the-datum.md)
- [Replacing a lost datum: bridges, no inherited quorum, and the middle of a loop](time/replacing-a-lost-datum.md)
- [Restarting a daemon](time/restarting-a-daemon.md)
- [Restarting for a new era](time/new-eras.md)
- [Saving the time every half minute](time/saving-every-half-minute.md)
- [Steering the rate](time/ensemble.md)
- [Surveying raw counters, not the datum's time](time/rulers-not-time.md)
- [The shared page takes the inner edge of each bound](time/the-page-keeps-forecasts.md)
- [Three faults that nothing can see are assumptions, and a gap says when it rests on one](time/gaps-that-rest-on-calendars.md)
- [Time a blackout by the edge of the calendar's tick](time/the-edge-of-the-tick.md)
- [Turning the sweep, and lines that ride it](time/turning-the-sweep.md)
- [What the mended timekeeping costs](time/cost-of-mending-the-timekeeping.md)
- [When devices speak, and which instant they claim](time/the-sweep.md)

## The air

- [Budgets for what is sent because something is late](air/budgets-for-late-traffic.md)
- [Calling sleepers before sending to them](air/calling-sleepers.md)
- [Calls that meet, and rests that were forgiven](air/calls-that-meet.md)
- [Changing slots and groups among sleepers](air/moving-among-sleepers.md)
- [How a beacon is authenticated](air/beacon-authentication.md)
- [How the radio sleeps](air/sleeping.md)
- [Late stamps in a mine's first minutes](air/the-first-minutes.md)
- [More echoes in a small frame](air/echoes-in-small-frames.md)
- [More neighbours than a beacon can serve](air/crowds.md)
- [One owner of the air](air/one-owner-of-the-air.md)
- [Rivals are counted, not guessed](air/counted-rivals.md)
- [Sharing the air by estimated rivals](air/sharing-the-air.md)
- [Spreading a group among sleepers](air/spreading-a-group.md)
- [Staying near the limit on a slow, lossy radio](air/slow-radios.md)
- [Traffic that feeds on its own lateness](air/traffic-that-feeds-on-lateness.md)
- [Trains, and queued answers](air/trains.md)
- [Vehicles that gather on a ramp](air/traffic.md)
- [Version 4 of the radio protocol](air/radio-version-4.md)
- [What the new air cost](air/what-the-new-air-cost.md)
- [Why a group could not cross a crowd](air/fronts.md)
- [Why dense mines and busy roads lost their time](air/time-is-never-starved.md)

## Records

- [A lifeline for alarms](records/a-lifeline-for-alarms.md)
- [A long life for the log](records/a-long-life-for-the-log.md)
- [A retry key names an event](records/a-retry-key-names-an-event.md)
- [A small store that is full keeps its keys](records/a-small-full-store-keeps-its-keys.md)
- [A way for every entry](records/a-way-for-every-entry.md)
- [Bytes for each stamp](records/bytes-for-each-stamp.md)
- [Carrying records on crowded air](records/crowded-air.md)
- [Getting records and health to the surface](records/reaching-the-surface.md)
- [Getting stamps clear of a fall](records/clear-of-a-fall.md)
- [Getting two receipts over a shared radio](records/copying-records.md)
- [Moving records away from a fall](records/far-copies.md)
- [No record waits in line for nothing](records/no-waiting-in-line.md)
- [One replicator, one forwarder](records/one-replicator.md)
- [Proving where a far holder lies](records/proving-where-a-far-holder-lies.md)
- [Sealed requests](records/sealed-requests.md)
- [Stamping through each interface](records/stamping-through-each-interface.md)
- [The poles of a mine](records/the-poles-of-a-mine.md)
- [Trails across a power cut](records/trails-across-a-power-cut.md)
- [Trusting the issuer less](records/trusting-the-issuer-less.md)
- [What `clear` rests on](records/what-clear-rests-on.md)
- [What a client does when a stamp gets no reply](records/client-retries.md)
- [What a record signs](records/record-format.md)
- [What an archive says that it has](records/what-an-archive-says.md)
- [Who may hold a retry key](records/who-may-hold-a-retry-key.md)

## Archives and inquiries

- [A question costs what its answer holds](archive/catalogue.md)
- [A revocation has a date on each clock](archive/a-revocation-has-a-date-on-each-clock.md)
- [All that a bundle shows is under its root](archive/all-under-the-root.md)
- [An archive is complete only up to signed heads](archive/signed-heads.md)
- [An authority that is under inquiry, or has lost its key](archive/an-authority-under-inquiry.md)
- [Auditing and tracing from an archive](archive/auditing-an-archive.md)
- [Checking a bundle by making it again](archive/checking-a-bundle.md)
- [Comparing times only on a scale that they share](archive/decision-shared-timescales.md)
- [Drawn histories of an archive](archive/drawn-histories.md)
- [Giving records up](archive/retention.md)
- [Narrowing stamps after a split](archive/narrowing-by-notes.md)
- [Nearness goes by surveyed links](archive/surveyed-neighbourhoods.md)
- [One archive, and one stream](archive/one-stream.md)
- [One arrival for each item](archive/one-arrival-each.md)
- [One judgement of a stamp](archive/judging-a-stamp.md)
- [One proof for every deletion](archive/one-proof.md)
- [Ordering the tries of an event](archive/ordering-tries.md)
- [Proving that an excerpt is whole](archive/proving-an-excerpt-whole.md)
- [Revocation goes by covers](archive/revocation-by-covers.md)
- [Segments](archive/segments.md)
- [The same cost at any age](archive/cost-at-any-age.md)
- [What clears an unread source](archive/decision-unread-parts.md)
- [Where a counter carries time](archive/decision-unbroken-counters.md)
- [Whole commits in the open file](archive/whole-commits.md)
- [Whose word an order is](archive/whose-word-an-order-is.md)

## Hosts and fleets

- [A header that states the old page size](hosts/a-header-that-states-the-old-page-size.md)
- [A manual that a newcomer can enter](hosts/the-manual.md)
- [Alarms, cells and a map in the control room](hosts/the-control-room.md)
- [Asking far devices](hosts/asking-far-devices.md)
- [Changing the voters](hosts/roster-seats.md)
- [Chips are judged together](hosts/chips-judged-together.md)
- [Dark gateways, replugged adapters and IPv6 sources](hosts/networks-that-change.md)
- [Fitting a small chip](hosts/fitting-a-small-chip.md)
- [From kernel timestamps to the counter](hosts/timestamp-conversion.md)
- [Holding the firmware image down](hosts/holding-the-image-down.md)
- [Hundreds of gateways](hosts/hundreds-of-gateways.md)
- [Joining in one visit](hosts/joining.md)
- [Keeping a client's time from running backward](hosts/never-backward-across-threads.md)
- [Leap seconds](hosts/leap-seconds.md)
- [Merging two histories of the roster](hosts/merging-rosters.md)
- [Neighbours behind a reverse-path filter](hosts/reverse-path-filtering.md)
- [One change of the roster's format](hosts/roster-for-a-fleet.md)
- [Passing on the time](hosts/passing-on-the-time.md)
- [Read every calendar chip, and find the edge of its second](hosts/calendar-chips.md)
- [Settings that cannot work](hosts/settings-that-cannot-work.md)
- [Spreading roster updates](hosts/roster-spreading.md)
- [Switches that are off by default](hosts/switches-off-by-default.md)
- [The CPU of a daemon](hosts/cpu.md)
- [The code against the specifications that it relies on](hosts/spec-review.md)
- [The roster as a mapped file with a chain of updates](hosts/roster-format.md)
- [The shared page](hosts/shared-page.md)
- [The store's layout, and what it does about damage](hosts/store-layout.md)
- [Trying upgrades with real builds](hosts/trying-upgrades.md)
- [Upgrading without a leap](hosts/upgrading.md)
- [What a gateway can tell an operator](hosts/control-room.md)
- [Which transmit timestamp is early enough](hosts/transmit-timestamps.md)
- [Zones, in place of reading places](hosts/zones.md)

## The lab

- [A late host must not change the air](lab/late-hosts.md)
- [A shared air between processes](lab/emulated-radio.md)
- [Checking a start, a first rate and a loss](lab/checking-what-a-liar-chose.md)
- [Checking from outside](lab/checking-from-outside.md)
- [Did the fixes cost the air anything?](lab/the-air-after-the-fixes.md)
- [Drawing a mine that has no coordinates](lab/drawing.md)
- [Expected failures](lab/expected-failures.md)
- [Expected failures that do not rest on a lucky seed](lab/no-lucky-seeds.md)
- [Faults of whole hosts](lab/faults-of-hosts.md)
- [Figures of earlier versions](lab/figures-of-earlier-versions.md)
- [Frames between hosts](lab/ferry.md)
- [Holding devices to "beyond a fall in a minute"](lab/following-each-record.md)
- [How the checker decides that intervals agree](lab/checker.md)
- [Judging the air on mines that it was not tuned on](lab/working-mines.md)
- [Linux hosts in the sweep](lab/linux-hosts-in-the-sweep.md)
- [Measuring 0.5](lab/figures-of-0.5.md)
- [Metering a battery in the lab](lab/metering-batteries.md)
- [One logbook for each host, and the report made afterwards](lab/process-lab-logbook.md)
- [Opponents that are heard](lab/liars.md)
- [Running one mine on many threads](lab/simulator-threads.md)
- [Six seeds with no time](lab/six-seeds-with-no-time.md)
- [Storms that judge something](lab/strict-storms.md)
- [Storms: judging a fall without having one](lab/storms.md)
- [Testing a bound that the emulated mine never strains](lab/testing-the-bound.md)
- [The baseline](lab/baseline.md)
- [The goals of a mine of processes](lab/goals-of-processes.md)
- [The obvious protocols, on the same world](lab/naive-protocols.md)
- [The promises of 0.5, checked from outside](lab/the-promises-of-0.5.md)
- [The target on real machines](lab/the-target-on-real-machines.md)
- [Two thousand new seeds on 0.5](lab/two-thousand-seeds.md)
- [What random mines found](lab/random-mines.md)
- [What the fixes of 0.6 cost](lab/what-the-fixes-of-0.6-cost.md)
- [Where the simulator's time goes](lab/simulator-speed.md)
