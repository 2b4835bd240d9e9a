# Metering a battery in the lab

The lab charges for the cryptography and listening that it skips, and both its modes agree to about 1%.

## Problem

The lab must charge a device for what real hardware would do, while it avoids doing most of that itself: it shares one opened roster among
all devices, remembers checked signatures, and by default replaces Ed25519 with a keyed hash.

## Choices

| question | options | chosen |
| --- | --- | --- |
| where to count cryptography | a scheme and a roster for each device; or one wrapper in front of the shared scheme, counting for each thread | the wrapper. It stands in front of the cache, so a remembered signature costs its 20 ms. The simulator takes the difference around each call |
| work that the lab does once for all | ignore it; or add it | checking the roster is added at each start: 276 ms for 4,000 devices |
| how the receiver sleeps | an event for each window's opening and closing; or follow the plan only when a frame or a call needs to know | the second. Windows add no events, so a sleeping mine simulates no slower |
| when a frame is judged heard | as it is sent; or at the receiver's next step | the second. Between a frame's start and its arrival the receiver may change its plan, and which came first must not depend on threads |

A process learns of a frame after it began, so the receiver keeps five seconds of its own history and judges late frames against that.

## Check

On a 16-device tunnel with an 802.15.4 radio and a receiver that never slept, the simulator gave the median device 5.38 mA and processes
5.44 mA. The protocol of version 0.1.0 drew 5.17 mA on `field-tunnel.toml`: listening 4.55, cryptography 0.32, sending 0.18, base 0.10, and
calls and flash 0.015 each.
