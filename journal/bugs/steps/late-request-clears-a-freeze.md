# A late request clears a freeze

Found by the tester of the servers' core, a model.

A host's wall clock stepped while its packets were 3 s late. They arrived as all servers woke from a freeze, and bore out the servers' steps.

The step was dated by the request's arrival. It is now dated by the span that the request carries. The agent dates it by its next event, and no longer by its next request.
The cost: a host with no span of the cluster's bears out no step.

Tests: `late_request_clears_a_freeze`, `AfterAStep.NorDoesOneWhoseRequestIsLate`.
