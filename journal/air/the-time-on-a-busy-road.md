# The time on a busy road

Three small changes give the fixed devices of a crowded road their time back after the datum is lost. They act only where a device serves over eight vehicles.

## The problem

`new_group_crosses_a_busy_road` has five vehicles for each fixed device. After the fixes of 0.8 had moved its seeds, the fixed devices were synchronized in 2% and 89% of their answers. Its marker allowed a mean of 50%, and the case asks for 90%.

## What was done

A study of the trunk roads, by a model that had not written the code, found that the fixed devices' radios are full while the air is not. Of its seven changes, these three leave light traffic as it was. The figures are the study's: the far end's p99 half-width in µs, on three seeds, with 230 vehicles. With none of the seven, two seeds lost their lease and one had 238.

| change | alone | with all seven but this |
| --- | --- | --- |
| no stale bounds on true time for vehicles, which pushed out two fixed neighbours' echoes | 223, 208, 231 | 186, 230, 218 |
| no search for a vehicle whose turn was missed | 222, 234, 237 | 183, 199, 191 |
| votes call more often | 190, 227, lost | 188, 208, 192 |

Together they take the case to 94% and 92%.

## What it did not cure

The case now reaches its second demand, which the first failure had hidden: at most 7 frames a second for the time. It takes 7.7 and 7.8, and S251 now marks that. Under 40% of all answers, vehicles' included, are synchronized.
