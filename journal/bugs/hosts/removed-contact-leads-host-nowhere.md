# A host ignored removed servers that it knew as contacts

Found by the tester of hosts and scopes, a model. All servers were replaced while a host was cut off. Two removed ones of another site still answered it, and it never synced again.

**Cause.** Contacts were asked only for their own site's directory, which was dropped if they gave no time.

**Rule.** A host that gets no time asks any contact that shows a later roster for the directory of the host's own site. That costs one request.

**Tests.** `removed_contact_leads_host_nowhere`; `Sites.ARemovedContactTellsHostsOfTheirNewServers`.
