# L40: A first start leaves keys in doubt

Found by an independent tester of the records (a model), as part of R60.

## How it showed

The fix of R10 makes a device with an empty disk ask its neighbours before it takes a key as unused. Several cases that stamped on one lone new device
then hung.

## Cause

A first start cannot be told from a disk that was lost.

## Fix

`roster keygen` leaves a mark with a folder's first key, and the store removes it before its first commit. A folder with the mark has no past.

A backup of the fresh folder would bring the mark back. So the mark names its own inode and time of birth, which no copy of a file has. Its time of change would
not do, as `chown` moves that. An image of the whole disk keeps both. Such a device still asks the neighbours that it hears, as after any start. A key that is
not its number's first has that number's past, whatever the mark says.

**Still open:** a new device with no valid mark. Its folder was copied into place, its key was made by 0.3, it takes over a number, or its file system keeps no
times of birth. It is the same, byte for byte, as a device that has lost its disk, and R67 asks that one to wait. So it waits until it meets a neighbour, where
it waited ten minutes before. Events with no key are stamped at once.

No mark can do better. A folder that is copied into place at a first start, and the same folder put on a new disk later, are the same bytes. So a rule that lets the first
stamp lets the second stamp twice. To wait is the side with no wrong answer.

An independent tester of the core (a model) added an empty disk beside a room of 30, which waited for 17 running devices of the room. A neighbour cannot tell a former partner from one that has fallen silent, and names it for ten minutes.
This was not mended. To leave out those that another neighbour still lists would also leave out holders that fell in the last 20 s, and a key could then stamp twice.

## Test

`tests/bugs/records/keyed_stamp_at_a_first_start.py`, `StoreTest.OnlyTheMarkThatWasMadeWithTheKeyShowsThatThereHasBeenNoStore` and
`RetryKey.ADiskThatHasNeverHadARowWaitsForNobodyUnlessItReplacesAnother`. What is left is in
`RetryKey.DISABLED_IsStampedInTheEndByANewDeviceThatIsAloneAndHasNoMark`.
