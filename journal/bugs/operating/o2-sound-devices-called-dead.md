# O2: Sound devices are called dead or cut off

Found by a reviewer of the code (a model).

## How it showed

Behind one link that works one way; after a device was moved; and on a busy radio, where 35 late devices were called cut off.

## Cause

Routes used links that were only heard. A moved device said that it had lost all its neighbours. One witness of one death made a whole stretch of late devices cut off.

## Fix

- Routes use only peers.
- A device that has none of its old neighbours, but new ones, has lost nobody. With a gateway out of touch, a finding says that the device may have moved.
- Where several have never been heard, as after a restart during a cut, none is called dead outright.
- A device that a reporting neighbour has named and not lost is only late, and so are those behind it. While any is, silence with no witness is late too.

## Cost

On a radio that drops reports, a dead device that no neighbour has lost, such as a vehicle, shows as unknown for ten minutes.

## Test

`Relay.OneThatIsHeardButDoesNotHearIsNoWay`, `HealthReporter.ADeviceThatHasBeenMovedHasLostNobody`, `MineViewTest.ADeadDeviceAmongLateOnesCutsNobodyOff`, `BusyRadio.NoSoundDeviceShowsAsDead`
