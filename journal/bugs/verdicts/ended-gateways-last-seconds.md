# A copy passed for an ended gateway's whole archive

Found by the model that mended the audit of replaced gateways.

**How it showed.** `audit` said SOUND of a backup that lacked a retired gateway's last stamp. And a timeline was called whole with a new unit unread, as the one that it replaced had run on behind a cut.

**Cause.** Any reading got 30 s of slack, even at a gateway's end, where no later one makes up for it. And a note named a gateway, but not its unit.

**Fix.** Only the gateway's own folder, read after its end, keeps the slack. Its claim has a mark that no copy shares. To remove the slack for all was tried before: it called whole archives incomplete, and cost one of 0.5 its root. So a gateway that ended under 0.5 keeps it too. A reading also names the date of its unit's key, and counts only until that unit was replaced. A replaced unit that has the update cannot restart, so that suspicion was wrong. A tester of the fix (a model) found that an upgrade or a `chmod` spoilt the mark: `upgraded_gateways_own_archive_is_a_copy.py`.

**Cost.** A mirror is incomplete for a retired gateway's last seconds until that gateway's archive is collected. A whole copy counts as incomplete too, if the gateway stopped before its retirement.

**Later.** The end was still the authority's date, though a gateway behind a fall runs on (V902). Now it is owed for all later time, until its own folder is read 30 s after its last note, or a copy shows that it had heard of its end, or `segments lost` gives it up. A timeline that reaches past the end of a gateway's archive now exits 1, where it had only warned.

**Test.** `tests/bugs/fleet/retired_gateway_runs_on_behind_a_fall.py`, `tests/bugs/fleet/copy_lacks_a_retired_gateways_end.py` and `cut_off_unit_stands_for_the_new.py`.
