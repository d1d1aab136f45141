# Go's wait thread took a whole core after an error

Found by a tester of the library, a model. One distant wait had been cancelled, and later the agent moved to another
cluster. The idle program was then busy until it closed the clock. Rust's thread has the same loop.

`take` gave the error for as long as the queue held any wait, and the cancelled one could leave only by a successful
read. The queue now drops cancelled waits before it gives such an error, and gives none if no wait is left.

`Queue.GivesNoErrorForWaitsThatAreAllCancelled` and the case `wait_thread_spins_after_error` show it.
