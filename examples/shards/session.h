#pragma once

// One connection to a shard. For a client it coordinates transactions, and for another shard's
// coordinator it takes part in them. An account's name is "SHARD/ANYTHING", and a transaction's
// "COORDINATOR/ID".

#include <set>
#include <sstream>
#include <thread>

#include "lines.h"
#include "shard.h"

namespace shards {

using Addresses = std::map<std::string, sockaddr_in>;  // by the shard's name
using Words = std::vector<std::string>;

class Session {
 public:
  // `peer` must outlive it.
  Session(Shard& shard, std::string name, Addresses addresses, const Lines& peer)
      : shard_(&shard),
        name_(std::move(name)),
        addresses_(std::move(addresses)),
        give_up_if_left_([&peer] { peer.throw_if_closed(); }) {}

  std::string answer(const std::string& line) try {
    std::istringstream in(line);
    std::string verb;
    Words words;
    in >> verb;
    for (std::string word; in >> word;) words.push_back(word);
    // From clients.
    if (verb == "move" && words.size() == 3 && words[0] != words[1])
      return move(words[0], words[1], number<int32_t>(words[2]));
    if (verb == "read" && !words.empty()) return read(words);
    // From coordinators.
    if (verb == "lock" && words.size() == 1 && !held_.contains(words[0]))
      return text(held_.emplace(words[0], lock(words[0])).first->second.balance());
    if (verb == "unlock" && words.size() == 1) return std::to_string(held_.erase(words[0]));
    if (verb == "prepare" && words.size() == 3 && !prepared_.contains(words[0])) {
      const auto amount = number<int64_t>(words[2]);
      prepared_.emplace(words[0], Prepared{lock(words[0]), words[1], amount});
      return "prepared";
    }
    if (verb == "commit" && words.size() == 2 && prepared_.contains(words[0]))
      return commit(words[0], words[1]);
    if (verb == "read-at" && words.size() == 2) {
      const auto balance = shard_->read_at(words[0], words[1], give_up_if_left_);
      return balance ? text(*balance) : kTooNear;
    }
    // From a shard that has lost its link to this coordinator.
    if (verb == "outcome" && words.size() == 1) {
      const auto time = shard_->decide(words[0], std::nullopt);
      return time ? text(*time) : kAborted;
    }
    throw std::invalid_argument("say `move FROM TO AMOUNT` or `read ACCOUNT...`");
  } catch (const std::exception& error) {
    links_.clear();  // so that the other ends settle, and free their locks
    return std::string(kError) + error.what();
  }

  // A reader that is paused must not keep accounts locked. Its read fails if the link has ended.
  std::string next_request(Lines& peer) const {
    return peer.receive([this, seconds = 0]() mutable {
      if (!held_.empty() && ++seconds == kPatienceSeconds) throw std::runtime_error("no request");
    });
  }

