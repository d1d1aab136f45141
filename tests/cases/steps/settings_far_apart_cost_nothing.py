"""Right: while the daemons run, neither a step back of the wall clock nor a setting that changes
nothing costs a read, unless the setting comes within 0.4 s after the step.
Trigger: a real kernel's clock is stepped back by 1 ms, and by zero, and TAI's offset is set. One
machine has all three servers and the host. The control makes only the steps back."""

import sys

from emulated import play

FORMS = [
    "0 0 w100 0",
    "-1000000 w450 0",
    "-1000000 w450 0 0 0",
    "0 -1000000 w450 0 w15 -1000000 w450 0",
    "-1000000 w15 t37 w900 t37 0",  # TAI's offset changes, and is then set to what it is
    "t36 0 -1000000",
]


def words(form: str) -> str:
    kept = [word for word in form.split() if "control" not in sys.argv or word[0] in "-w"]
    return " ".join(kept)


said = play("cluster\n" + "\n".join(
    f'guest step w100 {words(form)} & say "{form}" "$(guest watch 1600)"' for form in FORMS))
wrong = [form for form in FORMS if said[form] != [0, 0]]
print(f"reads were refused, or the era ended, after {wrong}")
sys.exit(1 if wrong else 0)
