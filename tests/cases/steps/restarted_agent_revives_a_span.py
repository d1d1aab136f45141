"""Right: nothing is kept across steps of the wall clock that no daemon saw (B1; docs/safety.md).

Trigger: an agent is down through a freeze and two steps. See kit/unwatched.py.
"""

import unwatched

unwatched.play("restarted-agent")
