# V92: A stamp of an old capture was never found backdated

Found by a model, when the fix of V38 made an existing test fail.

## How it showed

A stamp was made 163 s after its capture, and after a later stamp. It had only the caution `unwitnessed`.

## Cause

Such a stamp has no time, and a stamp with no time ended the unbroken stretch at its reading, which `backdated` needs. It also cost the stamps before it their notes.
The test had passed only because it captured before the start's first mine-wide trail. My first guess was that this capture was merely too early for the new rule, but a later one failed as well.

## Fix

A stamp whose reason is `before_history` tells nothing of the counter at its reading, and is passed over.

## Test

`tests/bugs/inquiry/refuted_record_fails_every_command.py`. It keeps its first capture, which must be refuted or have a caution, and adds one after a stamp, which every command must refuse.
