# A mirror began an archive for another authority

Found by a tester that had not written the code (a model).

**How it showed.** With `--roster` of another mine that listed its key, though the key's folder remembered its own.

**Cause.** That file was heeded only when no option was given.

**Fix.** It is checked for every new archive.

**Test.** `tests/bugs/clients/mirror_begins_an_archive_for_another_authority.py`.
