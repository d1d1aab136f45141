# A queue with 30 waits was full

Found by a tester of the library, a model. Leases were renewed by a cancel and a push under the same tag. After four
million renewals every push gave `FULL`.

Cancelled waits were dropped once the cancelled *tags* were half as many as the waits, and a tag that is used again
counted once. Cancels are now counted. One cancel may also withdraw any number of waits, so a push that finds no room
drops them first. It does so at most once a second, or a queue that is truly full would be searched at every push.

`Queue.OneCancelOfManyWaitsMakesRoom` and the case `queue_full_of_cancelled_waits` show it.
