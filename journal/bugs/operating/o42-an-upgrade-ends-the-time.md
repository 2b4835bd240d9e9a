# O42: Upgrading a running mine ends its time, and nothing said so

Found by an independent tester of the fixes (a model).

## How it showed

Five devices with no feed were upgraded one by one. Stamps had one or two copies meanwhile, and all ended unsynchronized, with advice to start a new era.

## Cause

Versions 3 and 4 of the radio protocol ignore each other. Each upgraded device starts alone, and the old side loses its quorum.

## Fix

Only in words: the changelog's steps for upgrading say so, and when a new era is needed. Beacons that both versions read would keep the time, but would make peers of devices that cannot hold each other's copies. That has not been tried.

## Test

None.
