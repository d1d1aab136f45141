"""Right: a command that reaches a server, and gets its replies, is answered, as with 0.5.0.
Trigger: a relay before the server sends each datagram on from a new port, as `socat
UDP-RECVFROM,fork` does, so no pass ever fits. In the control it keeps one port for each client."""

import select
import socket
import sys
import threading
import time

from sandbox import server, sh

front = socket.socket(type=socket.SOCK_DGRAM)
front.bind(("127.0.0.9", 7341))
clients: dict[socket.socket, tuple[str, int]] = {}
requests = 0


def relay() -> None:
    global requests
    while True:
        ready = select.select([*clients, front], [], [])[0][0]
        data, source = ready.recvfrom(65536)
        if ready is not front:
            front.sendto(data, clients[ready])
            continue
        requests += 1
        kept = [one for one in clients if clients[one] == source and "control" in sys.argv]
        back = kept[0] if kept else socket.socket(type=socket.SOCK_DGRAM)
        clients[back] = source
        back.sendto(data, ("127.0.0.1", 7341))
        if len(clients) > 200:
            del clients[next(iter(clients))]


threading.Thread(target=relay, daemon=True).start()
sh("spanclock init --dir c --server s1,east,127.0.0.1:7340 --unmasked-site east")
server("s1")
sh("cp -a c far && sed -i s/127.0.0.1/127.0.0.9/ far/admin.toml")
if sh("spanclock found --config c/admin.toml").returncode != 0:
    sys.exit(2)
time.sleep(1)
code = sh("spanclock member list --config far/admin.toml").returncode
print(f"`member list` exits {code} after {requests} requests")
sys.exit(1 if code else 0)
