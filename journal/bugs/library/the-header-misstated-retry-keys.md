# The C header misstated retry keys and alarms

Found by a model that read the manual and the journal for what they admit.

## How it showed

One key with two labels made two events, of which the header said nothing. It also called an alarm past the ration an ordinary stamp.

## Cause

The words were older than the code.

## Fix

They now say what it does.

## Test

`suspects/header_misstates_retry_keys.py`.

## Cost

None.
