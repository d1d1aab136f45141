# The chart's rotation of keys stopped without its first server

Found by the tester of the operator's tools, a model. Once `clock-east-0` was removed, `key rotate use` was refused for good.

**Cause.** An earlier fix for 0.6.0 made `key rotate` pass over the files of servers that are no members. The manual filled the servers' Secret from one of those.

**Fix.** It now fills it from `cluster.keys`. **Cost.** None.

**Test.** The case of this name, which reads the file's name from the manual. A shared file stands in for the Secret.
