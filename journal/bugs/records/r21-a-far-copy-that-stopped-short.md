# R21: A far copy that stopped short was never made again

Found by an independent tester of the records (a model).

## How it showed

400 s after a heal, 0 of 20 stamps were outside the seven devices that had been cut off.

## Cause

A second short way settled the debt for good.

## Fix

Each far copy records how short it fell. While entries depend on such copies, an empty batch tries the way each minute, or each ten on a battery. Any
batch that gets a hop further makes them owed again. In a mine too small for a whole way, that costs one small journey a minute until two archives
have them.

## Test

In `src/device/log`: `FarDebt.ACopyThatStoppedShortInACutIsMadeAgain`.
