# V4: An edited page was VERIFIED

Found by a reviewer of the inquiry (a model).

## How it showed

The page's data was moved into a comment of its script, with one more key whose text ended that comment. Any text passed as the archive's name.

## Cause

The verifier hashed the page without the place of its data, and took any keys.

## Fix

The data must come just before the only script, and have exactly its version's keys. The name must have the form that `bundle` writes, and is printed as
its maker's word.

The count of stamps with no time still includes those that notes date outside the span. That errs towards caution. Proving less would put every such stamp
in the excerpt, and with it the whole log between.

## Test

`tests/inquiry/test_bundle.py`: `test_the_pages_data_cannot_be_moved_or_added_to`.
