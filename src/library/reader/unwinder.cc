// `pthread_cancel` unwinds with the system's libgcc, but this library's frames then call its own
// copy. That copy aborts unless it has set up its table of registers, which it does on first use.

#include <unwind.h>

namespace {

[[gnu::constructor]] void set_up_unwinder() {
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
}

}  // namespace
