# The planner misread ordinary drawings, and exited 0

Found by two testers that had not written the code, one from public reports of other programs, and one by reading the source.

| how it showed | cause | fix | test in `lab/plan` |
| --- | --- | --- | --- |
| A ramp of 0.9 m `LINE`s: 780 m of 1,869 | Marks close along a line were united, transitively | [Only gaps are joined](../../lab/joining-lines.md) | `Joining.KeepsARampOfShortLinesWhateverTheirGaps` |
| Its advice, `--join-m 4`, took a cave survey from 11.5 km to 7.9 | The same | The same, and it advises the least that will do | `Joining.ByItsOwnAdviceKeepsEveryLegBetweenSideShots` |
| A near miss passed if its last `LINE` was short | Entities of up to 8 m were excused | Ends are judged after joining | `Joining.RefusesANearMissHoweverItIsDrawn` |
| `Elevation (m)` was passed over: 500 m of 1,600 | Only three titles were known | Titles may have units. Unused columns of numbers are named | `SurveyPoints.HaveTheirHeightsReadOrTheColumnNamed` |
| Degrees were planned as a shaft | The check of length counted heights | A mine under one unit across, within the range of degrees, is refused | `SurveyPoints.InDegreesAreRefusedButALoneShaftIsNot` |
| A frozen layer hid the worst fall | The layer table and group 60 were not read | Hidden lines are left out and named | `Dxf.LeavesOutAndNamesWhatIsHidden` |
| `--layer RL-100` read `RL100` too | Names were compared as keywords | Only letter case is folded | `Dxf.TellsLayersApartByAllButLetterCase` |
| An `ARC` from 0° to 360° vanished | Its turn was taken modulo 360 | It is a ring | `Dxf.TakesAWholeArcForARing` |
| `Штрек` became `_____` | Code pages and escapes were ignored | iconv decodes by the header | `Dxf.DecodesNamesByTheCodePage` |
| 22 neighbours where there are 52 | Each gap was stretched to the spacing | The layout places each device | `Design.HasTheTrueLinksOfRoomsAndPillars` |

`Redrawing.GivesTheSamePlan` draws 40 seeded mines in six styles each, and wants the same devices, links and gateways. The layers' flags were checked against Autodesk's DXF reference, and encodings and whole arcs against ezdxf.

**Wrong guesses.** `Height` was first to be one more name for `z`. But a file with `Elevation` and the roof's `Height` would then have been refused, so it counts only where nothing better does, with a note. Those about joining are [with the design](../../lab/joining-lines.md#joining).

**Cost.** Plans change: gaps are shorter than the spacing, so devices are rightly given more neighbours and more current. Of 400 seeded scribbles, 8 are refused as too crowded, six of them with `--join-m 20`. A lone shaft that leans by under a metre, within 360 m of its grid's origin, is taken for degrees.
