# A page that was opened with no daemon gave zeros

Found by an independent tester of the pages (a model).

## How it showed

It said "Alarms in the last day: none", of seven.

## Cause

The server fills the page with an empty mine, and the script drew that.

## Fix

A mine with no devices is not drawn, and its alarms are unknown.

## Test

`test_a_page_that_is_opened_with_no_daemon_claims_nothing`.

## Cost

None.
