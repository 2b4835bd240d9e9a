# T963: An era from a fast laptop reached a stopped device

`roster install` now holds a new era against the host's date when the device has no time, and asks for `--era-ahead` if the era is a minute ahead.

The check passed when it had nothing to compare. That was left so because the usual repair, after a blackout that stopped the host's date, looks the same. But refusing the repair costs one option, and taking a wrong era costs the mine its date for good.

**Status:** a host whose date was as far ahead as the laptop's still took it. [That is mended](../operating/a-refused-era-began-anyway.md).

**Test.** `time/era_from_a_fast_laptop_reaches_a_stopped_device.py`.
