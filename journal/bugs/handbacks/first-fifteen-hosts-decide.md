# The first fifteen hosts decided a handback

A tester of the time core, a model, found it by reading. A unit test showed it.

A server heard the first 15 addresses of a key, and one that had a span counted them at once. Eight hosts that were wrong alike could so
outvote any number of sound ones, by asking first.

**Rule: hear 60 addresses of a key, and let them share its 15 votes.** Forged addresses weigh no more than before. A site's own hosts are weighed
among themselves. Up to 60 hosts, all that ask within 400 ms now count. Beyond that the first 60 are a sample, and it takes 30 wrong ones.

It costs a server that has a span up to 400 ms, where 15 to 59 hosts ask it.

Test: `HandingBack.EightWrongHostsThatAskFirstDoNotOutvoteNine`.

The same tester saw that hosts settled a dispute of two servers in the cluster's scope alone. A liar that showed only in its site's kept its time, and
hosts stayed at the outer edges of the two. Every scope now counts: `Searching.ADisputeThatOnlyTheSitesScopeShowsIsSettledThere`.
