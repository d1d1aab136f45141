"""Records datagrams in a case's own network namespace, to be sent again."""

import socket
from collections.abc import Callable

ADMIN_REQUEST, FLEET_REQUEST = 4, 6


def capture(
    during: Callable[[], object], channels: tuple[int, ...] = (FLEET_REQUEST,)
) -> set[tuple[bytes, tuple[str, int]]]:
    """The datagrams on those channels, as seen on this namespace's loopback."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.bind(("lo", 0))
    tap.setblocking(False)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    during()
    seen = set()
    try:
        while p := tap.recv(2048):
            if p[9] == 17 and len(p) > 30 and p[29] in channels:
                seen.add((p[28:], (socket.inet_ntoa(p[16:20]), p[22] << 8 | p[23])))
    except BlockingIOError:
        return seen
