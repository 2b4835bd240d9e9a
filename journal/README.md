# Why it is as it is

Each entry is one decision: the problem, every option that was tried with its numbers, and what failed. Its figures are
of its day, and [the manual](../README.md#documents) has today's. [Single bugs](bugs/README.md) have an index of their
own.

`scripts/documents.py` writes this index from each entry's title and first paragraph, which gives the result. A decision
stands unless its entry has a paragraph that begins with `**Status:**`. Add one when you replace it.

## Time

| decision | result | today |
| --- | --- | --- |
| [A ceiling before the time](time/a-ceiling-before-the-time.md) | A device whose disk fails gives the time only while working disks within four hops can save it. | Stands. |
| [A claim with two instants](time/two-instants-in-a-claim.md) | One rate in each claim lets its lower edge be a round fresher, which took 164 µs to 146 with no longer beacons. | Stands. |
| [A fault that no link shows](time/a-fault-that-no-link-shows.md) | No baseline outlives a minute, and older bounds widen by the slip, which cured all 11 failing cases of 40 for up to 4% of width. | Stands. |
| [A fresh look at the bound](time/a-fresh-look-at-the-bound.md) | Holding the proof against the code found six gaps that the sweep had missed, and all were closed. | Stands. |
| [A review of the design](time/design-review.md) | A review found about a dozen pieces of logic written twice or misplaced, and left the judges' copies apart on purpose. | Stands. |
| [A successor carries on](time/a-successor-carries-on.md) | A successor that fits one beacon, and a council of nine that ends the old lease, should make a mine tight about 20 s after it loses its datum. | Not in the product. It was [built and measured once](time/what-forks-gave.md), and that code was lost. [The fork alone](time/forks-without-councils.md) is kept as a patch. The models and the evidence's fields remain. |
| [A vehicle between two liars](time/a-vehicle-between-two-liars.md) | A vehicle takes the third-best edge of five sources, which bears two liars and took its p99 from 97 to 104 µs. | Stands. |
| [Checking the leases](time/checking-the-leases.md) | Reading found six faults in the leases. Models and random tests found no wrong answer that it had missed, and now guard the rules. | Stands. |
| [Comparing two stamps through the links between them](time/pairs.md) | A survey from one issuer through the logged trails bounds a nearby gap to 15 to 49 µs, where intervals give about 300. | Partly replaced: that gap [stands beside the proven one](../docs/pairs.md), and no order rests on it. |
| [Eras and groups have names of 128 bits](time/naming-timescales.md) | Eras and groups are compared by names of 128 bits, which a record's roster and charter give with no new field. | Stands. |
| [Forks without councils](time/forks-without-councils.md) | A fork gathers a plain road of 50 hops in 13 to 17 s, for 19. But it was worse than today's successor in a sealed part with aftershocks, where 44% of stamps were tight for 54%, and at 20% loss. So it was left out. | Not in the product. The code is [a patch](../experiments/succession/README.md#forks), with its docs, tests and liar. |
| [Founding by a few rules](time/founding-by-few-rules.md) | Every member of a new datum needs its own cause and takes the middle of its neighbours' times, so no liar chooses the start. | Stands. |
| [Getting below the second-best rule](time/tips.md) | The best source counts if a second route of two hops bears it out, which took 124 µs to 106 for 5 bytes. | Stands. |
| [Groups under heavy loss](time/groups-under-heavy-loss.md) | Prompt lines and votes in convoy keep a lease at 25% loss, at 338 to 375 µs against a goal of 330. | Partly replaced: [budgets](air/budgets-for-late-traffic.md) limit the doubling of votes. |
| [Groups, certificates and votes](time/certificates.md) | A group is one fixed datum, and polls come before binding votes. Its time was renewed by signed certificates. | Partly replaced: [lines and leases](time/lines-and-leases.md) took the certificates' place, and kept groups, polls and landmarks. |
| [Hold each vote to the chip's measured course](time/blackouts-on-two-crystals.md) | A voter saves how its chip runs against its counter and checks each vote against that, which took Linux daemons from 418 and 447 s after a blackout with no feed to at most 226. | Stands. |
| [Keeping a forecast](time/keeping-forecasts.md) | A forecast is given only as far as its evidence keeps every earlier one, which mended all 82 mines that broke one. | Stands. |
| [Keeping a pause that chips have shown](time/keeping-a-pause.md) | A finding of a pause is told as a mesh time that may have passed. Two such words bind a device, which passes that on and refuses any bounds that leave it out. In a tunnel of twelve daemons with three chips, all twelve now know of a pause within 10 s, where five did and then forgot. | Stands. |
| [Lines and leases in place of certificates](time/lines-and-leases.md) | Members state lines in their beacons and voters grant leases of 62 s, so nothing waits for agreement or floods signatures. | Partly replaced: the lease is [47 s while a member is missing](time/founding-by-few-rules.md), and [undertakings end](time/margins-that-outlast-their-cause.md). |
| [Margins that outlast their cause](time/margins-that-outlast-their-cause.md) | An undertaking ends after ten minutes and voters vouch for each other, so a long blackout leaves no margin. | Stands. |
| [Naming a group](time/naming-a-group.md) | Devices know a group by 128 bits, as a founder could find two groups with one name of 63. | Partly replaced: [answers now show all 128](time/naming-timescales.md). |
| [Never backward into a new era](time/passing-the-last-era.md) | A new era starts at most 30 s behind the last, and a device in doubt waits that out. | Partly replaced: the time is now [saved every half minute](time/saving-every-half-minute.md). |
| [Never backward, with any disk](time/never-backward.md) | A device never leads mesh time by more than a cap, and waits that long at each start, which works with an empty disk. | Stands. |
| [Placing the datum, and moving it unseen](time/placing-the-datum.md) | All devices change datum at one stated instant, which took a cut-off side from up to 263 s to 16 s to be one group. | Partly replaced: [the sweep now turns as the heir arrives](time/turning-the-sweep.md). |
| [Replacing a lost datum: bridges, no inherited quorum, and the middle of a loop](time/replacing-a-lost-datum.md) | Bridges and founding where rivals meet make a district tight about 28 s after it loses its datum, and 70 s mine-wide. | Stands. |
| [Restarting a daemon](time/restarting-a-daemon.md) | Evidence in shared memory dates captures across a restart, and an answer spans both groups in a hand-over, so restarts cost about 10 µs. | Stands. |
| [Restarting for a new era](time/new-eras.md) | For a new era the device builds all its parts anew, just as after a power cut. | Stands. |
| [Saving the time every half minute](time/saving-every-half-minute.md) | The time is saved every 30 s and its ceiling is never lowered, for about 100 MB of writes a day. | Stands. |
| [Steering the rate](time/ensemble.md) | Votes set the mine's rate in open loop, each capped at 1.8 ppm from the median, so a day of lying moved it by 0.71 ppm. | Stands. |
| [Surveying raw counters, not the datum's time](time/rulers-not-time.md) | Devices survey the four members' raw counters and take the median last, as only a raw counter has known ratings. | Stands. |
| [The shared page takes the inner edge of each bound](time/the-page-keeps-forecasts.md) | The shared page chooses each edge by itself, so a client's answer stays within what `wait` assured. | Stands. |
| [Three faults that nothing can see are assumptions, and a gap says when it rests on one](time/gaps-that-rest-on-calendars.md) | A record carries a seam, so that a gap across a blackout says when it rests on real-time clocks. | Partly replaced: [chips](hosts/chips-judged-together.md) and feeds now show most pauses, and the rest count as bugs. |
| [Time a blackout by the edge of the calendar's tick](time/the-edge-of-the-tick.md) | Finding the real-time clock's tick to a millisecond took a simulated blackout with no feed from an hour to 82 s. | Partly replaced: undertakings [no longer spread without end](time/margins-that-outlast-their-cause.md), and a chip with its own crystal [costs less](time/blackouts-on-two-crystals.md). |
| [Turning the sweep, and lines that ride it](time/turning-the-sweep.md) | A new group keeps or mirrors the old order of beacons, and a first sweep follows the invitations: tight in 48 s, from about 60. | Stands. |
| [What forks and councils gave](time/what-forks-gave.md) | With forks, and vehicles as clients, 79% of the rockburst's first minute of stamps were tight in their group, against 50%. Recovery took 80 s, where 30 were wanted. | Not in the product. The code was on a branch that was lost before it was merged, so there is no patch, and these figures cannot be repeated. They are from notes that were taken at the time. |
| [What the mended timekeeping costs](time/cost-of-mending-the-timekeeping.md) | The fixes of 0.4 cost up to 7 µs of half-width and up to 4% of current. | A measurement of its day. |
| [When devices speak, and which instant they claim](time/the-sweep.md) | Beacons go out in order of depth, which gave 130 µs where random slots gave 230. Pings lost on rough radios. | Partly replaced: a claim now has [two instants](time/two-instants-in-a-claim.md), and [the sweep is laid differently](time/turning-the-sweep.md). |

## The air

| decision | result | today |
| --- | --- | --- |
| [A budget for vehicles](air/a-budget-for-vehicles.md) | A fixed device now spends a bounded part of each round on vehicles' time. Behind a trunk road with 230 vehicles the far end has 176 to 203 µs, against 175 to 179 with none, and a vote takes half a second a hop in place of three. Only 71 to 83% of those vehicles are tight, where 95% was wanted. | Stands. |
| [A relay's share, and a vehicle's chores](air/a-relays-share.md) | A relay calls several neighbours at once and takes shares by its backlog, which took late stamps from 829 to 150 in aftershocks and from about 350 to 5 on one channel. A vehicle's chores back off. | Stands. |
| [A successor among an accident's stamps](air/a-successor-among-stamps.md) | A successor's edge now demands the air in tunnels too, and orphans are not told the time of dead feeds. In a sealed part with aftershocks, 44 to 47% of the stamps are tight in their group, for 32 to 36%. A plain road gains nothing, and a tighter sweep was left out, as it slows a cold start. | Stands. |
| [Alarms that flooded the air](air/alarms-that-flooded.md) | A late alarm no longer calls for another gateway while the air is slow and its way seems open. On a dense level with four channels, trials of that took unissued stamps from 791 and 1,293 of 1,660 to about 400, and alarms arrive sooner. | Stands. |
| [Budgets for what is sent because something is late](air/budgets-for-late-traffic.md) | Each rule that sends because something is late has a budget, which took a crowded junction from 38% of stamps clear in time to 80% or more. | Stands. |
| [Calling sleepers before sending to them](air/calling-sleepers.md) | A short call before each train halved a stamp's wait. Nothing helped in a blast. | Replaced by [one owner of the air](air/one-owner-of-the-air.md), which kept the calls. |
| [Calls that meet, and rests that were forgiven](air/calls-that-meet.md) | Wide cells at gateways and longer rests on few channels took a dense level from 23 witnessed stamps a second to 35. | Stands. |
| [Changing slots and groups among sleepers](air/moving-among-sleepers.md) | A device claims a slot before it moves its turn, and names a new group by a check: a cold start went from 2,569 µs to 222. | Stands. |
| [Finishing bursts, and drawing lots](air/bursts-and-lots.md) | Finishing a burst doubles what a gateway takes, but doubles the wait for a stamp too. Lots harm crowded junctions and vehicles. Neither is in the product yet. | Stands. |
| [Freight on a crowded road](air/freight-on-a-crowded-road.md) | In a jam each entry makes one short journey and all else waits. That took `busy-road.toml` from 1,300 late stamps to at most 27. A road with five vehicles for each device still cannot carry their stamps clear in time. | Stands. |
| [How a beacon is authenticated](air/beacon-authentication.md) | A MAC for each neighbour replaces the signature, so a beacon fits one frame: 92 µs and 1.07 mA, against 163 and 1.51. | Stands. |
| [How the radio sleeps](air/sleeping.md) | Short, frequent listening windows took the median device from 5.15 mA to 1.07. | Partly replaced: [each device's own cells](air/one-owner-of-the-air.md) took the place of shared windows. |
| [Late stamps in a mine's first minutes](air/the-first-minutes.md) | No trial got a mine's first stamps clear in time without costing its time, so none was kept. | Stands. |
| [Leaner calls](air/leaner-calls.md) | Most special cases in sharing the air are gone, and records now finish their bursts. With leaner batches too, a gateway takes 49, 18 and 10 stamps a second on 16, 4 and 1 channels, where it took 27, 10 and 5. Lots in place of rests, staggered calls and staying alert gained nothing, and are not in. The code did not shrink. | Stands. |
| [More echoes in a small frame](air/echoes-in-small-frames.md) | Shorter echoes make room for eight partners, which took a crowd from 228 µs to 101. | Stands. |
| [More neighbours than a beacon can serve](air/crowds.md) | A device in a crowd exchanges time only with the partners nearest in number, so 16 neighbours no longer stop the time. | Partly replaced: small frames now serve [eight partners](air/echoes-in-small-frames.md), not six. |
| [One owner of the air](air/one-owner-of-the-air.md) | One layer schedules all traffic, with cells and channels by each device's own uptime. The rival never synchronized on the working radio. | Partly replaced: [trains](air/trains.md) and [counted rivals](air/counted-rivals.md) took the place of its transfers and back-off. |
| [Rivals are counted, not guessed](air/counted-rivals.md) | Beacons state what each device has waiting, and senders rest by that count. Ten of twelve new small mines then served. | Stands. |
| [Sharing the air by estimated rivals](air/sharing-the-air.md) | A back-off by estimated rivals beat fixed turns, but left one channel worse than before. | Replaced by [counted rivals](air/counted-rivals.md). |
| [Spreading a group among sleepers](air/spreading-a-group.md) | Seven cures took an heir's crossing of 40 sleeping hops from 45 s to 13.5, and holdover from 29% to none. | Partly replaced by [one owner of the air](air/one-owner-of-the-air.md) and [turning the sweep](time/turning-the-sweep.md). |
| [Staying near the limit on a slow, lossy radio](air/slow-radios.md) | Beacons that enclose a neighbour's took a slow, lossy radio from 12 to 19 times its limit to about 4. | Stands. |
| [The rules for crowded air, with their numbers](air/rules-for-crowded-air.md) | Each cap, ration and budget that 0.8 applies in traffic and when things are late, in one place. | Stands. |
| [The time on a busy road](air/the-time-on-a-busy-road.md) | Three small changes give the fixed devices of a crowded road their time back after the datum is lost. They act only where a device serves over eight vehicles. | Stands. |
| [Traffic that feeds on its own lateness](air/traffic-that-feeds-on-lateness.md) | Three rules send more when something is late, and changing one at a time cured none. | Replaced by [the budgets](air/budgets-for-late-traffic.md). |
| [Trains, and queued answers](air/trains.md) | Up to twelve pieces share one answer, which raised a tunnel from 7.6 witnessed stamps a second to 9.1. | Stands. |
| [Two neighbours in one slot](air/two-in-one-slot.md) | A device that has too few neighbours to join the sweep beside it now tries another slot, after 64 rounds and then ever more seldom. Before, it could stay without the time for good. | Stands. |
| [Vehicles as clients](air/vehicles-as-clients.md) | As clients of the fixed devices, vehicles drew 1.7 mA in place of 5, and 98% of their stamps in the rockburst were issued. But they waited longer, and only 63% were clear of a fall in a minute. | Not in the product. The code was on a branch that was lost before it was merged, so there is no patch, and these figures cannot be repeated. They are from notes that were taken at the time. |
| [Vehicles that gather on a ramp](air/traffic.md) | Serving vehicles in a frame of their own keeps fixed devices tight among five vehicles each, though only 56 to 82% of the vehicles are. | Stands. |
| [Version 4 of the radio protocol](air/radio-version-4.md) | All of 0.4's changes to the frames went into one version, which narrowed intervals and made the median stamp a sixth slower. | Replaced by the frames of 0.5, with [trains](air/trains.md) and [two instants in a claim](time/two-instants-in-a-claim.md). |
| [What the new air cost](air/what-the-new-air-cost.md) | Trains and the first back-off made five cases worse, and showed that one seed near its limit proves nothing. | A measurement of its day. |
| [Why a group could not cross a crowd](air/fronts.md) | The edge of a spreading group demands the air for time, which doubled how far a group gets in a crowd. | Stands, and tunnels now [have fronts too](air/a-successor-among-stamps.md). |
| [Why dense mines and busy roads lost their time](air/time-is-never-starved.md) | Dense mines lost their time for want of room for echoes. Encores, and links that bear gaps, took a level from 2,640 µs to about 270. | Stands. |

## Records

| decision | result | today |
| --- | --- | --- |
| [A backlog among restarts](records/a-backlog-among-restarts.md) | Restarts stall a backlog because the mine then seeks its lease, and records stand back for that. Three ways to keep them moving gained nothing, so R1910 is open. | Stands. |
| [A cut of 96 hours](records/a-cut-of-96-hours.md) | Two neighbours with disks of 16 GiB now hold ten stamps a second for 180 hours, where they held 39, and more neighbours fill together. A backlog drains no faster, flash writes still creep, and a daemon still writes 65 to 85 times what it stores for a lone stamp. | Stands. |
| [A lifeline for alarms](records/a-lifeline-for-alarms.md) | An alarm calls for any gateway that works, and crosses 70 hops in at most 26 s where it took minutes. | Stands. |
| [A long life for the log](records/a-long-life-for-the-log.md) | A property test takes eight logs through 25 faults in turn, and found three bugs. | Partly replaced: a key [may now have two stamps](records/a-retry-key-names-an-event.md). |
| [A retry key names an event](records/a-retry-key-names-an-event.md) | A device catches up for at most 12 s and then logs the event, and inquiries fold its tries. That removed 2,600 lines. | Stands. |
| [A small store that is full keeps its keys](records/a-small-full-store-keeps-its-keys.md) | A full store refuses stamps rather than drop its last 4,096 retry keys. | Stands. |
| [A stamp that may be a retry says so](records/a-stamp-that-may-be-a-retry.md) | A device that cannot rule out an earlier try now signs that, and readers prove only that such an event came no later than its stamp. That closed three false verdicts with no new version of the record. A retry also waits for a holder in reach, which closed three ways to a second stamp. | Stands. |
| [A way for every entry](records/a-way-for-every-entry.md) | One function gives every exposed entry a way to one of the mine's furthest ends, so none is left unsent. | Partly replaced: [a map](records/one-map-of-the-tunnels.md) now picks the ends. |
| [Bytes for each stamp](records/bytes-for-each-stamp.md) | Chained receipts and rounded evidence halved an uploaded stamp to 202 bytes, and raised capacity by a third. | Stands. |
| [Carrying records on crowded air](records/crowded-air.md) | Lateness must add no traffic. With leaner entries, that took a gateway's tunnel from 14 witnessed stamps a second to 25. | Stands. |
| [Getting records and health to the surface](records/reaching-the-surface.md) | Signed adverts with a hash chain lead records and health to gateways, and the cable brings the second archive. | Partly replaced: [one replicator](records/one-replicator.md) carries the records. |
| [Getting stamps clear of a fall](records/clear-of-a-fall.md) | What is owed is worked out from what holders last said, by one table of rules, and a dead end then lost no old stamps. | Partly replaced: a far holder's place must now [be proven](records/proving-where-a-far-holder-lies.md). |
| [Getting two receipts over a shared radio](records/copying-records.md) | Gathering stamps into few entries is what counts in a blast, and a stamp with two silent holders is in doubt. | Replaced by [one replicator](records/one-replicator.md). |
| [Moving records away from a fall](records/far-copies.md) | Two receipts come from the furthest neighbours, and a far copy goes through relays that keep nothing. | Replaced by [one replicator](records/one-replicator.md) and [the rules for getting clear](records/clear-of-a-fall.md), which kept both ideas. |
| [No record waits in line for nothing](records/no-waiting-in-line.md) | Traces found eleven waits that were no lack of capacity, and curing them took a dense level to 37 witnessed stamps a second. | Stands. |
| [One ledger of dated statements, and one assessment](records/ledger.md) | Reports and the sender now draw on one pure function, `assess`, and an archive counts only while its word is recent. A destroyed gateway makes nothing clear after 25 s, where it did for 100 s, ten minutes or six hours. Its stamps are copied again within three minutes, where that took twelve. No stored format changed. | Partly replaced by [one meaning of clear](records/one-meaning-of-clear.md), which dates holders' words too, and gives a client none from before its request. |
| [One map of the tunnels](records/one-map-of-the-tunnels.md) | Far holders are chosen and proven from one map, made of the survey or of neighbours' signed lists. With a refusal believed, that took the aftershocks' late stamps from 6,441 and 5,509 to 2,107 and 1,499, and unsurveyed junctions can now be proven. | Stands. |
| [One meaning of clear](records/one-meaning-of-clear.md) | `assess` alone says what is clear, given the freshness that its user needs. Every word about a copy has a speaker and a date. No stored format changed, and devices of 0.7 ignore what was added to the radio. | Stands. |
| [One replicator, one forwarder](records/one-replicator.md) | Entries move by one exchange and one forwarder, and nothing is erased without asking the archives again. | Stands. |
| [Proving where a far holder lies](records/proving-where-a-far-holder-lies.md) | A far copy counts only by the survey, or by two walks that prove a plain tunnel. | Replaced by [one map of the tunnels](records/one-map-of-the-tunnels.md), but for the doubt of a survey. |
| [Relays that never make each other wait](records/relays-that-never-wait.md) | A full relay now turns a request back, where it used to refuse its neighbour's frames. That ended a deadlock at falls, and took a buried gateway's late stamps from 822, 743 and 32 to 94, 24 and 24. | Stands. |
| [Sealed requests](records/sealed-requests.md) | A request carries a 10-byte MAC from end to end, so no stranger can make one in a device's name. | Stands. |
| [Stamping through each interface](records/stamping-through-each-interface.md) | The command is ten times slower than the libraries on a batch, as it syncs each file. Overlapping those gained 15%. | Stands. |
| [The floor of a stamp's bytes](records/the-floor-of-a-stamps-bytes.md) | A stamp's bytes on the air cannot be halved while its record comes back byte for byte: three quarters of them are signatures and digests. One range-coded stream took a third off the rest, which is 10 to 17% of the whole. A gateway now checks one signature for a run. | Stands. |
| [The poles of a mine](records/the-poles-of-a-mine.md) | The issuer picks two holders a fall apart from the survey, which took a short loop from up to 243 late stamps to none. | Partly replaced: [one map](records/one-map-of-the-tunnels.md) now chooses every far holder. |
| [Trails across a power cut](records/trails-across-a-power-cut.md) | Trails are saved unsigned every 20 s, and the next start signs them. | Stands. |
| [Trusting the issuer less](records/trusting-the-issuer-less.md) | A receipt states its holder's own bounds and the reading's age, which limits how far an issuer can move a stamp. | Stands. |
| [Turns of alarms](records/turns-of-alarms.md) | Alarms that have waited go four batches at a time, and only silence counts against a gateway. The last of 75 arrives 9 s after a heal, where it took 124. | Stands. |
| [Waits and second journeys](records/waits-and-second-journeys.md) | Late stamps of fixed devices were waiting, or travelling twice. Curing that ended the losses in a fall within the stated capacity, and took `aftershocks` to an eighth of its late stamps. A dense panel's fell only by half, as its first minute's air belongs to the time. | Stands. |
| [What `clear` rests on](records/what-clear-rests-on.md) | A far holder proves its copy when a client asks, and silence gives null. | Partly replaced: a client is now told only [what is said after it asks](records/one-meaning-of-clear.md), and with no survey the reports go by [lists of neighbours](records/one-map-of-the-tunnels.md). |
| [What a client does when a stamp gets no reply](records/client-retries.md) | The library resends only events that have a retry key, and reports the rest as in doubt. | Partly replaced: a resent event is [no longer refused](records/a-retry-key-names-an-event.md) after a restart. |
| [What a record signs](records/record-format.md) | One COSE signature covers a whole batch with its evidence, and only the choice of stamp is unsigned. | Stands. |
| [What an archive says that it has](records/what-an-archive-says.md) | An archive states which receipts it lacks and a digest of its entries, so that a lost receipt or a fork shows. | Partly replaced: trails [no longer wait in memory](records/trails-across-a-power-cut.md). |
| [What the sender does when the air is short](records/fewer-entries.md) | A battery seals at most one entry a second while its exposed entries wait for crowded air. That takes the aftershocks' late stamps from 1,171 and 1,812 to 164 and 353, and saves current. One refusal now ends trust in a gateway. Five other changes to the sender gained too little, or nothing, by themselves. | Stands. |
| [Who may hold a retry key](records/who-may-hold-a-retry-key.md) | A device with an empty disk waited for all that might hold its keys, which left bugs that no rule could cure. | Replaced by [a retry key names an event](records/a-retry-key-names-an-event.md). |

## Archives and inquiries

| decision | result | today |
| --- | --- | --- |
| [A copy is given up only to storage that is other, lasting and meant](archive/giving-up-a-copy.md) | Each archive and shelf has an identity inside it, and whoever gives copies up remembers those that it has given to. With the file system's own answers, that replaces the notes of mount points. Nine kinds of wrong storage are now refused by all four jobs that give copies up. The price is one command, `segments confirm`, after a move to another disk. | its rule of what is meant was replaced by [one confirmation of each keeper](archive/confirmed-keepers.md). |
| [A full disk is freed from files that are already there](archive/full-disks.md) | Retiring now writes into spare files whose blocks were set aside, and a store on btrfs is rewritten in place. Full ext4, XFS and btrfs disks can then be freed, by root or by the service's user. Version 0.6 failed on all three. | Stands. |
| [A head after the last stamp](archive/a-head-after-the-last-stamp.md) | A gateway's archive now tells a quiet device from a buried one within 22 s on mains power, and about 70 s on batteries, where it took 8 to 30 minutes. The quiet device signs a head, and sends it. On batteries that costs 2 to 3% more bytes on the air. | Stands. |
| [A question costs what its answer holds](archive/catalogue.md) | An index in the user's cache took a timeline of ten seconds from 166 s of processor to 2. | Stands. |
| [A revocation has a date on each clock](archive/a-revocation-has-a-date-on-each-clock.md) | A revocation was dated on three clocks, and a record held only against its own. | Replaced by [covers](archive/revocation-by-covers.md). |
| [All that a bundle shows is under its root](archive/all-under-the-root.md) | Findings are leaves under the seal's root, and both verifiers derive every other byte of a bundle. | Stands. |
| [An archive is complete only up to signed heads](archive/signed-heads.md) | Each issuer signs the length of its log, and whatever may lie past that is named as an open tail. | Stands. |
| [An authority that is under inquiry, or has lost its key](archive/an-authority-under-inquiry.md) | A spare key can only name a successor, and a revocation spared records that were witnessed or sealed before it. | Partly replaced: [covers](archive/revocation-by-covers.md) now decide which records stand. |
| [Auditing and tracing from an archive](archive/auditing-an-archive.md) | An audit takes two passes over each log, and a trace works bounds out again from links alone. | Partly replaced: [segments](archive/segments.md) took the place of a store for each issuer. |
| [Checking a bundle by making it again](archive/checking-a-bundle.md) | The second verifier works out every cell of a bundle again, and compares the texts. | Stands. |
| [Comparing times only on a scale that they share](archive/decision-shared-timescales.md) | Two times are compared only on a scale that both have, and the answer may be unknown. | Stands. |
| [Copies are given up only to a keeper that was confirmed](archive/confirmed-keepers.md) | An operator confirms each archive or shelf once, and that holds for one folder on one disk. It replaces the guesses at whether a folder looks like a mount point. `Keepers::admit` decides for `retire`, relief and both kinds of `collect`. The price is one command before a first job. | Stands. |
| [Drawn histories of an archive](archive/drawn-histories.md) | Whole programs play drawn histories on a disk that knows what was synced, which found five faults that scripts had missed. | Stands. |
| [Giving records up](archive/retention.md) | Each of four commands that give a copy up must leave the record elsewhere, and leave word of that. | Stands. |
| [Hindsight time](archive/hindsight-time.md) | Both sides of a split now share one clock, on which 69 to 86% of the open side's accident stamps are tight, from 37 to 38%, and the sealed side's p99 is 2.1 to 2.6 ms, from 12 ms, but 9.7 ms on one seed of three. The records cannot give 95%. | Stands. |
| [Narrowing stamps after a split](archive/narrowing-by-notes.md) | Notes tie both sides' stamps to the ends of a split, and order 98% of pairs within 10 s, from 75%. | Stands. |
| [Nearness goes by surveyed links](archive/surveyed-neighbourhoods.md) | Two receipts count together only if the signed survey puts their signers in one neighbourhood. | Stands. |
| [One archive, and one stream](archive/one-stream.md) | A mirror pulls from every gateway over TLS, and consumers get each event once by a cursor that they keep. | Stands. |
| [One arrival for each item](archive/one-arrival-each.md) | Each item keeps one place in the order of arrival through losses and merges, so cursors neither skip nor repeat. | Stands. |
| [One judgement of a stamp](archive/judging-a-stamp.md) | The audit's pass over a log is the one judge of a stamp, and no command orders one that is in doubt. | Partly replaced: [a lone accuser](archive/surveyed-neighbourhoods.md) may give only a caution, and lateness has one [from 20 s](archive/whose-word-an-order-is.md). |
| [One proof for every deletion](archive/one-proof.md) | One function proves a copy, by syncing it and reading it from the disk, before any command gives another up. | Stands. |
| [One time for each row of a timeline](archive/one-time-for-each-row.md) | A row now prints its mesh time with that time's own width, moved only as far as a proven order needs. With feeds lost, 14% of the rows that were proven later than the one above showed an earlier time. Now none does. | Stands. |
| [Ordering the tries of an event](archive/ordering-tries.md) | An event's tries are ordered only where that is proven, and an excerpt carries what the judgement read. | Stands. |
| [Orders without a chain](archive/orders-without-a-chain.md) | Each order in a timeline now rests on its two rows alone, so no third device can turn it. A simulated accident lost six of its 35 million orders, and takes as long as before. | Stands. |
| [Proving that an excerpt is whole](archive/proving-an-excerpt-whole.md) | Each device's hash tree carries the hull of its times, which proves that nothing in a span was left out. | Stands. |
| [Revocation goes by covers](archive/revocation-by-covers.md) | The authority signs which entries of a revoked device it still trusts, and no clock decides. | Stands. |
| [Segments](archive/segments.md) | One open file takes every device's rows and is closed into segments, which took a gateway from 200 entries a second to about 3,000. | Partly replaced: the open file is [a plain log](archive/whole-commits.md), not SQLite. |
| [The same cost at any age](archive/cost-at-any-age.md) | With 22 million stamps every goal is met, but a question still costs a little for each segment. | Stands. |
| [The stream gives the timeline's verdicts](archive/one-verdict-for-every-reader.md) | `events` now asks the class that `timeline` asks, for each line's name, caution and doubt, and tells of later doubts by default. A follower still hands over a new event without waiting for the archive to be judged. | Stands, but [what a consumer was told is now one state](archive/what-a-consumer-was-told.md). |
| [What a consumer was told is one state, which its cursor names](archive/what-a-consumer-was-told.md) | `events` judges whatever may have changed as it would a new event, and compares that with one set of what the consumer was told. The cursor's sum names that set, through a file that all consumers share. | Stands. |
| [What a mended archive is owed](archive/what-a-mended-archive-is-owed.md) | A loss makes every source so far owed, in the archive's own list, until it is read again or a backup stands for it. That keeps a doubt through mending and collecting, and ends it after a restore. | Stands. |
| [What clears an unread source](archive/decision-unread-parts.md) | A failed reading stayed a fault until the archive held all that it might have missed. | Replaced by [signed heads](archive/signed-heads.md). |
| [Where a counter carries time](archive/decision-unbroken-counters.md) | A counter carries time only along stretches in which neighbours are shown to have watched it. | Stands. |
| [Whole commits in the open file](archive/whole-commits.md) | The open file is a log that is only appended to, so no reader or copier meets half a commit. | Stands. |
| [Whose word an order is](archive/whose-word-an-order-is.md) | An order is kept, and graded by whether it holds even if an issuer lied. | A row no longer inherits orders: see [orders without a chain](archive/orders-without-a-chain.md). The rest stands. |

## Hosts and fleets

| decision | result | today |
| --- | --- | --- |
| [A header that states the old page size](hosts/a-header-that-states-the-old-page-size.md) | Salvage overrules a header's page size where the pages show another. | Stands. |
| [A manual that a newcomer can enter](hosts/the-manual.md) | Sorting each sentence by who needs it took the manual from 53,000 words to 25,000, half of that by moving rules to the formats. | Stands. |
| [Alarms, cells and a map in the control room](hosts/the-control-room.md) | Gateways pass each other whole signed alarms, and the page draws 20,000 devices in under half a second. | Stands. |
| [An even draw of voters](hosts/an-even-draw.md) | Voters are drawn by pivotal sampling along the survey. The rockburst's cut left no side with a quorum under 12.5% of rosters, and now does so under none of 1,000. Liars are no likelier to be seated than before. | Stands. |
| [Asking far devices](hosts/asking-far-devices.md) | A question carries its own tree and answers carry MACs, so one gateway hears afresh from 400 sleepers within 10 s. | Stands. |
| [Changing the voters](hosts/roster-seats.md) | Seats change one at a time, each on proof that a quorum has left the last seating, and only to devices that answer a census. | Stands. |
| [Chips are judged together](hosts/chips-judged-together.md) | A blackout is timed by the hull of all chips that may have run on, and by none if they disagree or one is missing. | Stands. |
| [Dark gateways, replugged adapters and IPv6 sources](hosts/networks-that-change.md) | A dark gateway gets one datagram a round, and link-local addresses follow an adapter's name. | Stands. |
| [Drivers' timestamps, sample clocks and deadlines](hosts/instruments.md) | Three calls carry a bound from the mesh to hardware and back, all in the client, with no change to the daemon or its protocol. An hour at 6 kHz reads as one trace through a cut and a restart, with every sample inside its record's claim. Four controllers that fire by deadline were proven within 62 us, in 300 shots. | Stands. |
| [Errors that are told to other software](hosts/errors-told-to-other-software.md) | chrony and the miniSEED example each stated an error that nothing proved. Both now state one that holds. | Stands. |
| [Fitting a small chip](hosts/fitting-a-small-chip.md) | The core builds without exceptions and replays a tape on a Cortex-M4, but misses its goals for code, memory and time. | Stands. |
| [From kernel timestamps to the counter](hosts/timestamp-conversion.md) | Kernel timestamps are converted at the rate that `adjtimex` declares if the clocks confirm it: 28 µs at 14 hops, against 226. | Stands. |
| [Holding the firmware image down](hosts/holding-the-image-down.md) | Shared sorts and linker options took tens of kilobytes off the firmware, which still grew to 745 KB. | Stands. |
| [Hundreds of gateways](hosts/hundreds-of-gateways.md) | Gateways find each other from one address and tell each other their issuers, so 200 meet in 13 s. | Stands. |
| [Joining in one visit](hosts/joining.md) | A newcomer knocks until a sleeper's search hears it, which takes one visit and costs other devices nothing. | Stands. |
| [Keeping a client's time from running backward](hosts/never-backward-across-threads.md) | A note for each thread keeps a client's time from falling, at about 90 ns a call on up to four threads. | Stands. |
| [Leap seconds](hosts/leap-seconds.md) | Past the end of the list of leap seconds nothing is called UTC, with 60 days' notice. | Stands. |
| [Merging two histories of the roster](hosts/merging-rosters.md) | The authority signs one history that carries the other, which heals a forked roster with no visit. | Stands. |
| [Neighbours behind a reverse-path filter](hosts/reverse-path-filtering.md) | A host whose filter drops IPv4 asks its neighbours to send by IPv6 too. | Stands. |
| [One change of the roster's format](hosts/roster-for-a-fleet.md) | One packed codec carries zones, positions and links, at 27 bytes a device. | Partly replaced: an old copy of the list is [now refused](../docs/roster.md#the-spreadsheet) if it undoes a move. |
| [Passing on the time](hosts/passing-on-the-time.md) | After a partial reboot neighbours tell their bounds, so two survivors bring the time back. | Stands. |
| [Read every calendar chip, and find the edge of its second](hosts/calendar-chips.md) | The daemon reads every real-time clock, ignores one from before 2025, and finds the edge of its second. | Partly replaced: it no longer follows one chip, as [all are judged together](hosts/chips-judged-together.md). |
| [Settings that cannot work](hosts/settings-that-cannot-work.md) | `roster init` refuses under 22 spare bytes a second, or frames of over 35 ms, as such mines do not stay synchronized. | Stands. |
| [Spreading roster updates](hosts/roster-spreading.md) | Trickle announcements carry an update 40 hops in 15 s, for about one message in ten minutes when idle. | Stands. |
| [Switches that are off by default](hosts/switches-off-by-default.md) | A switch is off if it claims something of the hardware, risks a last copy, or needs an address. | Stands. |
| [The CPU of a daemon](hosts/cpu.md) | A daemon's processor time goes on waking and the kernel, so MACs saved only 4% of it. | A measurement of its day. |
| [The code against the specifications that it relies on](hosts/spec-review.md) | Reading the code against its standards found two faults in NTP and three in durability, all cured. | Stands. |
| [The roster as a mapped file with a chain of updates](hosts/roster-format.md) | The roster is a mapped list with hash-linked updates, and opens in about 5 ms for 20,000 devices. | Partly replaced: [covers](archive/revocation-by-covers.md) took the place of a revocation's date. |
| [The shared page](hosts/shared-page.md) | Clients read the time from two slots in `/dev/shm`, with no system call, and notice a suspend. | Stands. |
| [The store's layout, and what it does about damage](hosts/store-layout.md) | A store is SQLite with a rollback journal and page checksums, at seven times the flash writes of the log that lost rows. | Stands. |
| [Trying upgrades with real builds](hosts/trying-upgrades.md) | Tests upgrade running daemons from real older builds. From 0.4 the time is away for 22 to 48 s. | Stands. |
| [Upgrading without a leap](hosts/upgrading.md) | A calendar is believed once for the state of 0.1, so an upgrade does not put the mine 20 minutes ahead. | Partly replaced: since [the ceiling is never lowered](time/saving-every-half-minute.md), a mine [goes through 0.4](../docs/upgrading.md) to keep its time. |
| [What a chip that leaps shows](hosts/a-chip-that-leaps.md) | No host can tell a pause from a chip that was set or is faulty, but a neighbourhood mostly can. Devices now tell each other of a leap, and drop their bounds only if nothing excludes a pause. A pause behind a corrected date no longer gives false gaps, one wild chip no longer costs the time, and the journal puts the stamps around a pause in doubt. | a finding is now [passed on and kept](time/keeping-a-pause.md), and unrated chips are saved too. |
| [What a gateway can tell an operator](hosts/control-room.md) | Reports name two neighbours in turn and all that are lost, so a gateway tells dead devices from late ones. | Stands. |
| [Which NTP servers count](hosts/which-ntp-servers-count.md) | A server now counts only if it shows a receiver of its own, or the anchor's settings name the one behind it. That ended three kinds of false UTC, and the code that followed chains of servers went. The price is one setting for mines whose servers are at stratum 2 or beyond. | Stands. |
| [Which transmit timestamp is early enough](hosts/transmit-timestamps.md) | A driver's timestamp counts only on interfaces that are known not to copy frames, and the rest pay 3 µs a hop. | Partly replaced: the driver must also be [on a list of early ones](hosts/timestamp-conversion.md), and the daemon [allowed to see filters](../docs/daemon.md#timestamps). |
| [Zones, in place of reading places](hosts/zones.md) | The authority signs each device's zones, and every doubt takes a device into a GO's question. | Stands. |

## The lab

| decision | result | today |
| --- | --- | --- |
| [A late host must not change the air](lab/late-hosts.md) | Processes keep in lockstep and never skip time, so 4,100 run on 32 cores with the simulator's air. | Stands. |
| [A shared air between processes](lab/emulated-radio.md) | Each process runs the radio's model for itself, so no host's delay enters a timestamp. | Partly replaced: [lockstep](lab/late-hosts.md) took the place of its last section's waits, and the hosts' clocks are [kept together](lab/faults-of-hosts.md). |
| [Checking a start, a first rate and a loss](lab/checking-what-a-liar-chose.md) | The checker holds a mine's start, first rate and recovery to limits that a liar cannot excuse. | Stands. |
| [Checking from outside](lab/checking-from-outside.md) | A witness brackets each request with the host's clock, and judges the promises with only what a user has. | Stands. |
| [Did the fixes cost the air anything?](lab/the-air-after-the-fixes.md) | None of four suspected faults was new in 0.6, though heavy loss may leave twice as many stamps late. | A measurement of its day. |
| [Drawing a mine that has no coordinates](lab/drawing.md) | Tunnels are laid out at right angles and drawn on one canvas, with no library. | Stands. |
| [Expected failures](lab/expected-failures.md) | Each open bug is one small file that names its test and its failure, and the known issues are written from those. | Stands. |
| [Expected failures that do not rest on a lucky seed](lab/no-lucky-seeds.md) | An expected failure scripts its trigger, or runs seeds until it shows. | Stands. |
| [Faults of whole hosts](lab/faults-of-hosts.md) | Hosts step their clocks forward to each other, and log a pause or partition only on evidence that it was no overload. | Stands. |
| [Figures moved from the manual](lab/moved-from-the-manual.md) | These are the full tables of 0.5 to 0.7, and of single runs, which the manual now only sums up. | A measurement of its day. |
| [Figures of 0.8](lab/figures-of-0.8.md) | The last checks of the release, with what each missed. [The whole rockburst](lab/where-the-time-goes.md#the-release) is apart. | Stands. |
| [Figures of earlier versions](lab/figures-of-earlier-versions.md) | These are the figures of 0.1 to 0.4, kept to compare against. | A measurement of its day. |
| [Frames between hosts](lab/ferry.md) | Hosts send frames in batches and wait less for each other, which took twelve machines from 0.2 of real time to between 0.57 and 0.85. | Stands. |
| [Gateways that share an archive](lab/gateways-that-share-an-archive.md) | Emulated gateways cost more than real ones, as they share one archive. Waiting for its lock fed on itself, and now takes a twentieth of the wakes. | Stands. |
| [Holding devices to "beyond a fall in a minute"](lab/following-each-record.md) | The lab watches each finished write, and calls a stamp clear once two copies have over 20 devices between them. | Stands. |
| [How the checker decides that intervals agree](lab/checker.md) | One exact pass in order of true time decides whether all intervals fit one time line. | Stands. |
| [Joining a drawing's lines without losing any](lab/joining-lines.md) | Lines are joined only across gaps, never along themselves, and an assertion balances the metres read against those planned and left out. A plan's layout lists the true place of each device. | Stands. |
| [Judging the air on mines that it was not tuned on](lab/working-mines.md) | `meshtime-lab mines` draws four shapes of mine, of which 0.4 served only half. | Stands. |
| [Lanes of tests](lab/lanes-of-tests.md) | The tests run in lanes at once, by priority and with the longest first, and no test holds more than one scenario. What limits the lane of real daemons is the disk's write queue, and not the processors. | Stands. |
| [Linux hosts in the sweep](lab/linux-hosts-in-the-sweep.md) | `sweep --installed` draws the faults of Linux hosts, and leaves the fixed seeds as they are. | Stands. |
| [Making the tests strict again](lab/strict-again.md) | Of twelve checks that had been eased for 0.7, five are restored, three are expected failures with a floor or cap, and four stand with a reason. A run of processes now fails on late stamps, and what was not checked is said to be so. | Stands. |
| [Measuring 0.5](lab/figures-of-0.5.md) | Figures from mixed builds had flattered 0.5, so it was frozen and measured again on these seeds. | A measurement of its day. |
| [Metering a battery in the lab](lab/metering-batteries.md) | The lab charges for the cryptography and listening that it skips, and both its modes agree to about 1%. | Stands. |
| [One logbook for each host, and the report made afterwards](lab/process-lab-logbook.md) | Each host appends what it saw to a logbook, and the report is made afterwards. | Stands. |
| [Opponents that are heard](lab/liars.md) | A liar changes each beacon before it is sealed, so that it is heard, and `hunt` searches for the worst. | Stands. |
| [Planning from the links alone](lab/planning.md) | A model of hops and loads predicts p99 width and median current within 15% on 20 of 20 drawn mines, and finds falls from the links with no geometry. It plans 7,759 devices in 2 s. The p99 current is only good to 37%. | replaced for plans, whose layouts now [place each device](lab/joining-lines.md#true-distances). |
| [Running one mine on many threads](lab/simulator-threads.md) | Regions with their own clocks run one mine on many threads, with the same output on any number. | Stands. |
| [Six seeds with no time](lab/six-seeds-with-no-time.md) | All six excused seeds have a link that has faded on every channel, and only those are excused now. | Stands. |
| [Storms that judge something](lab/strict-storms.md) | A storm fails if any check has judged nothing, as four once passed on emptied archives. | Stands. |
| [Storms: judging a fall without having one](lab/storms.md) | A storm copies every disk at one instant and leaves out 20 adjacent ones, which judges a fall without having one. | Stands. |
| [Testing a bound that the emulated mine never strains](lab/testing-the-bound.md) | Each step of the bound is tested on clocks at their ratings, which caught 11 of 13 planted faults and now catches all. | Stands. |
| [The baseline](lab/baseline.md) | The first whole run of 161 processes had a half-width of 70 µs and a stamp wait of 34 ms. | A measurement of its day. |
| [The checker's capacity is what a gateway takes](lab/the-checkers-capacity.md) | The checker now excuses a late stamp only past 11 × √channels × (1 − loss)⁴ stamps a second within five hops, where the factor was 1.5. No shipped accident is over that, so all their late stamps count. Eleven simulated cases and four trials of the sweep showed more, and each now has a bound under an open bug. | Stands. |
| [The figures of 0.7](lab/figures-of-0.7.md) | Far more stamps get clear of a fall in time than in 0.6, but the time recovers no sooner, stamps wait longer while the mine regroups, and a large mine draws 5% more current. | A measurement of its day. |
| [The formats of 0.7, planned together](lab/formats-of-0.7.md) | Each format changes once for 0.7. The fixes of losses and wrong answers only add to formats, and the one break of the radio is kept for the datum's succession, the vehicles and the smaller records, which go in together. | Stands. |
| [The goals of a mine of processes](lab/goals-of-processes.md) | Goals for processes are fixed at 0.45% of a core and 35 ms, as limits that followed the run let a slower product pass. | Stands. |
| [The obvious protocols, on the same world](lab/naive-protocols.md) | Four simpler protocols all break the promises in the same emulated mines. | Stands. |
| [The promises of 0.5, checked from outside](lab/the-promises-of-0.5.md) | Eleven storms on 0.5 found no wrong interval or lost record, and three failed in other ways. | A measurement of its day. |
| [The target on real machines](lab/the-target-on-real-machines.md) | Twelve machines ran the rockburst at 0.28 of its speed, with no wrong interval or lost stamp, but it ended at 207 µs. | A measurement of its day. |
| [Two thousand new seeds on 0.5](lab/two-thousand-seeds.md) | Of 2,000 new seeds on 0.5, 14 broke a promise and 5 failed otherwise. No interval was wrong. | A measurement of its day. |
| [What random mines found](lab/random-mines.md) | The first 300 random mines failed 18 times where fixed scenarios had passed, and each cause was traced. | Partly replaced: its rules for founding gave way to [a few](time/founding-by-few-rules.md). |
| [What the fixes of 0.6 cost](lab/what-the-fixes-of-0.6-cost.md) | The fixes of 0.6 made the slowest stamps 11% slower in calm, and cost 1.5% of battery life. | A measurement of its day. |
| [Where the manual disagreed](lab/where-the-manual-disagreed.md) | A reader found 24 places where the documents of 0.7 disagreed with each other, or with what the product is for. They now agree, but in about half of them the product still misses a promise, and the manual says so. | Stands. |
| [Where the simulator's time goes](lab/simulator-speed.md) | The simulator's profile is flat, and four fifths of it is the device's code, so tuning gained about a tenth. | Stands. |
| [Where the target's time goes](lab/where-the-time-goes.md) | Devices mostly wait. Vehicles make 14% of the stamps, and over half of those that are not clear in a minute. | Stands. |
