# With no survey, a broken loop passed for a tunnel

Known, and stated as a limit in the manual.

**How it showed.** `get` could say `clear` of copies on both sides of a fall that was there before the devices started, or of a liar that made itself look far away.

**Cause.** Lists of neighbours show only the ways that are open. A ring with one blocked link gives the same lists as a tunnel, so no rule can tell them apart.

**Fix.** `get` says null unless the survey bears the distance out.

**What failed.** On paper, lists could still serve where no two dead ends lie near enough to close a loop. That holds for no tunnel of under 40 devices, and needs lists from twice as far, so it was not built.

**Cost.** A mine with no survey needs two archives for `clear`. Reports still go by the lists, or every such mine would be unhealthy for good.

**Test.** `Clear.IsNotSaidOfALoopThatWasBrokenBeforeAnySurvey`.
