# Nested domains crashed the server

**Found by** a tester of these fixes, a model. A role with no grants nested 200,000 temporary domains over an enum, and
renamed its value.

**Cause.** The guard followed the type's users with no check of the stack.

**Fix.** It checks the stack's depth, and can be cancelled.

**Tests.** The case `nested_domains_crash_server`.
