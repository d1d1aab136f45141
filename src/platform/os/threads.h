#pragma once

// How the kernel treats the calling thread.

namespace sc {

void name_this_thread(const char* name);  // at most 15 bytes

// Raises its nice value by `steps`.
void lower_this_thread(int steps);

// Asks for short time slices, with which Linux 6.12 and later run a thread sooner after it wakes.
// Its share of the CPU stays the same.
void hasten_this_thread();

// Asks for nine times an ordinary thread's share of a busy CPU, which takes a privilege or
// RLIMIT_NICE. A nice value that somebody chose is left alone.
void favour_this_thread();

}  // namespace sc
