// Lets Clock.Close wait for the calls that have its handle. Include spanclock.h first.

// Gives the handle that is stored at `shared`, or NULL once that is cleared. It stays open until
// this thread leaves.
spanclock* spanclock_go_enter(uintptr_t* shared);
// Gives `code` back, so that it can wrap the call.
int spanclock_go_leave(int code);
