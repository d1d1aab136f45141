# `key issue` named removed servers as seeds

Found by a tester of the operator's tools, a model. After two servers were replaced, a new site's hosts never got the
time.

**Cause.** The seeds came from the servers' folders, which no removal updates.

**Fix.** They come from the running cluster. If that does not answer, the command warns and takes the folders.

**Cost.** Before the cluster runs, the command takes its timeout of 3 s.

**Tests.** The case `key_issue_dead_seeds`.
