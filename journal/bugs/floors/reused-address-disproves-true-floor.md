# A reused address disproved a true floor

Found by a tester of the time core, a model, under load. The servers of a nearer site came back at the addresses of the site that a host used. The host
refused reads for a second, and reported a doubtful window over right stamps. 0.3.0 did too.

**Cause.** Every reply to a request was tested against the floor, also one from another server than was asked.

**Rule: only the server that was asked can beat its site's floor.**

Test: `reused_address_disproves_true_floor`.
