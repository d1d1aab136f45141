# Any local user could make a restarted agent blank its page

Found by a tester of security and overload, a model. A user waited for a read lock on the page. The next agent made a
new, blank page, and with no server in reach every read was refused.

The agent now takes the page over in place in that case too. It takes a read lock itself, so that no other agent can get
the write lock later, and keeps others like itself out by a private file beside the page. Copying the page to a new file
would also have kept the span, but would strand a container that mounts only the file, and leave readers behind for two
seconds.

`Page.NoLockThatAReaderCanTakeKeepsAnAgentOut` and the case `page_read_lock` show it.
