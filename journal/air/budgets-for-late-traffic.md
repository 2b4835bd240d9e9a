# Budgets for what is sent because something is late

Each rule that sends because something is late has a budget, which took a crowded junction from 38% of stamps clear in time to 80% or more.

[The first trials](traffic-that-feeds-on-lateness.md) changed one rule at a time, and cured nothing. These began by counting what each class sent, and what each call found. They are in `experiments/air/budgets.patch`. Figures are simulated, one for each seed from 1, and those seeds were tuned on. Near capacity a run either drains or does not, so only large differences count.

## Where the air went

At the crowded junction, in 100 s:

| class | calls | messages | air, s |
| --- | --- | --- | --- |
| exposed records | 12,700 | 1,150 | 90 |
| their answers and questions | 24,100 | 5,500 | 53 |
| votes and news | 11,100 | 2,100 | 28 |

One call in five was answered. Even a receiver that listened answered only one in three, where loss and fades alone would leave two. So a question is not cheap: it takes as many calls as its batch. With noise, one call in twenty to the junction was answered, and the tunnels around it kept calling.

## A crowded junction

| trial | clear in 60 s, % |
| --- | --- |
| before | 38 |
| three doubts and then one a minute, and a relay has up to four shares | 91, 31, 36 |
| and no far copy on crowded air while uploads flow | 91, 35, 73 |
| the same with eight shares, and none while there is any route | 48, 85, 66 |
| no doubts and no far copies, with equal shares | 52, 84 |
| and answers rest as records do | 40, 100 |
| no doubts and no far copies, with four shares | 100, 94 |
| **a doubt only after a prompt answer, with all that was kept** | 93, 80, 100 |
| the same, but standing back even with a safe lease | 87, 50, 94 |

A ration of three for each of 85 devices is no ration. Having no doubts gives up finding a relay that swallows. The last two rows also took a mine with no time for crowded. That was left out, as it could stop the adoption of lost devices' records for hours.

## A noisy junction

| trial, each with the budgets above | synchronized, % |
| --- | --- |
| before, on 0.5 | 51, 17, 7, 0, 0, 0 |
| the time's messages keep to channels that answer | 75, 22, 5 |
| they back off less | 77, 0, 39 |
| both | 0, 57, 0 |
| the rest stand back, and carriers take turns | 76, 76, 52 |
| and all keep to channels that answer | 60, 80, 96, 99 |
| **standing back, and each repeated call rests longer** | 100, 67, 96 |

Making the time push harder never helped. Making the rest push less did. Choosing channels was not needed beside that.

## A wrong guess

One call in twenty to a junction was aimed early, as twelve failures make a sender try other delays. Keeping the last delay for longer took a vein from 99% synchronized to 48. A receiver that happens to be awake also answers a call with a wrong delay, and only that search undoes it.

## What it costs

| | before | after |
| --- | --- | --- |
| the junction: p99 wait for a stamp; median current | 3.4 s; 1.43 mA | 1.3 to 1.5 s; 1.07 to 1.14 |
| small mine 9 of 0.5: clear in 60 s, % | 57, 62 | 98, 95, 99 |
| its mines 1 and 3, where "before" is one seed | 64; 69 | 61 to 62; 65 to 75 |

Records and health reports wait longer while a lease is sought on busy air. On crowded air a stamp whose upload is slow gets no far copy but the one that rides on it. A relay that first delays answers by over 10 s and then swallows is found only when a batch times out. On strained air, several liars on one way can again cost a lease.

## What is left

The junction takes 100 to 150 s to get its first time, and stamps of those minutes are late. Mines 1 and 3 did not gain. Foundings have no new budget, and vehicles in a crowd are no better served.
