# Restarting for a new era

For a new era the device builds all its parts anew, just as after a power cut.

## Problem

A new era must reach a device as a restart: a new boot, a new timekeeper, a new log. But the update arrives in the middle of a call, on a
device with disk requests and stamps under way, and three drivers (the daemon, the simulator and firmware) would each have to get it right.

## Options

| option | outcome |
| --- | --- |
| the device asks its driver to restart it | the simplest device. But a device that learns of the era from its own disk would restart at every start, unless each driver also rewrote the roster file; and a full disk would lose the era in the restart |
| reset the timekeeper and the log in place | every part needs a second way to start, used once in years and so never tested |
| wait for open stamps, then restart | a busy device never drains, and its neighbours are restarting too, so its copies would not come |
| the device builds all its parts anew, keeping only the membership and its output | chosen: the parts start in the one way that every power cut tests |

Two things cross the restart. Results of disk requests from before it would be taken for answers to the new parts' requests, whose tokens
start again; as the disk works in order, an empty request marks the place, and results are dropped until it returns. And each open stamp is
answered as in doubt, since its entry may or may not be on the disk; its retry key settles that, as after a crash.

## What failed

The timekeeper's saved state used to be asked for right after the first 512 saved roster updates. With more than that, it could have been
restored under the roster of an earlier era. It is now asked for only when all updates are in.
