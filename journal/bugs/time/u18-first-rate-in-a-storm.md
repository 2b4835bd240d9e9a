# A first rate that is measured in a storm stays

Fixed (T2104). Seen once by a tester that had not written the code (a model), and since reproduced.

**How it showed.** A mine with no feed got its first time among restarts and cuts, and ran 5 to 7 ppm faster than all its oscillators. Twelve simulated devices, with crystals within 1 ppm, did so on one seed of 40: seed 3 ran 8.6 ppm slow. No interval is wrong.

**Cause.** Only some devices [check a first rate](t19-first-rate-stays.md): those that followed a group before it had a lease, or that saved a time with no prediction. One that restarts with no time on its disk finds the group leased, and fits its prediction to the wrong rate. In a storm that can be most of the voters. This is from reading, and from the attempt below.

**First attempt.** [Every device with no saved time checks the rate](../../../experiments/time/every-newcomer-checks-the-rate.patch). Seed 3 is then 0.2 ppm out, and none of seeds 1 to 29 is over 1.5 ppm.

It was not kept. A new or wiped device in an old mine would vote against the rate for five minutes too, wherever its few neighbours' crystals all lie on one side. It also changes the votes of ordinary starts. Neither was measured on large mines, or against the 1 ppm that liars may move the rate.

**Fix.** Only voters' checks turn the mine, and a voter saves its pledge before it saves any time. So a pledge with no time beside it now counts as a time with no prediction does. A new or wiped device has neither, and a start with no restart is as it was.

| on `_stormy_start.toml` | before, ppm | after |
| --- | --- | --- |
| seed 3, which was tuned on | 8.4 | 0.0 |
| the worst of the others up to 20, which is 13 before | 0.9 | 0.6 |
| the worst of seeds 21 to 70 | not run | 0.8 |

Only seeds 3 and 13 of the first 20 changed. A voter that restarts before it has ever pledged, and comes back after the lease, still makes no check. No seed showed that to matter.

**Test.** `lab/first_rate_in_a_storm.py`
