# V107: A whole copy does not clear one that was cut short

Found by a model, as what [the rule for unread sources](decision-unread-parts.md) leaves.

Version 0.3 cleared such a volume or device by any later reading at its path, and an older backup passed for that. What is left of a short file can be the start of an older one too: a commit need change only the last pages.
So the choice is between a false SOUND and a needless NOT SOUND, and this is the second. The fault says what to do.
A tester of the fix (a model) added a store whose first page is lost: its keys are read through SQLite, which needs that page.

Open. `tests/bugs/inquiry/cut_short_copy_stays_unread.py` shows it.
