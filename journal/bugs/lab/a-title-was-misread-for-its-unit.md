# A title was still misread for its unit

Found by a tester (a model) that was given [the note on unknown units](an-unknown-unit-was-passed-over.md) to break.

**How it showed.** Heights titled `Z′`, or `Z’` as a word processor writes feet, were planned as metres with no note. So was `Z (ft above 0 m)`. `RL (in AHD)` was refused as inches.

**Cause.** Only brackets and plain quotes marked a remark, and the last word that could be a unit was taken for it.

**Fix.** Any sign but a space, stop, dash or underscore marks a remark. `in` is a unit only as the last word. A title with two units is named in the note.

**Test.** `SurveyPoints.NameATitleThatMayHaveAnUnknownUnit`.
