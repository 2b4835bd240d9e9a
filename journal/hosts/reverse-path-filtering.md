# Neighbours behind a reverse-path filter

A host whose filter drops IPv4 asks its neighbours to send by IPv6 too.

## Problem

A radio interface needs no address. If the host has one elsewhere, Linux borrows it as the source of a multicast. A receiver with
`rp_filter` on, as systemd sets it, then drops the frame for want of a route back. Nothing is logged, and the mine never forms.

## Options

| option | against it |
| --- | --- |
| tell the operator to change the sysctl | the default stays broken |
| send from 0.0.0.0, or receive on a packet socket | needs `CAP_NET_RAW`, and a packet socket also goes round the firewall |
| move to IPv6, which Linux does not filter | fails where IPv6 is off, and behind firewalls opened for the IPv4 group |
| always send both | twice the air |
| send both while an IPv6 frame has been heard lately | two hosts keep each other at it for ever |
| send both while a neighbour asks | chosen |

## Choice

A host whose `IPReversePathFilter` count is rising sends an empty IPv6 datagram every 5 s, and those who hear it send each frame both
ways for a minute. IPv4 frames go on being dropped, so the count goes on rising for exactly as long as the detour is needed. The count is
the whole host's, so unrelated drops cause needless copies, and nothing worse.
