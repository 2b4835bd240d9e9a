# A full archive could not be freed

Found by an independent tester of cases from public bug reports (a model).

## How it showed

`segments retire` and `mirror --relieve` failed for want of room, and the mirror grew by 0.66 MB a second meanwhile.

## Cause

Both write before they remove. A gateway that could not write also did no upkeep. Each failed commit left its items pending once more.

## Fix

The archive keeps a reserve file for them, and a gateway retires without its writer. Pending items are settled after a failure. Removing the segment before writing its remains would need no reserve, but a cut between the two would lose the accusations in it.

## Test

`tests/bugs/public/retire_on_a_full_disk.py`, `tests/bugs/public/full_gateway_is_not_relieved.py`, `tests/bugs/public/mirror_grows_on_a_full_disk.py`.

## Cost

128 kB, and up to 16 kB for each device.
