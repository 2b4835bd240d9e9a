"""A bridge hands each device's multicast back to it. None warns that frames from its own address do not arrive."""

from pathlib import Path

from rig import Mine, must, require, within


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    must("sh", "-ec", "mount -t tmpfs none /run; ip link add lan up type bridge mcast_snooping 0")
    for number in range(4):
        host = f"host{number}"
        must("sh", "-ec", f"""ip netns add {host}
            ip link add {host} master lan up type veth peer name eth0 netns {host}
            ip link set {host} type bridge_slave hairpin on
            ip netns exec {host} sh -c 'echo 0 > /proc/sys/net/ipv6/conf/eth0/accept_dad'
            ip -n {host} address add 10.9.0.{number + 1}/24 dev eth0
            ip -n {host} link set eth0 up""")
        mine.settings[number]["radio"] = {"interfaces": ["eth0"]}
        mine.launch(number, "nsenter", f"--net=/run/netns/{host}")
    assert within(60, lambda: all(map(mine.answers, range(4))))
    mine.settle()
    # A notice goes every 5 s, and it takes two.
    require(not within(15, lambda: any("do not arrive" in mine.log(number) for number in range(4))),
            "a device warns of its own frames")
