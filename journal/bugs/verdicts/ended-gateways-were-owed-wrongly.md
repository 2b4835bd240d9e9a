# Ended gateways were owed too little, or for ever

Found by a tester of the operator's tools that had not written the code (a model). The cases are in `tests/bugs/archive`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A gateway behind a fall was replaced, and ran on. `timeline` lacked its stamp, and exited 0 | A replaced unit was owed only up to the update | It is owed as a retired one is: until it is known to have stopped, or to have heard | `replaced_gateway_runs_on_behind_a_fall.py` |
| After a gateway was destroyed, every `audit` exited 1, whatever `segments lost` said | That only ended the span, and a gateway dies before it is retired. It refused a replaced unit | What is given up is `uncovered`: still said, and no longer awaited | `lost_gateway_fails_every_audit.py` |
| Each later archive awaited every former gateway | A gateway that was never read ignored `segments lost` | The same | `next_archive_awaits_a_former_gateway.py` |
| A gateway that was off for 50 s was "lacked for over a day" | The archive's age was used | So is the finding's | `gateway_is_overdue_after_a_minute.py` |
| A backup that was killed just after copying a seal was not sound, nor was what was restored from it | Seals were copied before the sources that they name were listed | They are copied after | `killed_backup_is_not_sound.py` |

A new archive still awaits a former gateway until it is told. It cannot know that the gateway stopped, as only the last archive read that.

**Cost.** After a gateway is replaced, `timeline` exits 1 until the old unit's folder is collected, or `segments lost` is run.
