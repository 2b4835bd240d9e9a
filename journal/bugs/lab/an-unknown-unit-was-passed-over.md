# An unknown unit in a title was passed over

Left over from [survey feet](survey-feet-were-planned-as-metres.md), which a tester (a model) found.

**How it showed.** Heights titled `Z (fathoms)` or `Z (')` were planned as metres, with no note.

**Cause.** A unit that is not in the table reads as a remark, such as the datum in `RL (mAHD)`.

**Fix.** The two cannot be told apart, and to refuse both would refuse ordinary files. So a note names each such title, of points or of sensors, and says which unit was taken.

**Test.** `SurveyPoints.NameATitleThatMayHaveAnUnknownUnit`.
