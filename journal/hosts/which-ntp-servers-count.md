# Which NTP servers count

A server now counts only if it shows a receiver of its own, or the anchor's settings name the one behind it. That ended three kinds of false UTC, and the code that followed chains of servers went. The price is one setting for mines whose servers are at stratum 2 or beyond.

## Problem

Two agreeing feeds anchor a mine, so one source that counts twice gives a tight, false UTC. Earlier versions took every server as sound and independent until a reply showed otherwise, and each repair added a case.

| set-up | what 0.6 gave |
| --- | --- |
| one anchor asks real chrony at 127.0.0.1, and the other's server follows that host | ±240 us, a second out |
| two servers give one hypervisor's clock at stratum 1, as ntpd's `LOOP` and ntpd-rs's `XNON` | UTC 3 s out |
| the ends of a chain of three, whose middle has no anchor | two feeds |
| an anchor names the servers of two sound ones | those two counted as one |

A reply has one 32-bit field on its origin (RFC 5905, 7.3). At stratum 1 it is a code for a kind of reference, and otherwise one address of the server that is followed.

## Options

| option | result |
| --- | --- |
| Add `LOOP` and `XNON` to the bad ids | Any server can make up another. Kept only as a check on a named source |
| Count all servers as one unless the settings differ | Safe, but two plain GPS servers would need a setting |
| Accept stratum 2 as well, named by the address that it follows | That address may be a server with `local stratum 1`, or a second address of the other anchor's server. Both read just as a sound pair does |
| Count all untraced servers as one family | It still makes two with a traced server, which it may follow |
| Walk up the chain, as `ntptrace` does | The daemon contacts only what is configured, and an anchor that can reach the root can ask that instead |
| **Stratum 1 with a receiver's code, or a named `source`** | Chosen. A missing code costs a refusal that says what to set, and no wrong time |

`SHM`, `SOCK`, `PHC`, `PTP` and `IRIG` are left out on purpose. They name the way by which a time comes: chrony makes `SOC0` of its driver's name, whether gpsd or a mine feeds it, and `PHC0` is often a hypervisor's clock.

## What is still compared

Addresses, upstreams and fingerprints still join two feeds, as an operator's names can be wrong and two anchors can ask one server. A server on loopback is also known by its host's addresses. Those count only where another anchor asks or follows them: matched against each other, every two hosts with Docker's `172.17.0.1` would be one.

Joining used to be transitive, which chains needed and a liar could use. Now each pair that meets has a bit of its own, and two feeds are akin if they share a bit.

## Fingerprints at two rates

A fingerprint lasts only until the server next sets its clock, so two anchors see the same one only if they ask at once. The first rule had each ask at multiples of its own `poll_s`, and give no pulse before it had. That left two faults, both on real chrony.

| set-up | first rule | now |
| --- | --- | --- |
| One server under two addresses, asked every 31 and 32 s | UTC to ±2.7 ms, 997 ms out | no UTC |
| Two sound servers, both asked every 32 s, in a new mine | founded on its calendars at 61 s | founded on the feeds at 49 s |

The gap is now rounded up to a power of two, so every request of the slower anchor has one of the quicker's beside it. Rounding down would ask more often than the server's owner allows. Each anchor tells its gap, and a pair is one family until it has been heard for one such gap, or two if they differ. That replaces the withheld first pulse, whose cost was a whole extra poll. A listener that has just started waits too, as it has not seen the two ask together.

Comparing two fingerprints from different instants was thought through and dropped. One server cannot have been set between a fingerprint's date and its reading, so such a pair of readings proves two servers. But servers whose times differ by seconds never give that proof, and they are the ones that must be told apart.

## Devices of 0.5

They take two anchors with one server for two, and pass that time on to upgraded ones.

| option | result |
| --- | --- |
| The second anchor of a pair keeps quiet | Not built: a liar that names a sound anchor's server would silence it |
| Every beacon says that its sender has the rule | Not built: bytes in all beacons, and no UTC through older devices in every upgrade |
| **Only a mine that has such a pair says so**, with a count of hops by which it dies out | Chosen. There, all neighbours that do not say it count as one with every named feed |

An upgraded device that hears only older ones has nothing to go by, and believes two of them as it would any two. The rule went once 0.7 no longer heard those devices.

## What nothing shows

Two receivers on one antenna; a server that calls itself `GPS` and has none; one server under two addresses that dates its last update afresh in each reply; and false names in the settings. Each reads exactly as two sound servers.

## Tests

`NtpLineage.*`, `FeedFamilies.*`, and in `tests/bugs/time`: `own_chrony_and_its_follower_are_two_feeds.py`, `server_with_no_source_anchors_the_mine.py`, `one_server_is_asked_at_two_rates.py`, `seldom_asked_servers_found_the_mine.py`.
