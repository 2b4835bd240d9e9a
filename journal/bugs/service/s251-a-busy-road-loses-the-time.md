# S251: A busy road loses the time

Found by a developer (a model), on a simulated road with five vehicles for each fixed device.

**How it showed.** Two minutes after the datum was lost, the fixed devices could still lack the time in a quarter of their answers.

**Cause.** Vehicles' greetings, turns and invitations filled the fixed radios. Votes took seconds a hop, so rounds of them failed, and the successor got no lease.

**Fix.** [A budget for vehicles](../../air/a-budget-for-vehicles.md). On seeds 2 and 3 every fixed device's answer is tight from 90 s after the loss, and a vote takes 0.56 s a hop. Under two fifths of the vehicles' are, which is S180.

**Test.** `tests/bugs/air/new_group_crosses_a_busy_road.py`.
