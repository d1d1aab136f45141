# `member add` handed out retired keys

Found by a tester of these fixes, a model. From a folder restored from before `retire`, the new server accepted the
retired admin key.

**Cause.** Only `key rotate` compared the folder with the servers.

**Fix.** `member add` does too.

**Cost.** None.

**Tests.** The case `member_add_revives_retired_keys`.
