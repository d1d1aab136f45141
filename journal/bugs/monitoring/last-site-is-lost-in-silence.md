# The last site was lost in silence

Found by a tester of the operator's tools, a model. Servers that only vote kept the majority, `site_steered` stayed 1, and no alert fired.

**Cause.** A pin's age was counted from the newest frame, and frames had ended.

**Rule.** It is counted from the present, where the server has a span.

**Cost.** None.

**Tests.** The case of this name.
