"""Right: no era begins while a read of the last can succeed (B1, C4), whatever packets come late.
Trigger: after a power cut the servers count down to an era. The operator stops them, and has copies
elsewhere begin one. Later the originals start again, out of most hosts' reach, and get some of the
datagrams that they sent each other before the move. `control` leaves those out."""

from time import sleep

from late import overhear, play
from net import Net

COUNTED = 30  # seconds, of a wait of 41


def stop_late_in_the_wait(w: Net) -> list[bytes]:
    sleep(COUNTED)
    late = overhear(lambda: sleep(0.2))
    w.kill(*w.servers)
    return late


play(stop_late_in_the_wait)
