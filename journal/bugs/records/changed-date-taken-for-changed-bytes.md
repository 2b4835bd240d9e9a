# A backup of a running device was called damage

Found by a model that tried other projects' public bug reports.

**How it showed.** `cpio -a` puts each file's date back, to the second. Five such backups left five copies of a sound store in `damaged-N`, and grew the folder from 1.0 to 5.8 MB.

**Cause.** A changed date was taken for another program's write.

**Fix.** The file layer remembers the sum of each page that it has read or written. After a change of date those pages are read again, and only a difference is a loss. Asking only for the newest row would miss an older copy that differs by a vote.

**Cost.** 8 bytes of memory for each 4 KiB page.

**Test.** `tests/bugs/storage/backup_of_a_device_is_called_damage.py`.
