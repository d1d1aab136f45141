#pragma once

#include <pthread.h>

namespace sc {

// While one of these lives, `pthread_cancel` waits. A thread that is cancelled in a destructor, or
// under any other function that may not throw, ends the whole process.
class NoCancel {
 public:
  NoCancel() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  NoCancel(const NoCancel&) = delete;
  NoCancel& operator=(const NoCancel&) = delete;
  ~NoCancel() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace sc
