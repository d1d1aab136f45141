#include "run/crew.h"

namespace sc::lab {

Crew::Crew(unsigned threads) {
  for (unsigned n = 0; n < threads; ++n) {
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
}

Result<> Crew::for_each(size_t count, const Job& job) {
  if (count == 0) return {};
  std::unique_lock lock(mutex_);
  job_ = &job;
  next_ = 0;
  count_ = count;
  outcome_ = {};
  begun_.notify_all();
  ended_.wait(lock, [this] { return next_ == count_ && busy_ == 0; });
  return outcome_;
}

void Crew::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (begun_.wait(lock, stop, [this] { return next_ < count_; })) {
    const size_t index = next_++;
    ++busy_;
    lock.unlock();
    Result<> outcome = (*job_)(index);
    lock.lock();
    if (!outcome && outcome_) {
      outcome_ = std::move(outcome);
      next_ = count_;
    }
    if (--busy_ == 0) ended_.notify_one();
  }
}

}  // namespace sc::lab
