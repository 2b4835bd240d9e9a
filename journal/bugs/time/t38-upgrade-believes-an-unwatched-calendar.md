# T38: An upgrade believes an unwatched calendar

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

Clocks were set under the last release, and then rated `battery`. After the upgrade, time was 44 s earlier.

## Cause

A version 2 state was believed by the rating at the next start, as in [T15](t15-rerated-calendar.md).

## Fix

Its instants count only if the roster has always said `battery`. A mine that was rated later, and has no feeds, needs a new era once.

## Test

`Timekeeper.AnEarlierReleasesCalendarCountsOnlyIfItWasAlwaysRated`
