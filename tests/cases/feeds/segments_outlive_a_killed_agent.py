"""Right: ClockBound's segments stay in use after the agent has ended, and say "unknown" as soon as
the wall clock is stepped then, or while it is paused. The next agent takes them over (F4).
Trigger: on a real kernel, the clock is stepped back by a second after the agent was killed or
stopped, or while it is paused. One kill follows a reload that was sent to all of the agent's
processes. The control makes no step."""

import sys

from emulated import play

control = "control" in sys.argv
STEP = "true" if control else "guest step -1000000000"
FORMS = {
    "killed": f"kill -KILL $agent; sleep 0.5; {STEP}",
    "stopped": f"kill -TERM $agent; sleep 4.5; {STEP}",
    "paused": f"kill -STOP $agent; {STEP}; kill -KILL $agent",
    "reloaded": f"kill -HUP $(pidof spanclock-agent); sleep 0.1; kill -KILL $agent; {STEP}",
}
said = play("""cluster 'clockbound_dir = "/run/clockbound"'\n""" + "\n".join(f"""
before=$(guest segment)
{form}; sleep 0.005
after=$(guest segment)
spanclock-agent --config c/hosts/east/agent.toml 2>agent.log &
agent=$!; sleep 2.5
say {name} "$before $after $(guest segment)"
""" for name, form in FORMS.items()) + f"""
before=$(guest segment)
kill -STOP $agent; {STEP}; sleep 0.005
after=$(guest segment)
kill -CONT $agent; sleep 2.5
say woken "$before $after $(guest segment)"
sleep 1; say watchers "$(grep -l segment-watcher /proc/[0-9]*/comm | wc -l)"
""")
print(f"the status before, after, and under the next agent: {said}")
wanted = {name: [1, int(control), 1] for name in [*FORMS, "woken"]}
sys.exit(0 if said == {**wanted, "watchers": [1]} else 1)
