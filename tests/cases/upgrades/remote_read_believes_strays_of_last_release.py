"""Right: remote reads are in order (B1, C5). Below feature level 4, a reader that has heard of a
change takes no time from servers that lack it (C36, N27).
Trigger: a cluster of 0.4.0 has one server upgraded to 0.6.0, and a program of this release makes
remote reads in its site's scope. The servers move to copies, which run this release and take over
their addresses, and a setting is changed. Then the operator goes back to the originals. All agents
are of 0.6.0, and reject those. All oscillators are within their bound. In the control the remote
reads are in the cluster's scope."""

import sys

from old_strays import play

play(remote_scope=b"cluster" if "control" in sys.argv else b"site")
