"""Right: an operator's word is of its own time only (B1, C4), whatever packets come late.
Trigger: after a power cut, the servers are stopped just as the steerer tells the others of a true
`recover --no-host-survived`. Copies elsewhere begin an era. Later the originals start again, out of
most hosts' reach, and only then get those datagrams. `control` leaves them out."""

import signal
import threading
from time import sleep

from late import open_tap, overhear, play
from net import Net, until

ON_THE_WAY_US = 100_000


def stop_as_the_word_goes_out(w: Net) -> list[bytes]:
    sleep(5)
    steerer = w.status()["steerer"]
    others = [name for name in w.servers if name != steerer]
    for delay in range(0, ON_THE_WAY_US + 1, 10_000):  # in steps, to cause no takeover
        w.link([steerer], others, 0, delay, both=False)
        sleep(0.1)
    words = ["recover", "--yes", "--no-host-survived"]
    command = threading.Thread(target=lambda: w.admin(*words, t=3))
    with open_tap() as tap:
        command.start()
        while b"a majority has yet to hear of it" not in tap.recv(2048):
            until(command.is_alive, 0.01, "the steerer took no word")
        w.sig(signal.SIGKILL, *others)
    late = overhear(lambda: sleep(0.1))
    w.kill(*w.servers)
    command.join()
    w.heal()
    return late


play(stop_as_the_word_goes_out)
