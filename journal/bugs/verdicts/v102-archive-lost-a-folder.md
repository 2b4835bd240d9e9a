# V102: An archive that has lost a device's folder is SOUND

Found by an independent tester of the operator's tools (a model).

With no seal, nothing told a lost folder from a device that was never collected. The archive's [list of its contents](../../archive/decision-unread-parts.md) now does: the audit says `damaged`, and `lost tail` for the stamps.
An archive of an earlier release has no such list until it is next added to.

Test: `test_an_emptied_archive_is_not_sound` in `tests/inquiry/test_damage.py`.
