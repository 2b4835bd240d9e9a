# V109: A write that no list tells of is not missed

Found by a model, as what is left of a find by an independent tester of the fixes (a model).

The list of contents is then too short, and the only file that could show it is gone. To trust no list where the volume is gone would leave every such archive unsound for good, even beside a whole copy.
The next write by this version makes the list whole. See [the decision](decision-unread-parts.md).

Open. `tests/bugs/inquiry/unlisted_write_is_not_missed.py` shows it.
