# Holes in the new guards on disks and eras

Found by a tester that had not written the code (a model), and was asked to break those fixes. The first three were new.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With an `/etc/fstab` that only root may read, a gateway archived nothing, and a mirror exited 1 | A probe that failed made the whole keeper unknown | It is a doubt, under which an archive is filled, and nothing is given up to it | `storage/private_fstab_stops_the_archive.py` |
| After a merge that was dated ahead, no era could be signed, and so no later change installed | The era was set aside from just before its own update, which left the merge's carried branch behind | It is set aside with that branch | `fleet/merge_dated_ahead_jams_the_authority.py` |
| `new-era` on a stub of three devices left seven others with no time, unsaid | It seats only the asker's group, and refused only if a quorum answered from outside | It warns if more answer from outside, and refuses if over twice as many do. Either side of a gap may need the era, so a bare majority is not refused | `fleet/new_era_seats_only_a_stub.py` |
| Under the documented `ReadWritePaths`, a gateway began its archive under an unmounted disk | systemd binds the bare mount point onto itself, which passed for a mount | A mount that shows its parent's own folder there is no disk | `storage/service_begins_under_a_listed_disk.py` |
| After `recover`, a gateway beyond a fall that had an update of its own served a key that the new one had revoked | It heeded only branches with its own signer | It also heeds one whose signer the spare has named since they parted | `storage/recovered_branch_revokes_in_vain.py` |

systemd's bind was shown with `unshare`, and not under systemd itself.

## Still open

A gateway that may not read `/etc/fstab` begins its first archive wherever it is told to, as in 0.7. With `collector_key`, devices then erase on its word.
