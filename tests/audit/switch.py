"""A private network in which each server has a namespace and an Ethernet interface of its own."""

import ctypes
import os
import subprocess

CLONE_NEWNET = 0x40000000


def enter_new_namespace() -> int:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "can't make a network namespace")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", f"ip link set lo up\n{script}"], check=True)


class Switch:
    """All else that the calling thread starts afterwards runs in one more namespace, the router."""

    def __init__(self) -> None:
        self.spaces: dict[int, int] = {}  # descriptors, by the server's number

    def close(self) -> None:
        for space in self.spaces.values():
            os.close(space)

    def path(self, server: int) -> str:
        return f"/proc/{os.getpid()}/fd/{self.spaces[server]}"

    def way_into(self, server: int) -> list[str]:
        return ["nsenter", f"--net={self.path(server)}"]

    def lay_out(self, real: str, public: str, servers: list[int]) -> None:
        """Server N gets REAL.N and REAL.100+N. Whoever binds no address sends from REAL.254."""
        for server in servers:
            self.spaces[server] = enter_new_namespace()
        os.close(enter_new_namespace())
        router = f"{real}.254"
        shell(f"echo 1 >/proc/sys/net/ipv4/ip_forward\nip address add {router} dev lo\n"
              f"ip route add local {public}.0/24 dev lo src {router}\n"
              + "".join(f"ip address add {real}.{n} dev lo\n" for n in range(1, 254)
                        if n % 100 not in servers or n > 200))
        for server in servers:
            moved = server + 100
            shell(f"ip link add to{server} type veth peer name eth0 netns {self.path(server)}\n"
                  f"ip link set to{server} up\n"
                  + "".join(f"ip route add {real}.{n} dev to{server} src {router}\n"
                            for n in (server, moved)))
            shell(f"ip address add {real}.{server} dev eth0\n"
                  f"ip address add {real}.{moved} dev eth0\n"
                  f"ip link set eth0 up\nip route add default via {router} dev eth0 onlink",
                  *self.way_into(server))
