# An altered bundle passed `audit`

Found by an independent tester of the inquiry (a model). With an archive's files copied in, swapped labels passed under the true root.

## Cause

Such a folder was taken for an archive, and no page was checked.

## Fix

A folder with an archive and any page of a bundle is refused.

## Test

`tests/bugs/inquiry/altered_bundle_passes_as_an_archive.py`.