  // After the connection has ended. The other account of a prepared transfer may have committed,
  // so this one stays locked until its coordinator gives the outcome.
  void settle() {
    held_.clear();
    give_up_if_left_ = [] {};
    while (!prepared_.empty()) {
      const std::string account = prepared_.begin()->first;
      const std::string transaction = prepared_.begin()->second.transaction;
      try {
        send("outcome", transaction);
        if (const std::string outcome = receive({transaction}).substr(1); outcome != kAborted)
          commit(account, outcome);
        prepared_.erase(account);
      } catch (const std::exception&) {
        links_.clear();
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    }
  }

 private:
  struct Prepared {
    Shard::Locked account;
    std::string transaction;
    int64_t amount = 0;
  };

  static constexpr const char* kAborted = "aborted";
  static constexpr const char* kError = "error: ";
  static constexpr const char* kTooNear = "too-near";
  static constexpr int kTriesWithoutLocks = 2;
  static constexpr int kPatienceSeconds = 3;

  static std::string text(const Balance& balance) {
    return std::to_string(balance.entries) + ':' + std::to_string(balance.amount);
  }
  static std::string text(spanclk::Time time) {
    return std::to_string(time.time_since_epoch().count());
  }
  static std::string shard_of(const std::string& account) {
    return account.substr(0, account.find('/'));
  }

  Shard::Locked lock(const std::string& account) { return shard_->lock(account, give_up_if_left_); }

  std::string move(const std::string& from, const std::string& to, int64_t amount) {
    if (shard_of(from) == name_ && shard_of(to) == name_) {
      Shard::Locked first = lock(std::min(from, to));
      Shard::Locked second = lock(std::max(from, to));
      const auto [left, got] = from < to ? shard_->commit_local(first, second, amount)
                                         : shard_->commit_local(second, first, amount);
      return "local " + text(left) + ' ' + text(got);
    }
    // Connecting to a lost region takes seconds, so do it before any account is locked.
    for (const std::string& account : {from, to}) link_to(account);
    const std::string transaction = name_ + '/' + shard_->global_stamp().id.text();
    for (const auto& [account, change] : std::map{std::pair{from, -amount}, {to, amount}}) {
      send("prepare", account, transaction + ' ' + std::to_string(change));
      receive({account});
    }
    const auto time = shard_->decide(transaction, shard_->global_stamp().id.time);
    if (!time) throw std::runtime_error("a link broke, so nothing was moved");
    try {
      for (const std::string& account : {from, to}) send("commit", account, text(*time));
      return "global" + receive({from, to});
    } catch (const std::exception&) {
      links_.clear();
      shard_->wait_until_past(*time);  // as the shards do before they answer
      return "committed";  // each shard will learn that, but its balance is not known here
    }
  }

  std::string commit(const std::string& account, const std::string& stamp) {
    const spanclk::Time time{spanclk::Duration{number<int64_t>(stamp)}};
    Prepared& prepared = prepared_.at(account);
    const Balance balance = shard_->commit_global(prepared.account, prepared.amount, time);
    prepared_.erase(account);
    return text(balance);
  }

  // An account that is busy all the time always has a commit near the instant, so then it locks.
  std::string read(const Words& accounts) {
    for (int tries = 0; tries < kTriesWithoutLocks; ++tries) {
      const std::string token = shard_->global_stamp().text;
      for (const std::string& account : accounts) send("read-at", account, token);
      const std::string balances = receive(accounts);
      if (balances.find(kTooNear) == std::string::npos) return "snapshot" + balances;
    }
    std::map<std::string, std::string> locked;  // each account's balance
    for (const std::string& account : std::set(accounts.begin(), accounts.end())) {
      send("lock", account);
      locked[account] = receive({account});
    }
    std::string balances;
    for (const std::string& account : accounts) {
      balances += locked.at(account);
      send("unlock", account);
    }
    receive(accounts);
    return "locked" + balances;
  }

  Lines& link_to(const std::string& account) {
    const auto shard = addresses_.find(shard_of(account));
    if (shard == addresses_.end()) throw std::invalid_argument("no shard has " + account);
    return links_.try_emplace(shard->first, shard->second).first->second;
  }
  void send(const std::string& verb, const std::string& account, const std::string& rest = "") {
    link_to(account).send(verb + ' ' + account + ' ' + rest);
  }
  // The answer about each, after a space.
  std::string receive(const Words& accounts) {
    std::string answers;
    for (const std::string& account : accounts) {
      const std::string answer = link_to(account).receive([this, seconds = 0]() mutable {
        give_up_if_left_();
        // A shard that is paused still answers the kernel's probes.
        if (++seconds == kPatienceSeconds) throw std::runtime_error("a shard gives no answer");
      });
      if (answer.starts_with(kError)) throw std::runtime_error(shard_of(account) + ": " + answer);
      answers += ' ' + answer;
    }
    return answers;
  }

  Shard* shard_;
  std::string name_;
  Addresses addresses_;
  // An account may stay locked for long, and each retry of a client would leave a waiter behind.
  std::function<void()> give_up_if_left_;
  std::map<std::string, Lines> links_;  // to the shards, this one too
  // By account, for the coordinator at the other end.
  std::map<std::string, Shard::Locked> held_;
  std::map<std::string, Prepared> prepared_;
};

}  // namespace shards
