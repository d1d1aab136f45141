# A vote was compared with a median of any time, and overflowed

Found by UBSan in 21 simulations, before any release had it. The rule on dissent asked whether a host's span had shifted against the median, and subtracted one edge from the other.
But the count that leaves recent spans out may have a median that allows any time, whose edges are the least and the greatest integer.

The test now adds the drift to the host's edges, and compares. That count's result was any time either way, so no span changed.
