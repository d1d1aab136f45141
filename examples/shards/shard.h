#pragma once

// One region's accounts, and the rules that put their commits into one global history.
//
// Every stamp names an instant: that at which its scope's time reaches it. A commit holds its
// accounts' locks from before that instant until after it, whichever scope stamped it. A snapshot
// gives the state at the instant of its own stamp. So the order of those instants is a serial
// order, and it agrees with real time.

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <ranges>
#include <spanclock/spanclock.hpp>
#include <string>
#include <vector>

namespace shards {

struct Balance {
  size_t entries = 0;  // how many commits have changed it
  int64_t amount = 0;
};

class Shard {
  struct Entry {
    bool global = false;  // stamped in the cluster's scope, and not in the region's
    spanclk::Time time;
    Balance balance;
  };
  struct Account {
    std::timed_mutex mutex;
    std::vector<Entry> entries;
  };

 public:
  // An account that no other commit or snapshot can use while this lasts.
  class Locked {
   public:
    Balance balance() const { return entries_->empty() ? Balance{} : entries_->back().balance; }

   private:
    friend class Shard;
    Locked(Account& account, const std::function<void()>& each_second)
        : lock_(account.mutex, std::try_to_lock), entries_(&account.entries) {
      while (!lock_ && !lock_.try_lock_for(std::chrono::seconds(1))) each_second();
    }
    Balance add(int64_t amount, bool global, spanclk::Time time) {
      const Balance last = balance();
      entries_->push_back({global, time, {last.entries + 1, last.amount + amount}});
      return balance();
    }

    std::unique_lock<std::timed_mutex> lock_;
    std::vector<Entry>* entries_;
  };

  // Both clocks must outlive it.
  Shard(const spanclk::Clock& cluster, const spanclk::Clock& region)
      : cluster_(&cluster), region_(&region) {}

  spanclk::Token global_stamp() const { return cluster_->next_token(); }

  void wait_until_past(spanclk::Time global) const { cluster_->wait_past(global); }

  // The outcome of a transaction that this shard coordinates: its stamp, or nothing if it is
  // aborted. The first `proposal` stands.
  std::optional<spanclk::Time> decide(const std::string& transaction,
                                      std::optional<spanclk::Time> proposal) {
    const std::scoped_lock all(mutex_);
    return outcomes_.try_emplace(transaction, proposal).first->second;
  }

  // Take several in the order of their names, so that no two transactions wait for each other.
  // `each_second` may end the wait, by throwing.
  Locked lock(const std::string& name, const std::function<void()>& each_second = [] {}) {
    std::unique_lock all(mutex_);
    Account& account = accounts_[name];
    all.unlock();
    return {account, each_second};
  }

  // A transaction within the region waits only for the region's narrow span.
  std::pair<Balance, Balance> commit_local(Locked& from, Locked& to, int64_t amount) {
    const spanclk::Time time = region_->next_id().time;
    region_->wait_past(time);
    return {from.add(-amount, false, time), to.add(amount, false, time)};
  }

  // The second phase of one across regions. It can't be refused, and so waits out any refusal of
  // the clock. The message's journey hides some or all of this wait.
  Balance commit_global(Locked& account, int64_t amount, spanclk::Time time) const {
    wait_until_past(time);
    return account.add(amount, true, time);
  }

  // The balance at the instant of a token from the cluster's scope. Nothing if a local commit is so
  // near that instant that nobody can tell which came first. To guess would let a snapshot hold a
  // commit of one region, and lack one that had ended before it in another.
  std::optional<Balance> read_at(
      const std::string& name, const std::string& token,
      const std::function<void()>& each_second = [] {}) {
    const spanclk::Span in_cluster = cluster_->convert(token);
    cluster_->wait_past(in_cluster.latest);  // a commit that locks after this is after the instant
    const Locked account = lock(name, each_second);
    const spanclk::Span in_region = region_->convert(token);
    for (const Entry& entry : std::views::reverse(*account.entries_)) {
      const spanclk::Span& instant = entry.global ? in_cluster : in_region;
      if (entry.time <= instant.earliest) return entry.balance;
      if (entry.time <= instant.latest) return std::nullopt;
    }
    return Balance{};
  }

 private:
  const spanclk::Clock* cluster_;
  const spanclk::Clock* region_;
  std::mutex mutex_;  // for the two maps
  std::map<std::string, Account> accounts_;
  std::map<std::string, std::optional<spanclk::Time>> outcomes_;
};

}  // namespace shards
