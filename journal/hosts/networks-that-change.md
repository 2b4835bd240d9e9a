# Dark gateways, replugged adapters and IPv6 sources

A dark gateway gets one datagram a round, and link-local addresses follow an adapter's name.

## Dark gateways

A gateway's configuration lists addresses, and not whose they are. A message for an unheard gateway went to every unclaimed address, so k dark gateways cost k² datagrams every 2 s. Each waits 3 s for ARP, charged to the one socket.
With 18 of 37 dark, that filled its buffer, and the live ones lost each other.

| idea | why not |
| --- | --- |
| A socket for each peer | It keeps the k² datagrams, and takes 128 descriptors |
| One datagram for each address, to each gateway in turn | 129 gateways would take four minutes to meet |

An address is now dark, alive or known. Any datagram from it shows that it is alive, whoever it was meant for, and only then does it get the messages for all unheard gateways. A dark one gets one in a round, and only while the socket's buffer is under a quarter full.
Meeting takes one round more. The list was also limited to 64 addresses, half of the largest mine's. It is now 256.

## Link-local addresses

`fe80::1%usb0` was turned into an index once, when the configuration was read. An adapter gets a new index each time that it is plugged in, and one that was out stopped the daemon from starting.
An address now keeps the name. The radio, the cable, the NTP client and server and the web page each follow it.

## A reference id that starts with 254

ntpd marks a smear so, and one IPv6 source in 256 has a digest that starts alike. Refusing it only near a leap second would still drop those servers for days. A smear's id holds its offset, which moves by 48 a second even over a whole day, and a digest never moves.
So such a server is believed once its id has stood for 5 s.

## The service

It waited for `network-online.target`, which can take two minutes after a blackout, though the daemon waits for interfaces by itself. It is still ordered after `network.target`, so that it can hand over before the network goes down.

Tests: `CableBook.LiveGatewaysSoonFindEachOtherAndADarkAddressGetsOneDatagramARound`, `bug_dark_gateways_choke_the_cable`, `bug_link_local_peers`, `NtpSample.TellsASmearFromTheDigestOfAnIpv6SourceByWhetherItMoves`.
