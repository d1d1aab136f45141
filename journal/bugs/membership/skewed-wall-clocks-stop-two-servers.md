# Skewed wall clocks let two servers stop at once

**Found by** a tester of these fixes, a model. With one machine's wall clock 3 s ahead, `member wait-to-stop` told two of
three servers together that they might stop. No release had this.

**Cause.** Each asker took its turn by its own wall clock.

**Fix.** Turns go by the cluster's time, which the server gives in its status.

**Tests.** The case `skewed_wall_clocks_stop_two_servers`.
