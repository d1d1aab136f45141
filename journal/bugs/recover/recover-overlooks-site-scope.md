# `--no-host-survived` overlooked hosts that read in their site's scope

Found by a tester of the core, a model. Their cluster spans had just passed the refusal limit, and the word was taken.

**Cause.** The watch saw only a host's span of cluster time.

**Fix.** A host counts as a reader while any of its scopes is readable.

**Cost.** For that short while `status` says that hosts have the time, though they can hand none back.

**Tests.** The case `recover_overlooks_site_scope`, and `Word.ThatNoHostSurvivedIsRefusedWhileOneReads*`.
