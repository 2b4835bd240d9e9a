# `reseat` and `new-era` seated devices that could not vote

A census now counts only the devices that follow the asker's group.

**How it showed.** Two adjacent devices died, and one link still crossed the gap. `reseat` seated the far side until the whole mine was in holdover. `new-era` seated both sides, so that neither had a quorum. A tester that had not written the code (a model) found it.

**Cause.** A message crosses a single link, and time does not. Any answer was taken for a vote.

| option | outcome |
| --- | --- |
| Sign the group into the answer | The first idea. 0.7 passes on no answer of another form, so one old device would hide all behind it |
| Take answers only from neighbours of one's own group | No new format, but one liar at the gap brings the far side in |
| Count only the voters that the datum has heard | Says nothing of a device that has no seat yet, nor in a mine with no quorum |
| Put the group into the call's number | Chosen. The authority signs it, 0.7 passes it on, and a sound device outside the group stays silent |

Only the last was built, with the second beside it, for a far side that runs 0.7 and so answers any call.

A census of one group has a danger of its own: on the smaller side, `new-era` would seat that side alone, and the era would cross the link and end the other's time. So if the voters that are missing could be a quorum, it asks again among all, and refuses if they answer. A merge of two eras still asks all, since their groups differ only until it.

**Cost.** That second census, of 7 s on loopback and a minute or two on a slow radio. A census starts again if the asker changes its group.

**Limits.** A link with 0.7 at both ends is crossed as before, and so is any link by a merge of two eras, or when the asker has no group. One group in 65,536 shares another's tag.

**Test.** `fleet/reseat_takes_the_quorum_away.py`, `fleet/new_era_seats_both_sides_of_a_gap.py` and `Census.OfOneGroup*`.
