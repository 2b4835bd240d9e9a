# T53: A key that is revoked with a new era stays in use while the era waits

Found by an independent tester of the fixes to timekeeping (a model), by reading.

## How it showed

After `roster revoke --new-era`, neighbours went on taking the revoked device's beacons and receipts for up to a minute.

## Cause

[A new era waits for forecasts](t8-assurances-are-broken.md), and the whole new roster waited with it.

## Fix

Meanwhile the device works under the last version of the old era, which holds the revocation. A revocation that is signed after the era takes effect with the era.

## Test

`Device.AKeyThatIsRevokedWithANewEraIsShutOutWhileTheEraWaitsForForecasts`
