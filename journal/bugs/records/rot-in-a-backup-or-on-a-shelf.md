# Rot in a backup or on a shelf went unseen, or cost the whole file

Found by the archive's drawn histories, and by a model that read the code.

**How it showed.** The daily backup of a large archive exited 0 with a rotten sector in its own files. `segments attach` refused a file for one bad sector. And a roster that could not be opened for a moment was set aside as damaged.

**Cause.** `collect` read only what was new. `attach` knew only sound and unsound. Some readers took any failure for an empty file.

**Fix.** A `collect` from an archive rereads its least recently read segments: 32 MB, and a thirtieth of the archive for each day since it last did. It says how old the oldest reading is. `attach` mends a damaged file, which makes a mirror read its gateways again, and takes a sound copy later. A file that cannot be opened for want of files or memory fails the command.

**Cost.** Rot in a large backup can stay unseen for a month. Reading all of it daily would take hours for each terabyte. An error that outlasts ten tries, while the rest of the file reads, still counts as a bad sector; that file is kept in `damaged/`.

**Test.** `tests/bugs/archive/daily_backup_keeps_its_own_rot.py`, and `rotten_shelf_keeps_its_sound_rows.py` and `passing_read_errors_mark_damage.py` in `tests/bugs/storage`.
