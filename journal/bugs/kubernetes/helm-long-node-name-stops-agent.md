# A long node name stopped the chart's agent

Found by the tester of the operator's tools, a model. On a node whose name has over 63 bytes the agent exited 2, where 0.5.0 ran.

**Cause.** [A fix for long sites](../installation/valid-input-outgrows-its-room.md) also refused a long `--name`, which had done no harm. The chart passes the node's name.

**Fix.** The name is cut again, as in 0.5.0, and the agent now warns of that.

**Cost.** One warning. As in 0.5.0, only the start of such a name is shown.

**Test.** The case `helm_long_node_name_stops_agent`, which runs the rendered command with no kubelet.
