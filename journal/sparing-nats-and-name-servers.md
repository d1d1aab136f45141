# Sparing NATs and name servers

**Remote reads** each opened a socket, so that threads and forked children couldn't take each other's replies. At 150 reads a second that used up a NAT with 1,024 ports.
A handle now keeps its idle sockets: 2,682 reads were all answered, and the router tracked 35 flows. One shared socket would need a thread to hand out the replies. A socket is given up after a timeout, since another port takes another path,
but not after one lost packet: 5% loss would then still fill that NAT (derived). It is checked by its inode before use, since a daemon may have closed all descriptors.

**A lost agent** looked up all its seeds every eight rounds. Backing off the whole list to under one query a second means a gap of 15 s or more for seven names, and servers
that all moved would stay lost that long. So it looks up one name at a time, at most 5 s apart, and all of them as soon as one has moved.
That measured 5.4 queries a second in the first 10 s, and 0.4 from 30 s on.

**`status`** gave a silent server 250 ms, or four tries. If three in four are lost, a site of three then seems lost in 3% of looks (derived). While a whole site is silent it now waits 900 ms,
and a server that has answered once counts for its site even if its list of hosts never comes.
