# Cancelling a thread in a remote read ended the process

Found by a tester of the library, a model. About one `pthread_cancel` in 30 ended in `std::terminate`.

`close` is a cancellation point, and `Fd`'s destructor may not throw, so the unwinding stopped there. Local reads had
the same fault while they opened a page, also under C++'s `try_now`. Cancellation is now held back (`NoCancel`) in that
destructor, in whatever a local read does with files or random numbers, and while a configuration or keys are loaded.
Waits and remote reads can still be cancelled.

`PageTest.ACancelWaitsUntilAThreadHasLeftItsRead` and the case `cancelled_thread_aborts_process` show it.
