"""Right: scope_name gives the region's name, or an error (L29).
Trigger: the agent restarts while its servers don't answer. The region's reads go on, and its name
comes back as an empty text, with success. The control restarts no agent."""

import ctypes
import signal
import sys
import time

import world as toolkit

REGION = 1


def region_name(handle):
    text = ctypes.create_string_buffer(256)
    error = toolkit.LIB.spanclock_scope_name(handle, REGION, text)
    return None if error else text.value.decode()


with toolkit.World() as world:
    world.init({"s1": "east", "s2": "west"}, "--region", "us,east,west")
    world.start("s1", "s2")
    world.host("h1", "east")
    handle = world.handles["h1"]
    toolkit.until(lambda: world.now("h1") and region_name(handle) == "us", 20, "no region")
    world.signal(signal.SIGSTOP, "s1", "s2")
    if sys.argv[1:] != ["control"]:
        world.kill("h1")
        world.start("h1")
    time.sleep(3)
    name = region_name(handle)
toolkit.verdict(name not in ("us", None), f"the name of the region us came back as {name!r}")
