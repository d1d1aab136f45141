"""Stand-ins for the servers' chronyds. They know UTC as a fixed distance from real time."""

import math
import random
import selectors
import socket
import struct
import threading
import time

from record import SECOND, real_time

# From chrony's candm.h: the reply to `tracking`, with only the fields that say anything here.
TRACKING = struct.Struct("!BB2xHHH6x4s8xI20xHH4xI4xI20x4xII")
# The same of `sourcedata`, for the selected source.
SOURCE_DATA = struct.Struct("!BB2xHHH6x4s8xI40xI")
SOURCE_ID = 1  # by which `tracking` names that source too
ASKS_SOURCE_DATA = 15
UNSYNCHRONIZED = 3
ADMITTED = 200_000  # in ns


def chrony_float(seconds: float) -> int:
    """Seven bits of exponent and 25 of coefficient, rounded up."""
    exponent = math.frexp(seconds)[1] + 2
    return (exponent & 0x7f) << 25 | math.ceil(math.ldexp(seconds, 25 - exponent)) & 0x1ffffff


class References:
    def __init__(self, utc_base: int) -> None:
        self.utc_base = utc_base
        self.admitted: dict[str, int] = {}  # in ns, by server: the error that its chronyd admits
        self.errors: dict[str, int] = {}  # and what it errs beyond that
        self.failures: dict[str, str] = {}  # "silent" or "unsynchronized"
        self.sockets = selectors.DefaultSelector()
        self.done = threading.Event()
        self.thread = threading.Thread(target=self.serve)
        self.thread.start()

    def add(self, server: str, ip: str, port: int) -> None:
        self.admitted[server] = random.choice((-1, 1)) * ADMITTED
        listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        listener.bind((ip, port))
        self.sockets.register(listener, selectors.EVENT_READ, (server, listener))

    def close(self) -> None:
        self.done.set()
        self.thread.join()
        for key in self.sockets.get_map().values():
            key.data[1].close()

    def serve(self) -> None:
        while not self.done.is_set():
            for key, _ in self.sockets.select(0.1):
                server, listener = key.data
                request, asker = listener.recvfrom(TRACKING.size)
                if self.failures.get(server) == "silent":
                    continue
                if request[5] == ASKS_SOURCE_DATA:
                    listener.sendto(self.source_data(request[8:12]), asker)
                else:
                    listener.sendto(self.tracking(server, request[8:12]), asker)

    def source_data(self, sequence: bytes) -> bytes:
        """A new measurement, which bears out what `tracking` says."""
        error = ADMITTED + random.randrange(1000)
        return SOURCE_DATA.pack(6, 2, ASKS_SOURCE_DATA, 3, 0, sequence, SOURCE_ID,
                                chrony_float(error / SECOND))

    def tracking(self, server: str, sequence: bytes) -> bytes:
        """UTC lies at one edge of its bound: always the same, or its server would cover both."""
        before, wall, after = real_time(), time.time_ns(), real_time()
        admitted = self.admitted[server]
        utc = self.utc_base + before + admitted + self.errors.get(server, 0)
        correction, bound = utc - wall, abs(admitted) + after - before
        rounding = abs(correction) >> 22
        return TRACKING.pack(
            6, 2, 33, 5, 0, sequence, SOURCE_ID, 2,
            UNSYNCHRONIZED if server in self.failures else 0,
            utc // SECOND, chrony_float(correction / SECOND),
            chrony_float((bound + rounding) / SECOND), chrony_float(1))
