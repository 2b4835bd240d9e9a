# L70: A keyed batch overlooks a record that is in its folder

Found by an independent tester of the clients (a model).

## How it showed

Under one key, `north`=ALARM and `south`=OK were stamped, then `north`=CLEAR and `south`=ALARM. The south got the north's earlier stamp, with exit 0. A twin that was renamed with its record was stamped twice.
And the error for a name of 250 bytes did not give the stamp's id.

## Cause

Records were passed over by name alone, whatever that file's content had become, and a twin's key was worked out from its record's present name. The long name threw another kind of exception.

## Fix

The fix of L53: the device lists the key's stamps, and records are matched to them by id. Any failure to save a record names the stamp.

## Test

`tests/bugs/host/batch_hides_its_own_records.py`

## Cost

That of L53.
