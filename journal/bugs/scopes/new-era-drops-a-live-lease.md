# A new era of the cluster cost hosts their leased spans

Found by the swarm, at seeds 63001850, 64000792, 65000646, 65001021 and 65002910. No release has it, and no read was out of order.

A site goes on by leases while the cluster begins an era, and its steerer [carries it into that era](../../../spec/leases.md#leases). As each host heard the new number, its half-width leapt by 3 to 110 µs.
All five seeds have a refusal limit of 4 or 8 ms, since an era comes soon enough only then.

**Cause.** A host never intersected spans of two eras. It dropped its span, and readers their edges, and began again from one exchange. Until leases, no span could be read as its era ended, so that cost nothing.

**Rule: a live leased span is of its scope's time, whatever the era's number.** A scope is born into an era, or resumes in one, only after it has waited out all leases. So while a host's lease is live, any answer comes from the same line.
The host keeps that span and its expiry, and readers keep their edges. It still drops every base span, and drops everything if the era has other rates or another limit, or if the first answer misses the span.

| option | why not |
| --- | --- |
| Let the judge begin its check of growth anew with each era | Programs read on with no pause, and the promise names no such exception. |
| Publish the old slot until the new one is no wider | A page would then name two eras for one scope. |
| Keep only the readers' edges | The first exchange of an era may be wider than the span that it replaces. |

Tests: `Leases.ALiveSpanGoesOnIntoANewEraAndItsBaseSpanDoesNot`, `Leases.NoSpanGoesOnIntoAnEraWithOtherRates` and `Slot.ALeasedOneKeepsItsEdgesInANewEra`.
