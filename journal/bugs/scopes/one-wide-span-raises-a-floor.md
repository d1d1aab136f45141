# One wide span cost a site its next era

Found by a model that read the code. A site resumed while one server's span covered a step of its wall clock by an hour. No two spans bore each other out, so that one's upper edge became the horizon of the lost frames, and then every voter's floor. In the next era the site refused reads for that hour. A liar could have made it years.

**Rule.** A resume bounds lost pins by each anchor's span of the wider time, whatever its own span says.

**Test.** `one-wide-span-raises-a-scopes-floor`.
