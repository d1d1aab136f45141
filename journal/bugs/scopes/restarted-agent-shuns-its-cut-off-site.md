# A restarted agent shunned its own cut-off site

Found by the tester of hosts and scopes, a model. At level 4, a site's servers missed a change. An agent that restarted while it couldn't reach them then widened in the site's scope, though they answered.

**Cause.** Such servers count only once their own directory has shown who the site's servers are. A host that uses another site never asked them for one.

**Rule.** The next request to a server whose answer was dropped for want of its directory asks for that. It costs no packet.

**Tests.** `restarted_agent_shuns_its_cut_off_site`; `OwnScopes.SoTheyDoToAnAgentThatRestartedOutOfTheirReach`.
