# Single bugs

Each entry has one bug's cause, and its cure or the attempts that failed.
[The known issues](../../docs/known-issues.md) say which are open. `scripts/documents.py` writes this index.

## Crashes

- [A damaged `key.next` stops a device](crashes/bad-next-key-stops-the-device.md)
- [A stranger fills a newcomer's memory](crashes/stranger-fills-a-newcomers-memory.md)
- [An heir's queue was scanned several times at every event](crashes/heirs-queue-is-scanned-at-every-event.md)
- [C1: One frame kills any daemon](crashes/c1-unknown-kind.md)
- [C2: An unfinished message shuts all others out](crashes/c2-unfinished-message.md)
- [C3: A wormhole eats the votes](crashes/c3-wormhole-eats-the-votes.md)
- [C4: A pile of empty packets takes a neighbour's processor](crashes/c4-pile-of-packets.md)
- [C5: One neighbour stopped stamping](crashes/c5-a-neighbour-stops-stamping.md)
- [C6: One device hides a sound gateway](crashes/c6-routes-that-stop-uploads.md)
- [C6: One liar stopped uploads](crashes/c6-one-liar-stops-uploads.md)
- [C7: one volume stopped all archiving](crashes/c7-one-volume-stops-the-archive.md)
- [C8: Replays part two gateways](crashes/c8-replays-part-two-gateways.md)
- [C8: questions with no key grew a gateway's memory](crashes/c8-questions-grow-a-gateway.md)
- [C9: four clients, or a full log pipe, froze a daemon](crashes/c9-clients-and-log-freeze-the-daemon.md)
- [C10: a damaged roster file killed the daemon, and could not be replaced](crashes/c10-damaged-roster-file.md)
- [C11: No group once counters pass 4.6 years](crashes/c11-old-counters-found-no-group.md)
- [C12: a copied Python client killed the interpreter](crashes/c12-python-client-copied.md)
- [C13: A liar drains its neighbours' batteries](crashes/c13-drained-batteries.md)
- [C14: an optional service stopped the daemon](crashes/c14-optional-service-stops-the-daemon.md)
- [C15: an anchor that started on a bad disk never opened its feed](crashes/c15-feed-socket-never-made.md)
- [C16: A revoked device was still served](crashes/c16-a-revoked-device-is-served.md)
- [C17: A second mine stalls stamps](crashes/c17-second-mine.md)
- [C18: rotating the collector's key stopped all freeing](crashes/c18-rotating-the-collectors-key-stops-freeing.md)
- [C19: `collect --free` could not reach a daemon that started on a full disk](crashes/c19-collect-misses-the-spare-socket.md)
- [C20: with no descriptor left, a daemon spun](crashes/c20-no-descriptors-left.md)
- [C30: One client blocks the metrics](crashes/c30-one-client-blocks-the-metrics.md)
- [C31: A stalled leap list stops the time](crashes/c31-a-stalled-leap-list-stops-the-time.md)
- [C32: Gateways that share a collectors key](crashes/c32-gateways-that-share-a-collectors-key.md)
- [C33: A gateway that is switched off is still used](crashes/c33-a-gateway-that-is-switched-off-is-still-used.md)
- [C70: A bad page waits for freed copies](crashes/c70-a-bad-page-waits-for-freed-copies.md)
- [C71: A bad page on a full disk](crashes/c71-a-bad-page-on-a-full-disk.md)
- [C90: A liar fills a relay's held reports of health](crashes/c90-a-liar-fills-held-reports.md)
- [C100: A client that floods `/metrics` keeps it from others](crashes/c100-a-flood-of-metrics.md)
- [C101: A daemon that is told to stop starts again after a suspend](crashes/c101-a-stop-is-forgotten.md)
- [C2100: an outlet vanished](crashes/c2100-an-outlet-vanished.md)
- [Shared evidence exhausted a gateway's memory](crashes/shared-evidence-exhausts-a-gateway.md)
- [`events` hung on a cursor in a segment that 0.5 had retired](crashes/cursor-in-an-old-retired-segment.md)

## The lab

- [A limit on width, held by real daemons on a shared host, failed by chance](lab/width-limit-on-a-shared-host.md)
- [A near miss of two lines passed in silence](lab/a-near-miss-of-two-lines-passed.md)
- [A replaying liar crashed as it began](lab/a-replaying-liar-crashes.md)
- [A storm dated a new era too late](lab/a-storm-dates-an-era-late.md)
- [A storm took a clock's rate across a restart](lab/a-storm-takes-a-rate-across-a-restart.md)
- [A title was still misread for its unit](lab/a-title-was-misread-for-its-unit.md)
- [An unknown unit in a title was passed over](lab/an-unknown-unit-was-passed-over.md)
- [Six of the archive's tests failed by chance](lab/archive-tests-that-failed-by-chance.md)
- [Survey feet were planned as metres](lab/survey-feet-were-planned-as-metres.md)
- [The planner misread ordinary drawings, and exited 0](lab/planner-misreads-drawings.md)
- [Two storms that never finished](lab/storms-that-never-finished.md)
- [U43: An emulated gateway did not show its earlier alarms again](lab/an-emulated-gateway-forgot-its-alarms.md)
- [X1: mines with channels did not have to mend](lab/x1-mines-with-channels-need-not-mend.md)
- [X2: the checker accepted a mine that never has a time](lab/x2-checker-accepts-a-mine-with-no-time.md)
- [X3: excuses that were too wide](lab/x3-excuses-too-wide.md)
- [X4: the lab's limit was too low, and it lost its watchdog](lab/x4-limit-and-watchdog-of-the-lab.md)
- [X5: tests that were eased or deleted](lab/x5-eased-and-deleted-tests.md)
- [X6: the fuzzers missed much of the device](lab/x6-fuzzers-miss-the-services.md)
- [X7 to X9: tests that pass by luck](lab/x7-x8-x9-tests-that-pass-by-luck.md)

## Libraries

- [A Python follower was not told of a loss](library/python-follower-is-not-told-of-a-loss.md)
- [A broker that hung up at one alarm stopped the MQTT bridge](library/a-hang-up-stopped-the-bridge.md)
- [A capture from after a pause was signed 20 s wrong](library/a-capture-outlived-a-pause.md)
- [A capture from the first moment of a time lost it in a crash](library/first-time-is-not-recalled.md)
- [A consumer that polled with a cursor of 0.7 missed `cleared`](library/an-old-cursor-missed-cleared.md)
- [A consumer was never told of what its mirror had missed](library/consumer-never-told-of-a-lack.md)
- [A failed sync hid a batch's ids](library/a-failed-sync-hid-ids.md)
- [A pick near a restart could not be stamped](library/pick-near-a-restart-could-not-be-stamped.md)
- [A restarted MQTT bridge read all plain stamps again](library/the-bridge-read-plain-stamps-again.md)
- [A revocation stopped the MQTT bridge's readings](library/verdicts-stopped-the-bridges-readings.md)
- [A sample clock dated a block across a suspend](library/sample-clock-dated-a-block-across-a-suspend.md)
- [A sample clock forgot that samples were lost](library/sample-clock-forgot-a-contradiction.md)
- [A sample clock missed a loss or a reset while its device had no time](library/sample-clock-missed-a-reset-with-no-time.md)
- [A sample clock trusted ties that it had not compared](library/sample-clock-trusted-ties-that-it-had-not-compared.md)
- [A short stall left clients with no time](library/a-short-stall-left-clients-with-no-time.md)
- [A step of the date made the MQTT bridge give an alarm up](library/a-step-of-the-date-gave-an-alarm-up.md)
- [A stuck sensor held up the MQTT bridge's alarms](library/a-stuck-sensor-held-up-the-bridges-alarms.md)
- [An outage behind a proxy made the MQTT bridge fall back, and lose an alarm](library/a-proxy-made-the-bridge-fall-back.md)
- [Captures beside a hung daemon lost their time](library/captures-beside-a-hung-daemon.md)
- [Consumers of `events` missed doubts, and their alarms waited for others'](library/consumers-missed-doubts.md)
- [L1: files of equal content shared one stamp](library/l1-batch-shares-a-stamp.md)
- [L2: The device refused events that were logged](library/l2-refused-but-logged-in-the-device.md)
- [L2: the client called logged events refused](library/l2-refused-but-logged-in-the-client.md)
- [L3: Python's `late` left out the wait for the interpreter](library/l3-python-late-understated.md)
- [L4: C++ cut a retry key at a zero byte](library/l4-zero-byte-in-a-key.md)
- [L5: the examples dated input when they got round to it](library/l5-examples-date-input-late.md)
- [L6: the gas example died at a restart, and overwrote its readings](library/l6-gas-example-overwrites.md)
- [L7: the examples called unanchored time UTC](library/l7-examples-call-it-utc.md)
- [L8: `stamp "[roof fall]"` signed another file](library/l8-brackets-name-another-file.md)
- [L9: `stamp` silently replaced another file's record](library/l9-stamp-replaces-a-record.md)
- [L10: a client never left a dead page](library/l10-client-stuck-on-a-dead-page.md)
- [L11: `capture` succeeded after the daemon was killed](library/l11-capture-from-a-dead-daemon.md)
- [L12: a child in another time namespace was tight and wrong](library/l12-fork-into-a-time-namespace.md)
- [L20: Repeats of a key queue](library/l20-repeats-of-a-key-queue.md)
- [L21: Get denies a stamp in doubt](library/l21-get-denies-a-stamp-in-doubt.md)
- [L22: Refused when memory is short](library/l22-refused-when-memory-is-short.md)
- [L23: An empty option swallows a file](library/l23-an-empty-option-swallows-a-file.md)
- [L24: A flag given false is on](library/l24-a-flag-given-false-is-on.md)
- [L25: A batch with few threads](library/l25-a-batch-with-few-threads.md)
- [L26: A late capture after a read-only start](library/l26-a-late-capture-after-a-read-only-start.md)
- [L27: A batch outlasts the history](library/l27-a-batch-outlasts-the-history.md)
- [L28: Many threads lose stamps](library/l28-many-threads-lose-stamps.md)
- [L29: Ticks cross an era](library/l29-ticks-cross-an-era.md)
- [L40: A first start leaves keys in doubt](library/l40-a-first-start-leaves-keys-in-doubt.md)
- [L50: Python's `late` leaves out the last steps](library/l50-python-late-beside-threads.md)
- [L51: A ticker that changes its period is told of a new era](library/l51-ticker-told-of-a-false-era.md)
- [L52: `get` cannot replace a damaged file of receipts](library/l52-get-over-damaged-receipts.md)
- [L53: A file takes another's stamp, or is stamped twice, under one retry key](library/l53-renamed-file-stamps-twice.md)
- [L54: The gas example falls behind for good](library/l54-gas-example-falls-behind.md)
- [L55: A copy of a Python client opens another device, and `verify` gives some times as text](library/l55-python-copies-and-times.md)
- [L56: A doubt that never ends](library/l56-a-doubt-that-never-ends.md)
- [L57: commands that race into one folder are refused](library/l57-racing-commands-are-refused.md)
- [L60: `stamp --out-dir` is dated after it has waited for the folder](library/l60-stamp-is-dated-after-the-lock.md)
- [L61: A retry with another label is refused though logged, or stamps twice](library/l61-relabelled-retry.md)
- [L62: `stamp --out-dir` writes over a damaged record](library/l62-damaged-record-is-overwritten.md)
- [L63: A retry that differs from its first try is left in doubt](library/l63-retry-with-a-new-capture.md)
- [L70: A keyed batch overlooks a record that is in its folder](library/l70-batch-hides-its-own-records.md)
- [L80: A retry of a batch of version 0.3 dates its twins by the retry](library/l80-twins-of-0-3-are-stamped-again.md)
- [L81: A file that is in no log is told that it is signed](library/l81-twin-is-told-of-anothers-doubt.md)
- [L82: `--out` takes a batch's freed stamp for its own](library/l82-a-freed-stamp-is-taken-for-a-lone-files.md)
- [L501: A follower of 0.5 stalls after an upgrade](library/l501-old-follower-stalls.md)
- [L503: A refilled archive still told of a loss](library/l503-refilled-stream-tells-of-a-loss.md)
- [L2110: A broker's full queue drops an alarm](library/l2110-a-full-queue-drops-an-alarm.md)
- [O391: A capture is wider after a restart](library/o391-capture-after-a-restart.md)
- [One unheard topic starved the MQTT bridge's retries](library/one-topic-starved-the-bridges-retries.md)
- [Other programs' load shut an alarm out](library/load-shut-an-alarm-out.md)
- [Python printed a range that missed UTC, and four smaller slips](library/five-slips-of-the-clients.md)
- [Python took every row for a possible retry](library/python-took-every-row-for-a-retry.md)
- [Python yielded an error as an event](library/python-yields-an-error-as-an-event.md)
- [R2002: The MQTT bridge flooded its broker's queue](library/r2002-the-bridge-flooded-its-broker.md)
- [Refused alarms starved the MQTT bridge's retries](library/refused-alarms-starved-the-bridges-retries.md)
- [The C header misstated retry keys and alarms](library/the-header-misstated-retry-keys.md)
- [The MQTT bridge fell ever further behind a mirror on a timer](library/the-bridge-fell-behind-a-mirror-on-a-timer.md)
- [The MQTT bridge gave two readings as the same text](library/the-bridge-blurred-binary-data.md)
- [The MQTT bridge held alarms back, hung, and lost one](library/the-bridge-held-alarms-back.md)
- [The MQTT bridge's round of retries skipped a topic](library/the-bridges-round-skipped-a-topic.md)
- [The MQTT example dropped an alarm](library/the-mqtt-example-dropped-an-alarm.md)
- [The MQTT example hid a refusal](library/the-mqtt-example-hid-a-refusal.md)
- [The examples dated waiting input late](library/examples-dated-waiting-input-late.md)
- [The gas monitor lost readings when it was stopped](library/the-gas-monitor-lost-readings-when-stopped.md)
- [The miniSEED recorder held its last record for good, and lost it to a signal](library/miniseed-held-its-last-record.md)
- [The stream doubted sound events, repeated one, and pinned retired files](library/small-faults-of-the-stream.md)
- [Threads with alarms shut each other out](library/alarm-threads-shut-each-other-out.md)
- [Three faults in placing a driver's timestamp](library/timestamps-of-steered-clocks.md)
- [`--wait-delivered` outlasted its timeout](library/waiting-outlasted-its-timeout.md)
- [`stamp`, `get`, the libraries and the bridge hid a possible retry](library/possible-retry-was-hidden.md)
- [`wait` assured what clients could not read](library/assured-but-not-published.md)
- [miniSEED records claimed a quality that they lacked, and spoilt input ended the recording](library/miniseed-claimed-what-it-lacked.md)
- [miniSEED records kept their quality across a suspend](library/miniseed-missed-a-suspend.md)
- [miniSEED records kept their quality over a loss that no tie saw](library/miniseed-missed-a-loss.md)

## Operating a mine

- [A GO was given during a known fork](operating/go-during-a-fork.md)
- [A bad page that only writes meet stopped every commit](operating/bad-page-stopped-every-commit.md)
- [A broken clock stopped its neighbours' blast](operating/broken-clock-stopped-a-blast.md)
- [A cable that reorders hid alarms from gateways](operating/a-cable-that-reorders-hid-alarms.md)
- [A census in a hand-over found nobody](operating/a-census-in-a-hand-over-found-nobody.md)
- [A clone that shared no neighbour got a GO](operating/a-far-clone-got-a-go.md)
- [A comma too many shifts a row of the list](operating/extra-comma-shifts-a-row.md)
- [A device that refused stamps got a GO](operating/go-while-refusing-stamps.md)
- [A device whose daemon refused stamps got a GO](operating/go-while-the-daemon-was-too-busy.md)
- [A fall was drawn 60 m out](operating/a-fall-was-drawn-60-m-out.md)
- [A flagged or cloned device got a GO](operating/go-for-a-flagged-device.md)
- [A fork cannot be merged after two recoveries](operating/fork-that-cannot-be-merged.md)
- [A fork that was only heard of, and an unseen part of the mine, fired no alert](operating/two-findings-had-no-alert.md)
- [A full archive could not be freed](operating/freeing-needed-room.md)
- [A full gateway could not be relieved by what came after it filled](operating/full-gateway-ignored-what-came-later.md)
- [A full gateway said that it archived](operating/full-gateway-said-that-it-archived.md)
- [A gateway blamed the mine for its own pause](operating/a-paused-gateway-blamed-the-mine.md)
- [A gateway that could not archive showed no alarm](operating/a-failed-archive-hid-alarms.md)
- [A gateway was never relieved again](operating/relief-stopped-for-good.md)
- [A gateway with a new key got no alarm from beyond a fall](operating/a-new-gateway-key-parted-the-cable.md)
- [A hung archive read as healthy for 37 s](operating/a-hung-archive-read-as-healthy.md)
- [A killed `segments retire` left a shelf that was refused](operating/a-killed-retire-spoils-its-shelf.md)
- [A list undid a move that only a merged branch had made](operating/a-list-undid-a-move-after-a-fork.md)
- [A lost copy was reported for ever](operating/a-lost-copy-was-reported-for-ever.md)
- [A merge revives a revoked key, or shuts a live one out](operating/merge-revives-a-revoked-key.md)
- [A merge takes a device out of its zone](operating/merge-takes-a-device-out-of-its-zone.md)
- [A mirror began an archive for another authority](operating/mirror-began-an-archive-for-another-authority.md)
- [A misspelt zone or an old list left a dead device out of a GO](operating/a-slip-in-a-zone-gave-a-go.md)
- [A mounted subvolume was called missing](operating/a-mounted-subvolume-was-called-missing.md)
- [A moved archive could not mend its list of sources](operating/a-moved-archive-could-not-mend-its-sources.md)
- [A new number parts two gateways, or strands a device](operating/merge-parts-two-gateways.md)
- [A new spare made a fork that nobody could merge](operating/a-new-spare-made-a-fork-for-good.md)
- [A page that was opened with no daemon gave zeros](operating/a-page-with-no-daemon-gave-zeros.md)
- [A parked device hid all its troubles](operating/parking-hid-troubles.md)
- [A power cut undoes `join`, or jams `roster init`](operating/cuts-in-join-and-init.md)
- [A refill rang old alarms, and pushed out a new one](operating/old-alarms-rang-again.md)
- [A renumbered gateway refused its own archive](operating/renumbered-gateway-refused-its-archive.md)
- [A restart within one round was called a clone](operating/a-restart-was-called-a-clone.md)
- [A retried alarm was shown as prompt](operating/a-retried-alarm-was-shown-as-prompt.md)
- [A slow mirror was cut off, and a hung outlet hung its daemon](operating/outlet-and-slow-disks.md)
- [A spreadsheet's edit was ignored, and an unedited cell obeyed](operating/list-edits-were-misjudged.md)
- [A stranger kept gateways apart, or drew their cable to itself](operating/stranger-on-the-cable.md)
- [A stuck sensor kept another's alarm off a page](operating/a-stuck-sensor-kept-an-alarm-off-a-page.md)
- [A stuck sensor's disk hid a collected gas alarm](operating/a-stuck-sensor-hid-a-collected-alarm.md)
- [A swarm of alarms held a gas alarm up for four minutes](operating/a-swarm-buried-a-gas-alarm.md)
- [A swarm of many labels shut an alarm out](operating/a-swarm-of-many-labels-shut-an-alarm-out.md)
- [A twin's flag put a sound device in doubt](operating/a-twins-flag-doubted-a-sound-device.md)
- [A vehicle was called dead for driving on](operating/a-vehicle-was-dead-for-driving-on.md)
- [A voter that was replaced away from the mine was forgotten](operating/a-voter-replaced-away-was-forgotten.md)
- [Alarms that nobody saw](operating/alarms-that-nobody-saw.md)
- [Alarms under a roster that the gateway lacked lost their name, or never showed](operating/the-board-forgot-what-a-roster-told-it.md)
- [Alarms were aged by the host's clock](operating/alarms-were-aged-by-the-hosts-clock.md)
- [Alarms were out of sight, or marked as seen unread](operating/alarms-out-of-sight.md)
- [An alarm behind a cut was given up too soon](operating/an-alarm-behind-a-cut-died-with-its-sensor.md)
- [An alarm from behind a fall never alerted](operating/late-alarm-never-alerted.md)
- [An alarm left the page at a restart](operating/alarm-left-the-page-at-a-restart.md)
- [An alarm of another branch was shown as another device's](operating/an-alarm-marked-its-twin.md)
- [An alarm of two days ago rang as new](operating/an-alarm-of-days-ago-rang.md)
- [An alarm stopped at two gateways behind one cut](operating/an-alarm-stopped-behind-a-cut-cable.md)
- [An alarm was shown at the wrong device and place](operating/alarm-at-the-wrong-place.md)
- [An era that `install` had refused began anyway](operating/a-refused-era-began-anyway.md)
- [An old list parked a controller, and took it out of its GO](operating/an-old-list-parked-a-controller.md)
- [An old pick cost its batch the dense trails, and an old survey raised no alert](operating/an-old-pick-and-an-old-survey.md)
- [An upgrade rang old alarms](operating/an-upgrade-rang-old-alarms.md)
- [Collecting a backup did not mend an archive](operating/backup-did-not-mend.md)
- [Drafts outlasted a cut](operating/drafts-outlasted-a-cut.md)
- [Gateways with failed archives missed alarms](operating/failed-archives-missed-alarms.md)
- [H317: A replaced authority key could take a newcomer](operating/h317-replaced-authority-takes-a-newcomer.md)
- [H449: A new mirror takes the mine of whoever answers](operating/h449-new-mirror-takes-any-mine.md)
- [H450: A copy of the authority's key could replace the spare](operating/h450-thief-replaces-the-spare.md)
- [Holes in the new guards on disks and eras](operating/holes-in-the-new-guards.md)
- [In a crowd, a dead device was only late](operating/dead-in-a-crowd-was-late.md)
- [Labels covered devices on the map](operating/labels-covered-devices.md)
- [Naming two zones narrowed a GO to neither](operating/two-zones-narrowed-a-go.md)
- [O1: GO for a blast that must not be](operating/o1-false-go.md)
- [O2: Sound devices are called dead or cut off](operating/o2-sound-devices-called-dead.md)
- [O3: Advice that could not be followed](operating/o3-advice-that-cannot-be-followed.md)
- [O4: Pages that mislead](operating/o4-pages-that-mislead.md)
- [O5: GO leaves out a dead device](operating/o5-go-leaves-a-device-out.md)
- [O6: GO on news that is older than it says](operating/o6-go-on-old-news.md)
- [O7: `revoke` counts a voter that cannot write](operating/o7-mute-voter-is-counted.md)
- [O8: A gateway in a crowd calls sound devices dead](operating/o8-gateway-in-a-crowd.md)
- [O9: a kill during `collect --free` left a sound device "damaged"](operating/o9-a-kill-while-freeing-seems-damage.md)
- [O10: A restarted gateway is called a clone](operating/o10-restart-called-a-clone.md)
- [O11: `enrol --csv` dropped rows](operating/o11-device-list-drops-rows.md)
- [O12: enrolling a list again undid corrections of the draft](operating/o12-list-undoes-the-draft.md)
- [O13: a gateway wrote into an archive under its disk's mount point](operating/o13-archive-under-a-mount-point.md)
- [O14: Reflected multicast gives a false warning](operating/o14-own-notices.md)
- [O15: `revoke` ignores `--date`](operating/o15-revocations-date.md)
- [O16: A gateway that starts in a crowd calls sound devices dead](operating/o16-a-crowd-at-a-start.md)
- [O20: The metrics file stays up](operating/o20-the-metrics-file-stays-up.md)
- [O21: Revoking on a cut-off device](operating/o21-revoking-on-a-cut-off-device.md)
- [O22: GO with a read-only disk](operating/o22-go-with-a-read-only-disk.md)
- [O23: The backlog reads zero](operating/o23-the-backlog-reads-zero.md)
- [O24: A full disk's alarm clears itself](operating/o24-a-full-disks-alarm-clears-itself.md)
- [O25: Freed stamps that an archive lost](operating/o25-freed-stamps-that-an-archive-lost.md)
- [O40: One stray history holds up updates among sound devices](operating/o40-a-fork-holds-up-updates.md)
- [O41: A cloned gateway is never named](operating/o41-a-cloned-gateway.md)
- [O42: Upgrading a running mine ends its time, and nothing said so](operating/o42-an-upgrade-ends-the-time.md)
- [O50: GO leaves out a place with two numbers](operating/o50-go-leaves-out-a-place-with-two-numbers.md)
- [O60: NO GO for a sound place, soon after a gateway starts](operating/o60-no-go-after-a-gateway-starts.md)
- [O61: A gateway whose archive stalls reads Healthy](operating/o61-stalled-archive-reads-healthy.md)
- [O62: Sound devices are called dead when a cable comes back](operating/o62-mended-cable-shows-devices-dead.md)
- [O63: GO for an empty place](operating/o63-go-for-an-empty-place.md)
- [O64: A revocation by a slow clock voids a device's last stamps](operating/o64-slow-laptop-voids-stamps.md)
- [O65: A right date is moved back to a slow mine's clock](operating/o65-right-laptop-voids-stamps.md)
- [O66: GO leaves out a place that gives a stretch](operating/o66-places-with-a-stretch.md)
- [O67: `revoke` is refused beside a folder that has only `roster.copy`](operating/o67-only-the-roster-copy.md)
- [O70: `enrol` and `rotate` check no clock](operating/o70-enrol-and-rotate-check-no-clock.md)
- [O71: Revoking a name again revokes another device](operating/o71-revoking-twice-takes-another.md)
- [O72: `mine` says to mend sound feeds after a restart](operating/o72-sound-feeds-are-called-lost.md)
- [O73: A cable takes too few gateways](operating/o73-too-few-gateways-on-a-cable.md)
- [O74: `--place` takes devices that are elsewhere](operating/o74-a-place-takes-too-much.md)
- [O80: GO leaves out a stretch across the datum](operating/o80-go-leaves-out-a-sign-in-capitals.md)
- [O81: A census finds one device alive, and `new-era` seats only that one](operating/o81-census-by-a-slow-clock.md)
- [O82: Healthy, though one death stops the time](operating/o82-healthy-on-two-voters.md)
- [O90: GO leaves out a stretch that has a number at only one end](operating/o90-go-leaves-out-an-open-stretch.md)
- [O91: `status` says that stamps are refused after the disk is freed](operating/o91-status-says-that-a-mended-disk-refuses.md)
- [O92: `recover` blames sound devices where gateways have no cable](operating/o92-recover-blames-sound-devices.md)
- [O93: `install` saves a roster that the running daemon cannot read](operating/o93-install-saves-what-an-old-daemon-refuses.md)
- [O190: A large zone gets no GO](operating/o190-zone-too-large-for-a-go.md)
- [O540: A lying gateway showed the dead as well](operating/o540-a-gateway-showed-the-dead-as-well.md)
- [O740: After a reseat, a new gateway got no alarm from beyond a fall](operating/o740-new-key-after-a-reseat.md)
- [O741: A failed gateway with no cable was passed by](operating/o741-failed-archive-of-three.md)
- [O901: A vehicle that a neighbour still heard was called dead](operating/o901-a-vehicle-was-called-dead.md)
- [O991: a shared backup cannot mend a list of sources](operating/o991-shared-backup-cannot-mend-sources.md)
- [O1400: A vehicle never called a far copy clear](operating/o1400-a-vehicle-never-said-clear.md)
- [O2811: A damaged segment needs room in the temporary folder](operating/o2811-a-damaged-segment-needs-room.md)
- [O2850 to O2852: Reports that ask nobody](operating/reports-that-ask-nobody.md)
- [O3502: An alarm is hidden for 30 s after a crash, while the gateway has no time](operating/o3502-alarm-is-hidden-while-the-gateway-has-no-time.md)
- [O3600: A gateway never mended a segment that it met at its start](operating/a-gateway-never-mended-at-its-start.md)
- [One damaged file kept later ones from being attached](operating/damaged-file-stopped-attaching.md)
- [One gateway had a sound device flagged in others' names](operating/hearsay-replaced-own-reports.md)
- [One gateway hid every newcomer](operating/one-gateway-hid-newcomers.md)
- [Parked voters cost the mine its quorum](operating/parked-voters-cost-the-quorum.md)
- [Retired segments used up the open files](operating/retired-segments-used-up-the-files.md)
- [Revoking a replaced unit ends its replacement](operating/revoking-an-old-unit.md)
- [Rotating the mirror's key stopped every event](operating/mirror-locked-out-by-its-rotation.md)
- [S1106: A gateway whose disk was full under 0.6 was not relieved](operating/s1106-a-full-xfs-disk-of-0-6.md)
- [Small faults of the mirror and its readers](operating/small-faults-at-the-surface.md)
- [The board read its archive only at the start](operating/the-board-read-its-archive-once.md)
- [The cable carried alarms, but not the roster that checks them](operating/the-cable-carried-no-roster.md)
- [The dead were not yet called silent](operating/the-dead-were-not-yet-silent.md)
- [The map showed a fall under Healthy](operating/healthy-beside-a-fall.md)
- [The page hid the first gas alarm, and marked alarms that were off the screen](operating/the-page-hid-the-first-gas-alarm.md)
- [The sweep of drafts deleted a user's files](operating/sweep-deleted-a-users-files.md)
- [The upgrade stopped a gateway whose own disk was full](operating/upgrade-stopped-a-gateway-with-a-full-disk.md)
- [Two cuts kept an alarm from the portal](operating/two-cuts-kept-an-alarm-from-the-portal.md)
- [U62: A gateway that only one branch knew heard no alarms](operating/a-gateway-of-another-branch-heard-no-alarm.md)
- [With no open port, no alarm could alert](operating/the-metrics-file-had-no-alarms.md)
- [`--check` passed a missing collector key](operating/check-passed-a-missing-collector-key.md)
- [`collect` passed over a folder that it could not list](operating/unlisted-folder-passed-over.md)
- [`reseat` and `new-era` seated devices that could not vote](operating/seats-went-beyond-a-gap.md)
- [`reseat` during a fork takes the mine's time](operating/reseat-on-a-fork.md)
- [`revoke NAME` took the device in service, though a retired one had that name](operating/revoke-took-a-namesake.md)
- [`roster admit` gave up when its gateway restarted](operating/admit-gave-up-at-a-restart.md)
- [`segments mend` ended before the file was closed](operating/mend-ended-before-the-closing.md)

## Records

- [A backup of a running device was called damage](records/changed-date-taken-for-changed-bytes.md)
- [A backup passed over records whose arrivals had rotted](records/backup-passed-over-a-bad-order.md)
- [A bad index made a retired segment impossible to attach](records/bad-list-forgot-a-retired-segment.md)
- [A checkpoint took back the news of a dead disk, and a hung disk gave none](records/checkpoint-ends-the-duty.md)
- [A cross-cut was forgotten with its ends](records/cross-cut-dies-with-its-ends.md)
- [A cross-cut was forgotten, or never noticed](records/cross-cuts-that-were-forgotten.md)
- [A dead disk counted as a copy, and stranded an alarm](records/dead-disks-count-as-copies.md)
- [A dead disk made the wait for delivery raise](records/wait-delivered-raises.md)
- [A dead gateway's old word had the last copy erased](records/dead-archive-has-the-last-copy-erased.md)
- [A device of 0.5 could not fetch its log from upgraded neighbours](records/old-device-cannot-fetch-its-log.md)
- [A device that woke from a pause trusted the survey](records/woken-device-trusts-the-survey.md)
- [A failed archive still made stamps clear](records/failed-archive-still-makes-clear.md)
- [A failing disk was called full](records/a-failing-disk-was-called-full.md)
- [A far holder counted for a quarter of an hour after losing its disk](records/far-holder-counts-for-a-quarter-of-an-hour.md)
- [A far holder's proof of one log cleared another](records/proof-of-one-log-clears-another.md)
- [A gateway began its archive under a disk that was not mounted](records/gateway-began-under-a-listed-disk.md)
- [A gateway did not wait for a mirror in its first reading](records/gateway-forgot-a-mirror-in-its-first-reading.md)
- [A gateway that lost its archive forgot whom it may give to](records/new-archive-forgot-its-keepers.md)
- [A holder acknowledged a relapse that it had not saved](records/relapse-was-acknowledged-unsaved.md)
- [A holder erased the last copy on a collector's old word](records/last-copy-is-erased-on-an-old-word.md)
- [A holder never sent on an entry that it had repaired](records/heir-forgets-a-repaired-entry.md)
- [A holder whose disk had stalled erased the last copy](records/stalled-holder-erases-the-last-copy.md)
- [A holder whose disk was dead was never asked again](records/stalled-holder-is-not-asked-again.md)
- [A holder's new stamps waited for a vehicle's whole backlog](records/new-stamps-waited-for-a-vehicles-backlog.md)
- [A log that was half restored was called clear](records/half-restored-log-is-called-clear.md)
- [A lost end was mended into silence](records/lost-end-was-mended-into-silence.md)
- [A mirror on its own host took records into a hidden archive](records/mirror-gave-to-its-hidden-archive.md)
- [A mirror took back all that it had retired](records/mirror-took-back-what-was-retired.md)
- [A moving vehicle made only 256 lost copies again, ever more seldom](records/vehicle-makes-lost-copies-slowly.md)
- [A new device in an old mine marked its stamps as possible retries](records/a-new-device-marked-its-stamps-as-retries.md)
- [A new stamp was starved by its own device's backlog](records/new-stamps-starved-behind-a-backlog.md)
- [A parked vehicle forgot a holder that was only cut off](records/vehicle-forgot-a-holder-that-was-only-cut-off.md)
- [A paused holder erased the last copy](records/paused-holder-erases-the-last-copy.md)
- [A record and a receipt were served from a commit that was not saved](records/unsaved-commit-is-served.md)
- [A request could be played again after its receiver restarted](records/request-played-again.md)
- [A restart forgot the doubt of a survey](records/restart-forgets-a-doubt.md)
- [A restore or a late mount under a running mirror left a hole](records/restore-under-a-running-mirror.md)
- [A retry of a lost stamp was called archived](records/retry-of-a-lost-stamp-is-called-archived.md)
- [A retry whose key was forgotten had no mark](records/forgotten-key-had-no-mark.md)
- [A revoked key emptied a gateway's archive](records/revoked-key-emptied-a-gateway.md)
- [A salvage left no room to erase](records/salvage-leaves-no-room-to-erase.md)
- [A scratch mirror with the mine's key emptied a gateway](records/scratch-mirror-with-the-same-key.md)
- [A scratch mirror, or a wrong date, made a gateway give its records up](records/scratch-mirror-relieved-a-gateway.md)
- [A second restore of a large archive took nothing](records/second-restore-took-nothing.md)
- [A short cross-cut put no survey in doubt](records/short-crosscut.md)
- [A small disk was kept full of archived stamps](records/small-disk-is-kept-full.md)
- [A small mine did not report stamps that one archive had](records/small-mine-trusts-one-archive.md)
- [A sound holder's receipts failed for hours](records/a-holders-receipts-failed-for-hours.md)
- [A stalled disk had retries stamped again](records/stall-has-retries-stamped-again.md)
- [A stamp between a start and a fall could not be traced](records/stamp-between-a-start-and-a-fall.md)
- [A stamp of one receipt stayed exposed in both archives](records/thin-stamp-in-both-archives-stays-exposed.md)
- [A start on a bad disk stranded an alarm](records/bad-disk-at-a-start.md)
- [A storm left a vehicle's stamps a copy short](records/storm-leaves-a-vehicles-stamps-short.md)
- [A stuck neighbour's alarms were never counted](records/a-stuck-neighbours-alarms-were-never-counted.md)
- [A trial took the place of a mirror of 0.5](records/trial-took-an-old-mirrors-place.md)
- [A true `clear` failed its test](records/a-true-clear-failed-its-test.md)
- [A vehicle counted copies that were erased](records/vehicle-counts-erased-copies.md)
- [A vehicle issued stamps with one copy, among sound neighbours](records/a-vehicle-issued-stamps-with-one-copy.md)
- [A vehicle's alarm waited for a lead that had lost it](records/a-vehicles-alarm-waited-for-its-lead.md)
- [A vehicle's entry could have no lead](records/a-vehicles-entry-had-no-lead.md)
- [A vehicle's second holder slept through its turn](records/second-holder-sleeps-through-its-turn.md)
- [A walk outran the news of a cross-cut](records/walk-outruns-a-crosscut.md)
- [After `collect --free`, a retry was stamped again with no mark](records/a-retry-was-stamped-again-after-a-free.md)
- [After a bad sector, the stream repeated events in silence](records/stream-repeated-events-after-damage.md)
- [After a crash, a long log's last alarm was an ordinary stamp](records/a-crash-made-an-alarm-plain.md)
- [After a merge, `collect` never took what it had refused](records/large-archive-dropped-the-other-history.md)
- [After a merge, a retry key found another device's stamp](records/key-of-another-device.md)
- [After a power cut, the stream withheld events that it had given](records/stream-took-back-a-commit.md)
- [An alarm just after a restart stopped at one gateway](records/alarm-after-a-restart.md)
- [An alarm never crossed a cut cable in a mine of over 20 devices](records/third-gateway-was-not-counted.md)
- [An alarm past the ration rang nowhere](records/alarm-past-the-ration.md)
- [An alarm stopped at a gateway with no cable](records/alarm-stops-at-one-gateway.md)
- [An alarm that came back to an empty disk was no longer urgent](records/restored-alarm-is-not-urgent.md)
- [An alarm waited 40 s for a roster update, and 50 s for a dead sensor](records/alarm-waits-for-a-rest.md)
- [An alarm waited behind another program's retry](records/alarm-waits-behind-a-retry.md)
- [An old word that stamps were clear could be played again](records/old-word-ends-the-duty.md)
- [An open file that was cut short streamed in silence](records/cut-file-streamed-in-silence.md)
- [An upgraded mirror relieved a gateway of 0.6 unguarded](records/upgraded-mirror-emptied-an-old-gateway.md)
- [Devices erased the last copy on the word of a list](records/erased-on-a-list.md)
- [Each restart renewed a stuck neighbour's share](records/each-restart-renewed-a-stuck-neighbours-share.md)
- [Exposure was understated after the loss of an issuer or its disk](records/exposure-after-a-loss-is-understated.md)
- [H326: A liar's many starts kept its neighbours busy](records/h326-many-starts.md)
- [Half of a pair counted as a far copy after a restart](records/half-a-pair-counted-after-a-restart.md)
- [Holders forgot that a stamp was exposed again](records/holder-forgets-a-relapse.md)
- [Holders that kept pausing held a lost issuer's alarm up](records/pausing-holders-hold-an-alarm-up.md)
- [Items had no arrival, or two](records/items-with-no-arrival.md)
- [L1900: A retry's log came back behind every backlog](records/l1900-retry-waits-behind-a-backlog.md)
- [L2300: A vehicle with a new disk stamped retries twice, beside their holders](records/l2300-a-vehicles-retry-beside-its-holders.md)
- [L3400: some retries were stamped again beside their holders](records/l3400-some-retries-are-stamped-again.md)
- [L3503: A retry is not marked while its one holder is off](records/l3503-retry-is-not-marked-while-its-one-holder-is-off.md)
- [Many `get`s at once said one copy](records/gets-at-once-say-one-copy.md)
- [Many gets at once stalled a daemon](records/parallel-gets-stalled-a-daemon.md)
- [Mending deleted the sound file that had the lost rows](records/mending-deleted-the-sound-file.md)
- [Mount tables were misread](records/mount-tables-were-misread.md)
- [Nothing proved who sent a request](records/nothing-proves-who-sent-a-request.md)
- [O191: Liars spoiled an alarm's call for a gateway](records/o191-liars-spoil-a-call.md)
- [O192: Records turned slowly to a far gateway](records/o192-slow-turn-to-a-far-gateway.md)
- [O801: A mended holder was still called full](records/o801-mended-holder-is-called-full.md)
- [O1959: Restarts just after a heal hold up alarms](records/o1959-restarts-hold-up-alarms.md)
- [Old adverts led alarms to gateways that were off](records/old-adverts-stop-alarms.md)
- [On a vehicle, `--wait-delivered` failed in a calm mine](records/a-vehicle-denied-a-delivery.md)
- [One alarm flooded the way to a lost gateway](records/alarm-floods-a-lost-gateway.md)
- [One bad sector made an archive forget what it had retired](records/bad-list-of-a-retired-segment.md)
- [One gateway's word ended the holders' duty, hid exposure and made a stamp clear](records/one-gateways-word-ends-the-duty.md)
- [One holder's word ended a vehicle's report, for good](records/one-holder-hides-a-vehicles-exposure.md)
- [One lost journal entry left the mine unhealthy for good](records/lost-journal-entry-stays-damaged.md)
- [Parked spares made a small mine count as large](records/parked-spares-enlarge-a-mine.md)
- [R1: Holders forgot scattered copies](records/r1-holders-forget-scattered-copies.md)
- [R2: Many starts cost a device its copies](records/r2-many-starts.md)
- [R3: A survivor stopped stamping](records/r3-survivor-stops-stamping.md)
- [R3: Dead neighbours count as in reach](records/r3-dead-neighbours-are-peers.md)
- [R4: A vehicle's holders were never replaced](records/r4-a-vehicles-holders.md)
- [R5: No far copy near a busy gateway](records/r5-no-far-copy-near-a-busy-gateway.md)
- [R6: A destroyed far holder went unnoticed](records/r6-a-dead-far-holder.md)
- [R7: Made-up names fill the table of neighbours](records/r7-table-of-strangers.md)
- [R8: One jammed channel blocks all sixteen](records/r8-jammed-queue.md)
- [R9: Archives do not refill each other](records/r9-archives-do-not-refill-each-other.md)
- [R10: A retry key stamped twice](records/r10-a-retry-key-stamps-twice.md)
- [R11: a sound store was called damaged](records/r11-never-written-page.md)
- [R12: What a liar can keep from the records](records/r12-what-a-liar-can-keep-from-the-records.md)
- [R13: a failed read emptied an archive's volume](records/r13-failed-read-empties-a-volume.md)
- [R14: Archived stamps lost their holders](records/r14-archived-stamps-lose-their-holders.md)
- [R15: A new archive was never filled](records/r15-a-new-archive-is-never-filled.md)
- [R16: A salvage was not told to the log](records/r16-a-salvage-is-not-told-to-the-log.md)
- [R17: `collect --free` erased receipts that it never archived](records/r17-free-erases-receipts.md)
- [R18: A full disk stopped copying](records/r18-a-full-disk-stops-copying.md)
- [R19: A stamp in doubt blocked uploads](records/r19-a-stamp-in-doubt-blocks-uploads.md)
- [R20: The last neighbour got no copy](records/r20-the-last-neighbour-gets-no-copy.md)
- [R21: A far copy that stopped short was never made again](records/r21-a-far-copy-that-stopped-short.md)
- [R22: A receipt from a lost disk went on counting](records/r22-a-stale-receipt-counts.md)
- [R23: A stalled holder was counted](records/r23-a-stalled-holder-is-counted.md)
- [R24: An empty disk did not ask vehicles](records/r24-vehicles-are-not-asked.md)
- [R25: A failed read at a start hid all logs](records/r25-a-failed-read-hides-all-logs.md)
- [R26: a bad sector in an archive was never noticed](records/r26-archive-rot-unnoticed.md)
- [R27: A gateway asks after the dead too late](records/r27-asking-after-the-dead.md)
- [R27: Holders did not send up a silent device's stamps](records/r27-holders-do-not-upload.md)
- [R28: A replaced unit stranded its far copies](records/r28-a-replaced-unit-strands-its-far-copies.md)
- [R29: two gateways on one archive counted as two](records/r29-shared-archive-counts-twice.md)
- [R30: A retried batch flooded the air](records/r30-a-retried-batch-floods-the-air.md)
- [R31: Retry keys filled a disk for good](records/r31-retry-keys-fill-the-disk.md)
- [R32: Many logs refused copies and burned the processor](records/r32-many-logs.md)
- [R33: One early capture took the witnesses from its entry](records/r33-one-capture-unvouches-an-entry.md)
- [R34: one bad page cost a whole block of records](records/r34-one-page-costs-a-block.md)
- [R35: A backlog drained slowly through loss](records/r35-a-backlog-drains-slowly-through-loss.md)
- [R36: The keys of erased stamps die with their issuer's disk](records/r36-keys-of-erased-stamps-die-with-the-disk.md)
- [R37: Freeing erased the only receipts, at their holders](records/r37-freeing-erases-the-holders-only-receipts.md)
- [R38: A copy that nobody could repair stayed damaged for good](records/r38-damage-that-nobody-can-repair.md)
- [R40: One dead neighbour refuses a batch](records/r40-one-dead-neighbour-refuses-a-batch.md)
- [R41: Receipts of rotated holders are refused](records/r41-receipts-of-rotated-holders-are-refused.md)
- [R42: A deleted store loses a race](records/r42-a-deleted-store-loses-a-race.md)
- [R43: Pauses keep a dead holder](records/r43-pauses-keep-a-dead-holder.md)
- [R44: A damaged roster hid an archive](records/r44-damaged-roster-hides-an-archive.md)
- [R45: A clean stop loses trails](records/r45-a-clean-stop-loses-trails.md)
- [R46: A new era drops trails](records/r46-a-new-era-drops-trails.md)
- [R47: A collectors gateway keeps the only copy](records/r47-a-collectors-gateway-keeps-the-only-copy.md)
- [R60: A lone device never stamped keyed events](records/r60-a-lone-device-never-stamps-keyed-events.md)
- [R61: A disk that was briefly full forgot keys](records/r61-a-brief-full-disk-forgets-keys.md)
- [R62: An empty disk did not notice that its holders were away](records/r62-missing-holders-go-unnoticed.md)
- [R63: A stamp in doubt on a full disk was lost by a restart](records/r63-a-doubt-on-a-full-disk-is-lost.md)
- [R64: A second start forgot that the disk was old](records/r64-a-second-start-forgets-an-old-disk.md)
- [R65: A bad page forgot keys that holders had](records/r65-a-bad-page-forgets-keys-that-holders-have.md)
- [R66: Upgraded holders listed too little](records/r66-upgraded-holders-list-too-little.md)
- [R67: A retry key waits only ten minutes](records/r67-a-key-waits-only-ten-minutes.md)
- [R68: A disk with no sign of what it lacks](records/r68-a-disk-with-no-sign-of-what-it-lacks.md)
- [R70: Freeing after a restart erases first receipts](records/r70-freeing-after-a-restart-erases-first-receipts.md)
- [R71: Doubt on a failing disk stamps twice](records/r71-doubt-on-a-failing-disk-stamps-twice.md)
- [R72: An old store found on a full disk](records/r72-an-old-store-found-on-a-full-disk.md)
- [R73: Vehicle holders drive off](records/r73-vehicle-holders-drive-off.md)
- [R74: Failed reads salvage a sound store](records/r74-failed-reads-salvage-a-sound-store.md)
- [R80: Later receipts replaced or hid the first](records/r80-first-receipts-were-replaced.md)
- [R81: A key stamped twice at a junction](records/r81-holders-behind-a-junction.md)
- [R82: Late receipts reached no archive](records/r82-late-receipts-reach-no-archive.md)
- [R83: One copy just after a cut heals](records/r83-one-copy-after-a-heal.md)
- [R84: A vehicle that loses its disk stamps keys twice](records/r84-a-vehicle-loses-its-disk.md)
- [R85: Copies that a holder erased were never made again](records/r85-erased-copies-were-not-made-again.md)
- [R86: A vehicle's far copy was never checked](records/r86-a-vehicles-far-copy-was-never-checked.md)
- [R87: `get` counted dead holders for 11 s](records/r87-get-counted-dead-holders.md)
- [R88: An old disk on a slow radio stamped keys twice](records/r88-an-old-disk-on-a-slow-radio.md)
- [R89: One bad page cost a device a block of its records](records/r89-a-page-of-shared-blobs.md)
- [R90: A revoked gateway hid lost records](records/r90-a-revoked-gateway-hid-lost-records.md)
- [R91: Two bad sectors passed for a failed disk](records/r91-two-bad-sectors.md)
- [R92: A full holder erases a first receipt](records/r92-a-full-holder-erases-a-first-receipt.md)
- [R93: A parked vehicle tells only once whose entries it holds](records/r93-parked-vehicles-tell-only-once.md)
- [R94: A restart forgets a device that is off](records/r94-a-restart-forgets-a-device-that-is-off.md)
- [R100: One device can fill an archive](records/r100-one-device-fills-an-archive.md)
- [R101: One bad page costs a block of an earlier release's archive](records/r101-old-volumes-lack-twins.md)
- [R102: A device that two gateways refuse is slow to a third](records/r102-two-gateways-over-quota.md)
- [R110: A crowd hides the holders](records/r110-a-crowd-hides-the-holders.md)
- [R111: A stranger ends an empty disk's doubt](records/r111-a-stranger-ends-the-doubt.md)
- [R112: Parked holders are forgotten](records/r112-parked-holders-are-forgotten.md)
- [R113: A refused device is slow to return](records/r113-a-refused-device-is-slow-to-return.md)
- [R130: What `collect` adds to a gateway's archive reaches no second one](records/r130-collected-records-stay-in-one-archive.md)
- [R131: A batch that the cable loses stays in one archive](records/r131-lost-datagram-leaves-one-archive.md)
- [R132: A stop leaves an old roster in the folder](records/r132-a-stop-leaves-an-old-roster.md)
- [R140: A collector during a restore makes keys stamp twice](records/r140-a-collector-during-a-restore.md)
- [R141: The last neighbour to answer is not heard](records/r141-the-last-neighbour-is-not-heard.md)
- [R142: A reading below zero is refused once the counter has passed zero](records/r142-a-reading-below-zero-is-refused-later.md)
- [R143: An erase hides an old store](records/r143-an-erase-hides-an-old-store.md)
- [R144: After a lost disk, the newest keys are the ones dropped](records/r144-restored-logs-lose-recent-keys.md)
- [R145: A bad page takes keys that were fetched back](records/r145-a-bad-page-takes-recalled-keys.md)
- [R146: A stamp that is freed behind a cut leaves its key on one disk](records/r146-a-lone-stamp-is-freed-with-its-key.md)
- [R147: After a restart, an empty disk waits for strangers](records/r147-a-restart-waits-for-strangers.md)
- [R148: Stamps that 0.2 had archived never get their third copy](records/r148-old-short-stamps-stay-short.md)
- [R149: After an outage, a sleeper sends nothing to an idle gateway](records/r149-uploads-rest-after-an-outage.md)
- [R160: A restored archive never gets its receipts back](records/r160-a-restored-archive-gets-no-receipts.md)
- [R161: Crossed keys stamp twice](records/r161-crossed-keys-stamp-twice.md)
- [R162: A bad page leaves freed keys in doubt](records/r162-a-bad-page-leaves-freed-keys-in-doubt.md)
- [R163: A neighbour that has lost its own disk ends a wait](records/r163-a-neighbour-that-forgot-takes-names-back.md)
- [R164: A vehicle that is freed out of reach stamps a key twice](records/r164-a-vehicle-is-freed-out-of-reach.md)
- [R165: A power cut in a room forgets an empty disk's holders](records/r165-a-power-cut-in-a-room-forgets-holders.md)
- [R166: A backup puts an old roster into a running gateway's archive](records/r166-a-backup-puts-back-an-old-roster.md)
- [R167: An archive that loses a lone receipt is not sent it again](records/r167-a-lone-receipt-is-not-sent-again.md)
- [R168: `collect --free` could erase the only evidence of a fork](records/r168-freeing-erases-a-fork.md)
- [R176: Nothing shows who is far in one room](records/r176-packed-room.md)
- [R230: The background check read from memory](records/r230-scrub-reads-memory.md)
- [R231: A store that was copied over went unnoticed](records/r231-store-copied-over.md)
- [R398: A full disk with a bad page could not be freed](records/r398-bad-page-on-a-full-disk.md)
- [R426: An emptied far holder counted for two minutes](records/r426-emptied-far-holder.md)
- [R520: A destroyed gateway counted for 12 minutes](records/r520-destroyed-gateway-still-counts.md)
- [R581: Small drawn mines get clear late](records/r581-drawn-mines-get-clear-late.md)
- [R781: A fall near a gateway at its limit takes old stamps](records/r781-fall-near-a-gateway-at-its-limit.md)
- [R990: records are given up to an unmounted folder on its first use](records/r990-first-use-of-an-unmounted-folder.md)
- [R1900: A first run gave records to a mount point that nothing listed](records/r1900-first-run-under-an-unlisted-mount-point.md)
- [R2001: A trial that was confirmed once passed for the mirror's successor](records/r2001-a-confirmed-trial-passed-for-a-successor.md)
- [R2003: A fall near a busy gateway took old stamps](records/r2003-fall-near-a-busy-gateway.md)
- [R2810: Freeing can leave one copy](records/r2810-freeing-can-leave-one-copy.md)
- [R2812: A reading outlasts its archive](records/r2812-a-reading-outlasts-its-archive.md)
- [R3500: A lost issuer's clear stamps have no owner](records/r3500-a-lost-issuers-clear-stamps-have-no-owner.md)
- [R3501: Two archives within one fall make a stamp clear](records/r3501-two-archives-within-one-fall.md)
- [Readers guessed wrongly where a commit ended](records/half-of-a-commit.md)
- [Readings took the room that was kept for alarms](records/readings-took-the-room-for-alarms.md)
- [Records were given up to a disk that was not mounted](records/given-up-to-an-unmounted-disk.md)
- [Relief read back from memory, and from pages that were not on the disk](records/relief-read-back-from-memory.md)
- [Retired devices counted towards a fall's length](records/retired-devices-count-for-distance.md)
- [Retiring a buried device stranded its stamps](records/retired-issuers-stamps-stay-exposed.md)
- [Rot in a backup or on a shelf went unseen, or cost the whole file](records/rot-in-a-backup-or-on-a-shelf.md)
- [S3204: a deaf neighbour stopped a vehicle's stamps](records/s3204-a-deaf-neighbour-stops-a-vehicle.md)
- [Signing the survey made a near copy clear](records/survey-makes-a-near-copy-clear.md)
- [Stamps that both archives had were reported as exposed for minutes](records/second-archive-is-asked-late.md)
- [Stamps that only holders had stayed out of the archive](records/holders-never-refill-the-archive.md)
- [The first report after a silence understated exposure](records/first-report-takes-lapsed-words.md)
- [The manual's backup emptied itself](records/backup-emptied-itself.md)
- [The mirror moved past what it had not taken](records/mirror-moved-past-what-it-lacked.md)
- [The news of a cross-cut was never told](records/opening-was-never-told.md)
- [The shelf of a lost archive could not be brought back](records/shelf-of-a-lost-archive.md)
- [Two alarms took turns with no rest, and a device hung](records/two-alarms-take-turns-for-ever.md)
- [Two dead neighbours keep a few devices' stamps exposed for good](records/two-dead-neighbours-keep-stamps-exposed.md)
- [Two far holders made a pair, though they never held the stamp together](records/two-far-holders-that-never-held-it-together.md)
- [Two full gateways held an alarm up](records/full-gateways-hold-up-an-alarm.md)
- [Two heals echoed, and exposed a calm mine twice a minute](records/two-heals-echo.md)
- [U3: Records that a judge called lost under 0.5](records/records-that-a-judge-of-0-5-called-lost.md)
- [U26: Invariants that neighbours could break](records/u26-invariants-that-neighbours-decide.md)
- [V394: A retry was stamped again while its log was coming back](records/v394-retry-outruns-its-log.md)
- [V396: A stamp between two power cuts could not be traced](records/v396-stamp-between-two-power-cuts.md)
- [V900: A power cut that leaves a marker's length is called damage](records/v900-a-markers-length.md)
- [Waiting alarms left a batch at a time, and were called delivered at one gateway](records/alarms-of-a-cut-trickled-out.md)
- [With no survey, a broken loop passed for a tunnel](records/broken-loop-passes-for-a-tunnel.md)
- [With no survey, exposure was not reported](records/no-survey-hides-exposure.md)
- [With one gateway, far copies rested for ten minutes after a storm](records/far-copies-rest-after-a-storm.md)
- [With three gateways, a failed archive still made stamps clear](records/third-gateway-hides-a-failed-archive.md)
- [`collect --free` erased an alarm that a gateway was still owed](records/freed-alarm-never-crosses-the-cut.md)
- [`collect --free` kept an alarm from the surface, and exited 0](records/freed-before-delivery.md)
- [`collect` gave records to the old place of a moved archive](records/the-old-place-of-a-moved-archive.md)
- [`get` counted a copy that was never kept](records/get-counts-a-copy-that-was-never-kept.md)
- [`get` said clear of an archive that was gone](records/clear-on-a-word-from-before-the-request.md)

## Wide or missing time

- [A backlog starves the time](service/backlog-starves-the-time.md)
- [A gateway that is restarted at once serves no mirror for five seconds](service/restarted-gateway-finds-its-port-taken.md)
- [A room on a thin tunnel splits the mine](service/room-on-a-thin-tunnel-splits-the-mine.md)
- [A silent issuer's many starts cost their square](service/many-starts-cost-their-square.md)
- [A small mine had no time for three minutes after a new era](service/new-era-gives-no-time.md)
- [A stalled archive was timed from before the gateway could see it](service/stall-was-timed-before-it-began.md)
- [A thin datum doubles every vote](service/thin-datum-doubles-every-vote.md)
- [Alarms waited for others' reading](service/alarms-waited-at-the-archive.md)
- [No stamp was ever called clear (O983, open)](service/never-called-clear.md)
- [One liar used up a sound sensor's room, or the disk's inodes](service/liar-filled-an-archive.md)
- [S1: Retries fill the air](service/s1-retries-fill-the-air.md)
- [S2: Tolerated liars stop a thin mine](service/s2-liars-stop-a-thin-mine.md)
- [S3: A link that loses every other beacon gives no time](service/s3-every-other-beacon.md)
- [S4: A group cannot cross a crowd](service/s4-crowds.md)
- [S5: The datum is moved for no need](service/s5-datum-is-moved-for-no-need.md)
- [S6: A group that the voters refuse is never replaced](service/s6-refused-group-stays.md)
- [S7: A device waits for a day, or for good, around a new era](service/s7-waiting-around-an-era.md)
- [S8: A new era after `recover` seats one voter](service/s8-one-voter-of-ten.md)
- [S9: Restarting every daemon loses the time](service/s9-restarting-every-daemon.md)
- [S10: anchors fed by the mine's own NTP server widened it](service/s10-timing-loop.md)
- [S11: A partial reboot ends mine-wide time](service/s11-partial-reboot.md)
- [S12: A heal discards the surviving time](service/s12-heal-discards-the-time.md)
- [S13: Feeds return, but the time does not](service/s13-feeds-return-but-not-the-time.md)
- [S14: Two pairs shun each other](service/s14-pairs-shun-each-other.md)
- [S15: Voters that cannot write stop voting](service/s15-read-only-voters.md)
- [S16: A rolling restart drops the time a minute later](service/s16-rolling-restart.md)
- [S17: Parked vehicles keep fixed neighbours out](service/s17-parked-vehicles.md)
- [S18: Rotating many keys cuts a device off](service/s18-rotation-outruns-the-roster.md)
- [S19: A sound clock cannot keep up](service/s19-sound-clock-falls-behind.md)
- [S20: Two sound feeds never anchor the mine](service/s20-feeds-that-never-anchor.md)
- [S21: Records are late](service/s21-records-are-late.md)
- [S22: random mines with channels that do not mend](service/s22-random-mines-that-do-not-mend.md)
- [S23: A squatter keeps a datum of three wide](service/s23-a-squatter-keeps-a-datum-of-three-wide.md)
- [S24: A rated calendar widens a plain restart](service/s24-rated-calendar-widens-a-restart.md)
- [S29: A re-rated tick does not reach the chip until a restart](service/s29-tick-rerated-while-running.md)
- [S40: One lying anchor of two widens an anchored mine](service/s40-lying-anchor-widens-the-mine.md)
- [S41: An upgrade ends the time of a mine with no feed](service/s41-upgrade-ends-the-time.md)
- [S42: Voters that are pledged far apart never grant a lease](service/s42-pledges-far-apart.md)
- [S43: Survivors that were cut off cannot bring the time back](service/s43-survivors-of-an-outage.md)
- [S44: A member drops out a minute after its start](service/s44-member-drops-out-after-a-minute.md)
- [S45: A member's line cannot keep up](service/s45-line-cannot-keep-up.md)
- [S46: slow narrowing at the default ratings](service/s46-slow-narrowing-at-default-ratings.md)
- [S48: Feeds that are mended in a restart contradict the counters](service/s48-mended-feeds-contradict-the-counters.md)
- [S60: Wide intervals under heavy loss](service/s60-wide-under-heavy-loss.md)
- [S61: Records back up on poor air](service/s61-records-back-up-on-poor-air.md)
- [S62: A jam that moves takes the time](service/s62-a-jam-that-moves.md)
- [S63: A burst in a full room costs the lease](service/s63-a-burst-in-a-full-room.md)
- [S70: Hand-overs in a fast slew widen the mine](service/s70-hand-overs-in-a-slew.md)
- [S90: A counter below zero issues no stamp](service/s90-no-stamps-below-zero.md)
- [S91: Late links give no time on several channels](service/s91-late-links-among-sleepers.md)
- [S92: Links that keep few channels are wide](service/s92-links-on-few-channels.md)
- [S93: A stamp goes in doubt on idle air](service/s93-pause-outlasts-the-stamp.md)
- [S94: A packed room's gateway hears from nobody](service/s94-a-packed-room-is-unheard.md)
- [S100: A busy mine is slow after a blackout, and refuses stamps](service/s100-busy-mine-after-a-blackout.md)
- [S101: Members that are lost in a hand-over leave a slow margin](service/s101-loss-in-a-hand-over.md)
- [S102: A device that starts in a hand-over changes over early](service/s102-start-in-a-hand-over.md)
- [S120: A member starts an heir at a rival's rate](service/s120-heir-takes-a-rivals-rate.md)
- [S121: An upload widens a daemon that has no privileges](service/s121-upload-widens-the-packaged-daemon.md)
- [S130: A false crowd, and a false gateway](service/s130-a-false-crowd.md)
- [S131: A wild rate makes a device deaf](service/s131-a-wild-rate-makes-a-device-deaf.md)
- [S132: Rival groups slow a start](service/s132-rivals-at-a-start.md)
- [S133: A packed room is slow after a power cut](service/s133-power-cut-in-a-packed-room.md)
- [S134: A thin district starts slowly](service/s134-a-thin-district-starts-slowly.md)
- [S187: A lossy vein has no lasting time](service/s187-lossy-vein.md)
- [S188: A gateway takes fewer stamps than usual](service/s188-slow-gateway.md)
- [S189: A blast's stamps wait longer than in 0.4](service/s189-blast-waits-longer.md)
- [S205: Restarts in a split leave a slow margin](service/s205-split-with-no-quorum.md)
- [S221: Lines that go round](service/s221-lines-go-round.md)
- [S251: A busy road loses the time](service/s251-a-busy-road-loses-the-time.md)
- [S292: A quiet room never sleeps](service/s292-quiet-room-never-sleeps.md)
- [S293: Stranded sleepers drew twice their current](service/s293-stranded-sleepers.md)
- [S404: A freed holder fills again](service/s404-freed-holder-fills-again.md)
- [S457: A long blackout stays wide](service/s457-long-blackout-stays-wide.md)
- [S464: A cut-off pair loses its group](service/s464-cut-off-pair.md)
- [S465: Feeds that fail before the power leave seconds](service/s465-feeds-fail-first.md)
- [S469: Two reboots on late links leave seconds](service/s469-late-links-leave-seconds.md)
- [S924: A full device whose index had lost its root gave no time](service/s924-bad-root-of-the-index.md)
- [S940: An impostor widens vehicles](service/s940-an-impostor-widens-vehicles.md)
- [S1001: A holder with a long log was never freed](service/s1001-slow-holder.md)
- [S2009: A device that missed an era waits 36 s](service/s2009-missed-era-waits.md)
- [S3300: The time stalls at a crowded fork](service/s3300-the-time-stalls-at-a-crowded-fork.md)
- [Sleepers that restart beside a fall miss its heal](service/restarted-sleepers-miss-a-heal.md)
- [The fix of S63 lost records in tunnels](service/s63-tunnels-gave-way-too.md)
- [Two members failed in a hand-over (S981, open)](service/members-fail-in-a-hand-over.md)
- [Two neighbours in range did not meet (S982, open)](service/neighbours-that-do-not-meet.md)
- [Vehicles call without a budget](service/vehicles-call-without-a-budget.md)
- [Vehicles starve a new group of its lines](service/vehicles-starve-a-group-of-its-lines.md)
- [Vehicles widen in calm (S980, open)](service/vehicles-widen-in-calm.md)

## Wrong times

- [A capture is signed wrong after its daemon knows of a pause](time/capture-after-a-known-pause.md)
- [A chip that became sound after the start shows no pause](time/late-chip-shows-no-pause.md)
- [A chip that was set after the start told no neighbour of its leap](time/chip-that-was-set-late-told-no-leap.md)
- [A chip with no battery, or one that lost its date, times a blackout](time/chip-with-no-battery-times-a-blackout.md)
- [A chip's drift or correction loses the time for good](time/chip-drift-loses-the-time.md)
- [A date that is put right on waking hides a pause](time/corrected-date-hides-a-pause.md)
- [A fast laptop puts a mine a day ahead for good](time/fast-laptop-dates-an-era.md)
- [A first rate that is measured in a storm stays](time/u18-first-rate-in-a-storm.md)
- [A flag, or distance, splits a chain of NTP servers](time/a-flag-or-distance-splits-a-chain.md)
- [A long blackout in the first lease leaves the voters refusing every group](time/long-blackout-in-the-first-lease.md)
- [A new era takes the time from a fresh capture](time/capture-before-a-new-era.md)
- [A passed warning gives a late starter too low a ceiling](time/passed-warning-is-dated-too-early.md)
- [A past reading that grew 5% wider](time/u19-past-reading-grew-wider.md)
- [A pause that a rated chip shows is missed, or loses the time](time/pause-between-two-starts.md)
- [A pause that feeds show is missed, or leaves no time](time/news-of-a-pause-stops-short.md)
- [A pause that three chips showed is forgotten](time/pause-that-chips-showed-is-forgotten.md)
- [A ruling on unrated chips was not saved](time/a-ruling-on-unrated-chips-was-not-saved.md)
- [A shutdown that kills the daemon hides a set chip](time/shutdown-that-kills.md)
- [A slew stretches an assurance](time/u15-slew-stretches-an-assurance.md)
- [A sound device blamed its own clock (T984)](time/sound-device-blames-its-clock.md)
- [A source counts twice until all its names are known](time/names-of-a-feed.md)
- [A trim of the chips after a restart is not saved](time/chip-trimmed-after-a-restart.md)
- [A young measure of the chip's rate leaves a margin after a long blackout](time/young-measure-of-a-chip-leaves-a-margin.md)
- [An empty disk goes back within an era](time/empty-disk-goes-back-within-an-era.md)
- [An old era lingers beside anchored neighbours](time/old-era-lingers-beside-an-anchor.md)
- [An unrated chip shows no pause between two starts](time/unrated-chip-misses-a-pause-between-starts.md)
- [Chips in local time look like a pause](time/chips-in-local-time.md)
- [Chips show a pause, and are not heeded](time/chips-show-a-pause.md)
- [Feeds do not settle a pause that has been allowed for](time/feeds-leave-a-pause-open.md)
- [Feeds show a pause, and are not heeded](time/feeds-show-a-pause.md)
- [Feeds show no pause just after a blackout, or where no fault is tolerated](time/feeds-show-no-pause-without-a-mark.md)
- [Four more places where unknown passed for known](time/unknown-feeds-and-chips.md)
- [Nobody flagged a vehicle whose counter leapt in heavy traffic](time/leaping-vehicle-in-a-crowd.md)
- [On full disks an era is founded twice](time/full-disks-found-an-era-twice.md)
- [One NTP server counts as two feeds](time/one-server-counts-as-two-feeds.md)
- [One source of time counts twice, in three more ways](time/one-source-counts-twice-again.md)
- [One wild reading of all chips costs the time](time/wild-reading-of-all-chips.md)
- [Pauses that differ lose the time, and pass a wrong stamp](time/unequal-pauses.md)
- [Replaced voters make a second quorum](time/replaced-voters-make-a-second-quorum.md)
- [Servers that smear a leap second are believed](time/smears-are-believed.md)
- [Setting a chip breaks an assurance](time/setting-a-chip-breaks-an-assurance.md)
- [T1: a power cut turned time back by the host clock's drift](time/t1-calendar-drifts-from-its-chip.md)
- [T2: Three unseen steps outvote the rest](time/t2-unseen-steps-in-turn.md)
- [T3: A parted member that lies is never replaced](time/t3-parted-member-stays.md)
- [T4: A liar's last words second the next](time/t4-last-words-of-a-liar.md)
- [T5: One wrong feed of two steers the mine](time/t5-one-wrong-feed-of-two.md)
- [T6: A liar and a wrong calendar choose the start](time/t6-liar-and-calendar-choose-the-start.md)
- [T7: A liar picks the mine's rate](time/t7-liar-picks-the-rate.md)
- [T8: An assurance of `wait` is broken](time/t8-assurances-are-broken.md)
- [T9: A stale ruler accuses a sound device](time/t9-flag-by-a-stale-ruler.md)
- [T10: A member whose line jumps is not flagged](time/t10-broken-line-not-flagged.md)
- [T11: UTC was 37 s wrong while a program exited](time/t11-utc-at-exit.md)
- [T12: a free-running NTP server was taken for UTC](time/t12-free-running-server.md)
- [T13: Four ways to a wrong answer, by reading](time/t13-four-readings.md)
- [T14: a stalled daemon turned time back](time/t14-stall-turns-time-back.md)
- [T15: A calendar that is rated late turns time back](time/t15-rerated-calendar.md)
- [T16: An era signed on a slow clock turns time back](time/t16-era-date-lowers-the-ceiling.md)
- [T17: A device in holdover stops saving its time](time/t17-holdover-saves-no-time.md)
- [T18: The page gives a time after its device has stopped](time/t18-page-outlives-the-device.md)
- [T19: The first rate's error stays](time/t19-first-rate-stays.md)
- [T30: A page is tighter than its device](time/t30-a-page-is-tighter-than-its-device.md)
- [T32: Winding up an era turns an empty disk back](time/t32-wind-up-turns-time-back.md)
- [T33: A new era starts ahead of live feeds](time/t33-era-ahead-of-live-feeds.md)
- [T34: A rough feed beside a fine one gives no true time](time/t34-rough-feed-never-anchors.md)
- [T37: A second start believes what the first refused](time/t37-second-start-believes-old-instants.md)
- [T38: An upgrade believes an unwatched calendar](time/t38-upgrade-believes-an-unwatched-calendar.md)
- [T39: A restart beside a reboot loses the time](time/t39-restart-beside-a-reboot.md)
- [T40: Mended feeds turn a new era back](time/t40-mended-feeds-turn-time-back.md)
- [T50: Calendars that are set while the daemons are stopped turn time back](time/t50-calendars-set-while-off.md)
- [T51: An anchor is fed the mine's own time through another server](time/t51-timing-loop-through-a-server.md)
- [T52: The wrong feed of two loses its flag](time/t52-wrong-feed-loses-its-flag.md)
- [T53: A key that is revoked with a new era stays in use while the era waits](time/t53-revoked-key-outlasts-its-era.md)
- [T54: A new era after a long outage turns time back](time/t54-era-after-an-outage.md)
- [T55: A counter that steps back in a pause goes unseen](time/t55-step-back-in-a-pause.md)
- [T56: A host that is suspended unseen answers wrongly as it wakes](time/t56-counter-stands-still.md)
- [T57: The page breaks an assurance as members fail](time/t57-page-wider-than-its-forecast.md)
- [T58: A frame that the firewall copies leaves before its timestamp](time/t58-frames-that-the-host-copies.md)
- [T59: Feeds that are mended during an upgrade turn time back](time/t59-feeds-mended-during-an-upgrade.md)
- [T60: A first rate is kept](time/t60-a-first-rate-is-kept.md)
- [T61: No second datum puts the first rate right](time/t61-no-second-datum.md)
- [T70: Every restart moves the mine's rate](time/t70-restarts-move-the-rate.md)
- [T80: A new era starts on the time of neighbours that are still in the last](time/t80-times-cross-between-eras.md)
- [T241: A first rate is taken from young surveys](time/t241-first-rate-from-young-surveys.md)
- [T390: An assurance lapses on a starved host](time/t390-assurance-on-a-starved-host.md)
- [T430: Two liars in a parted datum forge a lease](time/t430-parted-liars.md)
- [T431: A vehicle between three liars](time/t431-vehicle-between-three-liars.md)
- [T441: A counter steps just before a blackout](time/t441-step-before-a-blackout.md)
- [T443: A chip that steps in a blackout](time/t443-coarse-trim.md)
- [T453: Chips that a shutdown sets shift the time](time/t453-chips-set-at-shutdown.md)
- [T963: An era from a fast laptop reached a stopped device](time/t963-an-era-from-a-fast-laptop.md)
- [T1104: Dates that are set forward read as a pause](time/t1104-set-dates-read-as-a-pause.md)
- [Time goes back beyond the neighbours of a sound disk](time/far-disk-keeps-no-time.md)
- [Time is given before it is saved](time/time-is-given-before-it-is-saved.md)
- [U12: Two members' leaps make a sound device blame its own clock](time/u12-two-leaps-blame-a-third-clock.md)
- [U13: Two servers with one source count as two feeds](time/u13-unnamed-servers-count-twice.md)
- [U14: Two liars in a parted datum better a lease, or tell different lines](time/u14-parted-liars-better-a-lease.md)
- [V433: A paused guest signs wrong times until it hears of the pause](time/v433-paused-guest.md)
- [V965, T966 and S967: faults that nothing in reach can see](time/limits-that-nothing-in-reach-can-see.md)
- [Voters with full disks return to their old seats](time/unseated-voters-vote-again.md)
- [Withholding an unsaved time broke an assurance](time/unsaved-time-broke-an-assurance.md)

## Verdicts

- [A backup or a restored archive took no seals](verdicts/backup-lost-its-seals.md)
- [A bundle dropped the doubt that damage casts](verdicts/a-bundle-dropped-the-doubt-of-damage.md)
- [A bundle gave a retry as the event](verdicts/bundle-gives-a-retry-as-the-event.md)
- [A bundle's maker could leave out an event's first try](verdicts/maker-leaves-out-a-first-try.md)
- [A bundle's maker could rewrite a sealed caution](verdicts/a-bundles-maker-rewrote-a-caution.md)
- [A copy passed for an ended gateway's whole archive](verdicts/ended-gateways-last-seconds.md)
- [A cover passed over retired records](verdicts/cover-passed-over-retired-records.md)
- [A damaged list of sources was never mended](verdicts/bad-list-of-sources.md)
- [A false accusation put a sound device in doubt](verdicts/accuser-of-many.md)
- [A filtered timeline claimed orders that `compare` denies](verdicts/filtered-page-claims-orders.md)
- [A filtered timeline forgot the events in doubt that it hid](verdicts/filtered-page-forgot-doubts.md)
- [A follower of a next archive forgot the retired first tries](verdicts/follower-forgot-absent-tries.md)
- [A forged bundle passed the guide's own check](verdicts/forged-bundle-passes-the-guide.md)
- [A gap to a stamp just after a blackout did not say that it rests on calendars](verdicts/gap-across-a-blackout-hides-its-calendars.md)
- [A guess at what an excerpt hides could be confirmed](verdicts/hidden-statements-were-not-salted.md)
- [A late retry convicted a sound device of backdating](verdicts/late-retry-is-called-backdated.md)
- [A later try stood for its event](verdicts/retry-stands-for-the-event.md)
- [A merge lost the dates of keys and places](verdicts/a-merge-lost-the-dates-of-keys-and-places.md)
- [A new gateway's note stood for the unit that it replaced](verdicts/new-units-note-stood-for-the-old.md)
- [A note could take a row's UTC away](verdicts/a-note-took-utc-away.md)
- [A rename changed who stamped an event](verdicts/renaming-changes-who-stamped.md)
- [A replaced unit was audited as a clone](verdicts/replaced-unit-is-called-a-clone.md)
- [A restore brought back a lack](verdicts/restore-brought-back-a-lack.md)
- [A restore left out an accusation](verdicts/restore-left-out-an-accusation.md)
- [A restored stream gave a retried event again](verdicts/restored-stream-repeated-an-event.md)
- [A retired or disowned first try left its retry standing for the event](verdicts/unseen-first-try-turns-an-order.md)
- [A retired segment with unknown keys counted as having none](verdicts/unknown-keys-counted-as-none.md)
- [A retry with its capture put the event in doubt](verdicts/retry-with-a-capture-is-in-doubt.md)
- [A seal beside the daily backup spoilt it](verdicts/seal-beside-a-backup.md)
- [A seal covered a commit that a power cut took](verdicts/seal-covered-an-unsynced-commit.md)
- [A seal during an audit gave false faults](verdicts/seal-beside-an-audit.md)
- [A second fall, a power cut or one voter cost a split its hindsight time](verdicts/one-mishap-cost-a-split-its-hindsight.md)
- [A slow consumer doubted a sound first try](verdicts/slow-consumer-doubted-a-first-try.md)
- [A sound retried event was in doubt in its bundle](verdicts/bundle-doubts-a-sound-retried-event.md)
- [A span just before a visit was called complete](verdicts/span-before-a-visit-has-no-open-tail.md)
- [A span left out a retried alarm in silence](verdicts/a-span-left-out-a-retried-alarm.md)
- [A stalled disk had a keyed stamp called backdated](verdicts/stalled-disk-backdates-a-keyed-stamp.md)
- [A timeline beside a `collect` named no missing gateway](verdicts/sources-after-the-logs.md)
- [After retiring, a bundle called covered stamps a thief's](verdicts/retiring-put-covered-stamps-in-doubt.md)
- [An altered bundle passed `audit`](verdicts/altered-bundle-passes-as-an-archive.md)
- [An archive's loss made its whole backup incomplete](verdicts/mending-spoilt-a-whole-backup.md)
- [An honest bundle of 0.5 was refused for a mark in a name](verdicts/old-bundle-with-a-pasted-name.md)
- [An unread gateway was counted as read](verdicts/unread-gateway-is-counted-as-read.md)
- [An unread old unit passed a timeline](verdicts/an-unread-old-unit-passed-a-timeline.md)
- [Another archive stood for a gateway's](verdicts/another-archive-stood-for-a-gateway.md)
- [Bundles went wrong for a device that a merge had renumbered](verdicts/renumbered-devices-in-bundles.md)
- [Control codes in names reached the terminal](verdicts/place-reverses-the-time-beside-it.md)
- [Ended gateways were owed too little, or for ever](verdicts/ended-gateways-were-owed-wrongly.md)
- [Ended keys still counted](verdicts/ended-keys-still-counted.md)
- [Hindsight time was printed as mesh time, and took UTC away](verdicts/hindsight-was-printed-as-mesh-time.md)
- [L2190 and V2191: Two suspicions about readers that are now shown](verdicts/two-suspicions-that-are-now-shown.md)
- [Later stamps were shown under a countersigned root](verdicts/later-stamp-is-shown-as-sealed.md)
- [Nothing was known of the order in a retired segment](verdicts/cursor-in-a-retired-segment.md)
- [Once anything was retired, seals no longer covered stamps with no time](verdicts/retiring-excused-any-undated-stamp.md)
- [One entry hung every later audit](verdicts/one-entry-hangs-every-audit.md)
- [One liar turned the order of two sound stamps](verdicts/a-liar-turned-two-sound-stamps.md)
- [One receipt invented a thousand lost stamps](verdicts/one-receipt-invents-lost-stamps.md)
- [Retiring a gateway turned INCOMPLETE into SOUND](verdicts/old-backup-of-a-former-gateway-is-sound.md)
- [Retiring spoilt bundles and covers, and attaching brought too much](verdicts/what-retiring-must-leave.md)
- [Revoking with `--all` cleared a proven clone](verdicts/revoking-clears-a-proven-overlap.md)
- [Stamps could not be traced after members of the datum restarted](verdicts/no-trace-after-members-restart.md)
- [The next archive was never whole](verdicts/next-archive-was-never-whole.md)
- [The second verifier refused a next archive's bundle](verdicts/next-archives-bundle.md)
- [The stream was silent about a first try that it could not compare](verdicts/stream-was-silent-about-an-undated-try.md)
- [The summary of an hour denied a split](verdicts/summary-of-an-hour-denied-a-split.md)
- [The timeline gave an untrue reason for doubt](verdicts/page-calls-prompt-witnesses-late.md)
- [The timeline said what to add to a possible retry for UTC](verdicts/utc-was-offered-for-a-possible-retry.md)
- [The two verifiers differed on accusations](verdicts/the-verifiers-differed-on-accusations.md)
- [The upgrade forgot a loss that 0.4 named](verdicts/upgrade-forgot-a-loss.md)
- [Two leaps of counters put a sound neighbour in doubt for a day](verdicts/leaps-put-a-sound-neighbour-in-doubt.md)
- [U36: two ways to lose a trace with every disk at hand](verdicts/two-ways-to-lose-a-trace.md)
- [U37: `timeline` gave orders that damage had put in doubt](verdicts/timeline-gave-orders-after-damage.md)
- [V1: Notes cross a step that nobody flagged](verdicts/v1-notes-cross-unflagged-steps.md)
- [V2: Mesh time was held against the dates of keys](verdicts/v2-mesh-time-against-key-dates.md)
- [V3: Moved receipts, and findings that a sealer adds](verdicts/v3-moved-receipts-and-added-findings.md)
- [V4: An edited page was VERIFIED](verdicts/v4-edited-page-verifies.md)
- [V5: One key put the whole mine in doubt](verdicts/v5-revoked-key-accuses-all.md)
- [V6: An unsealed excerpt revived a revoked key](verdicts/v6-excerpt-revives-revoked-key.md)
- [V7: A span left out stamps with only a group time](verdicts/v7-span-hides-group-stamps.md)
- [V8: Recovering the authority forks the roster](verdicts/v8-two-histories.md)
- [V9: An allowed late capture was backdated](verdicts/v9-late-capture-is-backdated.md)
- [V10: Freed entries were called forged](verdicts/v10-freed-entries-called-forged.md)
- [V11: A moved device was shown at its old place](verdicts/v11-place-ignores-notes.md)
- [V12: A note crossed a flagged jump](verdicts/v12-note-crosses-flagged-jump.md)
- [V13: Flags past their ration passed wrong stamps](verdicts/v13-rationed-flags-pass-wrong-stamps.md)
- [V14: A gap was proven across a jump](verdicts/v14-gap-across-a-jump.md)
- [V15: `collect` left out a gateway's archive](verdicts/v15-collect-skips-gateways-archive.md)
- [V16: `collect` passed over disks in silence](verdicts/v16-collect-passes-over-disks.md)
- [V17: One bad sector lost a whole disk](verdicts/v17-bad-sector-loses-a-disk.md)
- [V18: Sources were known by their path](verdicts/v18-sources-known-by-path.md)
- [V19: A new disk hid lost stamps](verdicts/v19-new-disk-hides-lost-stamps.md)
- [V20: An earlier collection hid a missing disk](verdicts/v20-earlier-collection-hides-missing-disk.md)
- [V21: A span in UTC hid what was missing](verdicts/v21-utc-span-hides-missing.md)
- [V22: A jump and a restart voided two starts](verdicts/v22-jump-voids-two-starts.md)
- [V23: An early accusation doubted a whole history](verdicts/v23-early-accusation-doubts-history.md)
- [V24: A clearing that was lost left stamps in doubt](verdicts/v24-a-lost-clearing.md)
- [V25: Right stamps were refuted as backdated](verdicts/v25-right-stamps-called-backdated.md)
- [V26: `trace` contradicted a mended device](verdicts/v26-trace-crosses-a-jump.md)
- [V27: An untouched bundle was called false](verdicts/v27-honest-bundle-refused.md)
- [V28: `bundle` ignored a broken seal](verdicts/v28-bundle-ignores-broken-seal.md)
- [V29: A finding showed mesh time as UTC](verdicts/v29-mesh-time-shown-as-utc.md)
- [V30: A time of day landed on the wrong day](verdicts/v30-time-of-day-on-wrong-day.md)
- [V31: `--label` folded only A to Z](verdicts/v31-label-case.md)
- [V32: `collect` adopted a folder of the auditor's](verdicts/v32-collect-adopts-a-folder.md)
- [V33: A unit from another mine got sound devices faulted](verdicts/v33-unit-from-another-mine.md)
- [V34: A batch of one instant took the square of its size](verdicts/v34-timeline-of-one-instant.md)
- [V35: A note could rest on a stolen key](verdicts/v35-landmark-of-a-revoked-key.md)
- [V36: A row added after a seal hid a missing disk](verdicts/v36-added-row-hides-missing-disk.md)
- [V37: A bundle from the start of 2017 was refused](verdicts/v37-bundle-from-2017.md)
- [V38: A note crosses a step before the first link](verdicts/v38-step-before-the-first-link.md)
- [V39: With no feed, a revoked key verifies](verdicts/v39-revoked-key-with-no-feed.md)
- [V40: A rotation broke a seal](verdicts/v40-rotation-breaks-a-seal.md)
- [V41: A late seal spared a revoked key](verdicts/v41-late-seal-spares-revoked.md)
- [V42: Sealing with a newer roster](verdicts/v42-seal-with-a-newer-roster.md)
- [V43: An excerpt answered beyond its span](verdicts/v43-excerpt-beyond-its-span.md)
- [V44: An undated revocation was said to come after any record](verdicts/v44-undated-revocation.md)
- [V45: A refuted record passed other commands](verdicts/v45-refuted-record-exits-zero.md)
- [V50: Honest old seals were passed over](verdicts/v50-old-seals-passed-over.md)
- [V51: Mending with a roster dropped the seals](verdicts/v51-mending-drops-seals.md)
- [V52: An older reading cleared a later fault](verdicts/v52-older-reading-clears-a-fault.md)
- [V53: A whole copy did not clear one that was cut short](verdicts/v53-recopied-archive-stays-unread.md)
- [V54: A revocation voided a record in an old sealed excerpt](verdicts/v54-old-sealed-excerpt-voided.md)
- [V55: Packed disks were still passed over](verdicts/v55-packed-disks-passed-over.md)
- [V56: A note crossed a step in a pause](verdicts/v56-step-in-a-pause.md)
- [V57: A flag beside a new era doubted a whole start](verdicts/v57-flag-beside-a-new-era.md)
- [V58: An old disk hid lost stamps](verdicts/v58-old-disk-hides-lost-stamps.md)
- [V59: A disk that is a minute old hides lost stamps](verdicts/v59-disk-that-is-a-minute-old.md)
- [V60: An excerpt counts stamps that notes have dated](verdicts/v60-excerpt-counts-dated-stamps.md)
- [V70: Recovered disks are not read in full](verdicts/v70-recovered-disks-are-not-read-in-full.md)
- [V71: A late seal of a gateways archive](verdicts/v71-a-late-seal-of-a-gateways-archive.md)
- [V72: An older copy clears an unread archive](verdicts/v72-an-older-copy-clears-an-unread-archive.md)
- [V73: A trial store hides a missing disk](verdicts/v73-a-trial-store-hides-a-missing-disk.md)
- [V74: A bad sector beside a sound store](verdicts/v74-a-bad-sector-beside-a-sound-store.md)
- [V75: A span misses a stamp with no journal](verdicts/v75-a-span-misses-a-stamp-with-no-journal.md)
- [V76: A recent old disk hides lost stamps](verdicts/v76-a-recent-old-disk-hides-lost-stamps.md)
- [V77: Mending beside a gateway drops seals](verdicts/v77-mending-beside-a-gateway-drops-seals.md)
- [V78: A short list of sources stays unread](verdicts/v78-a-short-list-of-sources-stays-unread.md)
- [V79: A stray store hides packed disks](verdicts/v79-a-stray-store-hides-packed-disks.md)
- [V80: A step just before a blackout is in no doubt](verdicts/v80-step-just-before-a-blackout.md)
- [V81: An earlier release's lost clearing leaves stamps in doubt](verdicts/v81-clearing-that-was-never-logged.md)
- [V82: A new unit hid that the old one's disk was missing](verdicts/v82-new-unit-hides-a-missing-disk.md)
- [V83: A renamed store was listed as read](verdicts/v83-renamed-store-is-listed-as-read.md)
- [V84: With two histories, a stamp reached neither archive](verdicts/v84-fork-strands-a-stamp.md)
- [V85: A busy archive left a sound disk unread for good](verdicts/v85-busy-archive-leaves-a-disk-unread.md)
- [V86: Rows of the index of trails could be removed with no fault](verdicts/v86-index-of-trails-is-not-checked.md)
- [V87: A device that was alone was said to have stopped](verdicts/v87-lone-device-is-called-stopped.md)
- [V88: A table could be written over an archive that had lost its mark](verdicts/v88-table-overwrites-an-archive.md)
- [V89: An archive that was mended from its disks stayed NOT SOUND](verdicts/v89-mended-archive-stays-unsound.md)
- [V90: A step forward made a stamp `unwitnessed`](verdicts/v90-step-makes-a-stamp-late.md)
- [V91: A sound record with no receipts fails after its key's revocation](verdicts/v91-lone-record-in-a-mine-that-leads.md)
- [V92: A stamp of an old capture was never found backdated](verdicts/v92-late-capture-breaks-its-own-stretch.md)
- [V93: empty disk clears unread](verdicts/v93-empty-disk-clears-unread.md)
- [V94: restored volume clears unread](verdicts/v94-restored-volume-clears-unread.md)
- [V95: flipped reply is kept](verdicts/v95-flipped-reply-is-kept.md)
- [V96: fast laptop leaves unread](verdicts/v96-fast-laptop-leaves-unread.md)
- [V97: A fast computer's revocation lets in a later record with two receipts](verdicts/v97-fast-laptop-and-two-receipts.md)
- [V100: A store under another name is passed over](verdicts/v100-store-under-another-name.md)
- [V101: A time after a hyphen is read as a zone](verdicts/v101-hyphen-before-the-time.md)
- [V102: An archive that has lost a device's folder is SOUND](verdicts/v102-archive-lost-a-folder.md)
- [V103: A gateway's mended archive is NOT SOUND in every merge](verdicts/v103-mended-archive-never-merges.md)
- [V104: A moved device's stamp with no time is put at its old place](verdicts/v104-timeless-stamp-at-the-old-place.md)
- [V105: A bundle is not cut under a seal of version 0.3](verdicts/v105-old-seal-is-not-taken.md)
- [V106: Sources in `lost+found`, or in the archive's folder, are skipped](verdicts/v106-sources-skipped-in-silence.md)
- [V107: A whole copy does not clear one that was cut short](verdicts/v107-cut-short-copy-stays-unread.md)
- [V108: A lone device's stamp gets only an estimate](verdicts/v108-lone-stamp-gets-only-an-estimate.md)
- [V109: A write that no list tells of is not missed](verdicts/v109-unlisted-write-is-not-missed.md)
- [V110: Even steps do not bend](verdicts/v110-even-steps-do-not-bend.md)
- [V130: With no feed, `--effective` may be read on the wrong clock](verdicts/v130-effective-time-in-a-mine-that-leads.md)
- [V140: A buried device's note allows for no step](verdicts/v140-a-buried-devices-note-allows-for-no-step.md)
- [V141: Seals that cannot be listed count as none](verdicts/v141-closed-seals-count-as-none.md)
- [V142: Hidden folders are skipped in silence](verdicts/v142-hidden-folders-are-skipped-in-silence.md)
- [V143: The end of a lease breaks a counter](verdicts/v143-the-end-of-a-lease-breaks-a-counter.md)
- [V150: A quiet gateway's archive does not learn of a revocation](verdicts/v150-archive-keeps-an-old-roster.md)
- [V160: An old bundle's false gap verifies](verdicts/v160-an-old-bundles-false-gap-verifies.md)
- [V161: `collect` calls a sound stamp forged during a roster update](verdicts/v161-collect-during-a-roster-update.md)
- [V190: Trails that were forged afterwards gave a tight, wrong gap](verdicts/trails-forged-afterwards-move-a-gap.md)
- [V432: The stream gave a retry's time with no caution](verdicts/v432-stream-keeps-the-retrys-time.md)
- [V445: A flagged stamp verifies by itself](verdicts/v445-flagged-stamp-verifies-alone.md)
- [V500: The next archive gave a retry as the event](verdicts/v500-next-archive-gives-a-retry.md)
- [V502: Two archives together still lacked records](verdicts/v502-two-archives-together.md)
- [V601: A bundle between a retired try and its retry fails](verdicts/v601-bundle-between-two-tries.md)
- [V702: An index of 0.5 hid a retry's first try](verdicts/v702-old-index-of-tries.md)
- [V1301: Retries were stamped again beside their holders](verdicts/v1301-retries-beside-their-holders.md)
- [V2083: Mending or collecting an archive ended the doubt that its damage cast](verdicts/mending-ended-a-doubt.md)
- [V2090: A seal that 0.7 made of a damaged archive was passed over](verdicts/an-old-seal-of-a-damaged-archive-is-passed-over.md)
- [V2091 and V2092: `shots` misjudged where a batch ends](verdicts/shots-misjudges-where-a-batch-ends.md)
- [V3100: A mended mirror lost the doubt of damage](verdicts/a-mended-mirror-lost-its-doubt.md)
- [V3101: Freed disks ended the doubt of damage](verdicts/freed-disks-ended-a-doubt.md)
- [V3102: A complete restore left sound stamps in doubt](verdicts/a-whole-restore-kept-a-doubt.md)
- [V3103: Collecting a damaged archive with its backup doubted sound stamps](verdicts/one-collect-of-two-archives-kept-a-doubt.md)
- [V3104: `shots` proved a shot from two first ends](verdicts/shots-proved-two-first-ends.md)
- [V3105: A merge hid a buried gateway whose key had been rotated](verdicts/a-merge-dropped-a-middle-key.md)
- [V3106: An archive that 0.7 mended had no doubt](verdicts/an-archive-that-0-7-mended-had-no-doubt.md)
- [V3107: A merge gave sound stamps a caution on their dates](verdicts/a-merge-dated-a-new-device-late.md)
- [V3601: A retired accusation stood for its lost repeat](verdicts/a-lost-repeat-passed-for-retired.md)
- [V3602 and V3150: Wiped disks and old images ended the doubt of damage](verdicts/wiped-disks-ended-a-doubt.md)
- [V3603 and V3604: A merge forgot former gateways, and when their service ended](verdicts/a-merge-forgot-former-gateways.md)
- [V3605: A disk's further files were owed for ever](verdicts/a-disks-further-files-were-owed.md)
- [V3606 and V3607: A mirror knew nothing of its gateway's past](verdicts/a-mirror-knew-nothing-of-its-gateways-past.md)
- [`--around` a retry missed its event](verdicts/around-a-retry-misses-the-event.md)
- [`--around` missed what followed a new era](verdicts/around-a-stamp-misses-the-next-era.md)
- [`--within-m` and `--place` dropped sensors that were there](verdicts/nearby-sensor-is-left-out.md)
- [`--within-m` and `--place` left out a sensor that was there](verdicts/surroundings-forget-a-site.md)
- [`audit` exited 0 for a stamp that was lost a year ago](verdicts/audit-passes-a-loss-for-ever.md)
- [`explain` and `trace` named the wrong issuer after a merge](verdicts/explain-names-the-wrong-device-after-a-merge.md)
- [`export` set a record aside without its cover](verdicts/export-parts-a-record-from-its-cover.md)
- [`export` wrote over another stamp's record](verdicts/export-writes-over-another-record.md)
- [`find` was silent about what was missing](verdicts/find-is-silent-about-retired-stamps.md)
- [`revoke --all` passed over retired records in silence](verdicts/cover-passes-over-retired-records.md)
- [`revoke` did not list what an earlier archive holds](verdicts/revoke-hid-an-earlier-archive.md)
- [`shots` proved half a span](verdicts/shots-proved-half-a-span.md)
- [`shots` proved half a span of a long batch](verdicts/shots-proved-half-of-a-long-batch.md)
- [`timeline --json` never said what was missing](verdicts/json-timeline-hides-what-is-missing.md)
- [`timeline` exited 0 though a replaced gateway's old unit was never read](verdicts/unread-old-unit-passed-a-timeline.md)
- [`verify` and `compare` were silent about an archive's damage](verdicts/damage-hid-an-accusation.md)
