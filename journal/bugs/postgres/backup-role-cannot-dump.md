# The update stopped a backup role's dumps

**Found by** a tester of these fixes, a model. Where new functions are not given to `PUBLIC`, `pg_dump` was denied
`dump_is_whole_to`. No release had this.

**Cause.** The script relied on the default privileges.

**Fix.** It grants the function.

**Tests.** The case `backup_role_cannot_dump`.
