# Alarms, cells and a map in the control room

Gateways pass each other whole signed alarms, and the page draws 20,000 devices in under half a second.

## Problem

An alarm reached two archives and no screen. Nothing said which cells to change, and a table of 8,000 rows does not show where a fall is.

## Alarms at every gateway

| option | against it |
| --- | --- |
| the page follows a mirror | the mirror becomes a master of the alarms |
| a flag in health | up to 40 s late, and with no label or data |
| every gateway archives every alarm | 200 syncs for each, and a full disk hides it |
| tell each gateway until it acknowledges | state for each pair, and some never hear if the teller dies |
| **tell all at once, and each second list what one has to one other, at random** | chosen. One rule mends loss, outages and empty disks, for a datagram a second from each gateway |

Only the last was built. It is all in the host, and the device lends it the cable's authentication.

At first, only the gateway that an alarm reached checked the issuer's signature, as a record is kilobytes, and some cables drop fragments. So one lying gateway could put a gas alarm on every page, or push a true one off with 16 false ones.

| option | against it |
| --- | --- |
| show whose word it is | an operator must still act on it, and true alarms are still displaced |
| believe two gateways | a lone gateway's true alarm is then not shown, and passing on hides who saw it |
| the device signs each alarm again, by itself | 64 more bytes on the air, and a new field in the record |
| **send the whole entry, in pieces of 1,000 bytes** | chosen. It costs only the cable |

A list is now answered with up to 48 datagrams, not 4, to fill an empty board about as quickly. A receiver works out the delay from the signed time, so an old alarm cannot pass for new.
At first the entries were not saved, to spare the disk that stamps wait for. A storm soon killed every gateway just after an alarm, and the one that had missed it could never be given it. They are now saved, at no more than 250 kB a second.
The price is that a gateway whose roster lacks the issuer's key shows its alarm only once the roster has caught up.

A plain queue would let a stuck sensor push a gas alarm off the board, so the device with most loses its oldest. An archive that is filled again brings old alarms as if they were new, so those raised over a day ago are left out.
The page fetches alarms apart from the mine, which for 20,000 devices is megabytes.

## Cells

Relays beside a gateway draw twice the current of the rest, so the level alone gives the wrong order. Health has a byte for the level and one for the hours left.

By the kernel's `power_supply_class.rst` and `power_supply_sysfs.c`, any attribute may be missing or fail to read. A driver is told not to work out a percentage, so the daemon does, from charge or from energy but never both.
A mouse's battery is listed too, and differs only by its `scope`. `current_now` is not used, as the host is awake whenever it reads that. Nor is the voltage, which the kernel says has no direct relation to the charge.

## The map

It is one canvas, drawn afresh at each update. A plan puts levels on top of each other, so a mine with depth opens in an oblique view along its longest bearing.
In the first screenshots, 7,700 strong green dots hid the 130 grey ones, and the findings were below the fold. Sound devices are now pale, and the findings stand beside the map.

With no coordinates, a layout by forces was rejected unbuilt: it folds long tunnels, and moves at each update. Devices at one count of hops that hear each other are a slice of a tunnel, and the slices make a tree, which is packed into rows.

A fall is not just a silent stretch. Gateways beyond it may keep their cable, and then everybody reports. So it is found from lost links that share their ends.

## Speed

A tree of JSON values took 0.40 s for 20,000 devices. Writing the text directly takes 0.10 to 0.13 s, with eight more fields for each.

`bench/control_room.py` times the real command and server, with a stand-in for the daemon of 20,000 devices. These are the slowest of five, on one busy core:

| `mine` | its JSON | GO for 190, less the radio | the page | `/mine.json` | `/metrics` | `/alarms.json` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.39 s | 0.42 | 0.51 | 0.41 | 0.33 | 0.46 | under 0.01 |

It also showed that the JSON had never been compressed, as httplib does that only for a content type with no parameter. It went from 11.8 MB to 0.83.
