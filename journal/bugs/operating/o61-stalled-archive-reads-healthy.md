# O61: A gateway whose archive stalls reads Healthy

Found by an independent tester of the clients (a model). Version 0.3 has it too.

## How it showed

Syncs under one gateway's archive blocked. The mine read Healthy, and stamps beside that gateway took up to 270 s to reach the other.

## Cause

Only the archive's own thread said how the archive stood, after each write. A daemon that was told to stop waited for that thread too.

## Fix

The daemon's loop counts an archive as failing once its thread has finished no step for 30 s. A daemon that stops, or starts again after a suspend, leaves a stuck thread behind after 5 s.

## Test

`tests/bugs/host/stalled_archive_is_not_named.py`

## Cost

A volume that takes over 30 s to read through raises the alarm too. Records do wait meanwhile.
