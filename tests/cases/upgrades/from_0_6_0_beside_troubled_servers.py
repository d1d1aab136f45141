"""Right: servers and hosts of 0.6.0 are upgraded one at a time, and no read is refused (O25).
Trigger: one server is dead, one is far away, and one is paused twice. The control has none of
that."""

import sys

from upgrading import beside_troubled_servers

beside_troubled_servers("0.6.0", "control" in sys.argv)
