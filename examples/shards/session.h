#pragma once

// One connection to a shard. For a client it coordinates transactions, and for another shard's
// coordinator it takes part in them. An account's name is "SHARD/ANYTHING".

#include <set>
#include <sstream>

#include "lines.h"
#include "shard.h"

namespace shards {

using Addresses = std::map<std::string, sockaddr_in>;  // by the shard's name
using Words = std::vector<std::string>;

class Session {
 public:
  Session(Shard& shard, std::string name, Addresses addresses)
      : shard_(&shard), name_(std::move(name)), addresses_(std::move(addresses)) {}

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
      return text(held_.emplace(words[0], shard_->lock(words[0])).first->second.balance());
    if (verb == "unlock" && words.size() == 1) return std::to_string(held_.erase(words[0]));
    if (verb == "commit" && words.size() == 3 && held_.contains(words[0])) {
      const spanclk::Time time{spanclk::Duration{number<int64_t>(words[2])}};
      auto account = std::move(held_.extract(words[0]).mapped());
      return text(shard_->commit_global(account, number<int64_t>(words[1]), time));
    }
    if (verb == "read-at" && words.size() == 2) {
      const auto balance = shard_->read_at(words[0], words[1]);
      return balance ? text(*balance) : kTooNear;
    }
    throw std::invalid_argument("say `move FROM TO AMOUNT` or `read ACCOUNT...`");
  } catch (const std::exception& error) {
    links_.clear();  // which frees the locks that they hold
    return std::string(kError) + error.what();
  }

 private:
  static constexpr const char* kError = "error: ";
  static constexpr const char* kTooNear = "too-near";
  static constexpr int kTriesWithoutLocks = 2;

  static std::string text(const Balance& balance) {
    return std::to_string(balance.entries) + ':' + std::to_string(balance.amount);
  }
  static std::string shard_of(const std::string& account) {
    return account.substr(0, account.find('/'));
  }

  std::string move(const std::string& from, const std::string& to, int64_t amount) {
    if (shard_of(from) == name_ && shard_of(to) == name_) {
      Shard::Locked first = shard_->lock(std::min(from, to));
      Shard::Locked second = shard_->lock(std::max(from, to));
      const auto [left, got] = from < to ? shard_->commit_local(first, second, amount)
                                         : shard_->commit_local(second, first, amount);
      return "local " + text(left) + ' ' + text(got);
    }
    lock({from, to});
    const int64_t time = shard_->global_stamp().id.time.time_since_epoch().count();
    send("commit", from, std::to_string(-amount) + ' ' + std::to_string(time));
    send("commit", to, std::to_string(amount) + ' ' + std::to_string(time));
    return "global" + receive({from, to});
  }

  // An account that is busy all the time always has a commit near the instant, so then it locks.
  std::string read(const Words& accounts) {
    for (int tries = 0; tries < kTriesWithoutLocks; ++tries) {
      const std::string token = shard_->global_stamp().text;
      for (const std::string& account : accounts) send("read-at", account, token);
      const std::string balances = receive(accounts);
      if (balances.find(kTooNear) == std::string::npos) return "snapshot" + balances;
    }
    const auto locked = lock(accounts);
    std::string balances;
    for (const std::string& account : accounts) {
      balances += locked.at(account);
      send("unlock", account);
    }
    receive(accounts);
    return "locked" + balances;
  }

  // Gives each account's balance.
  std::map<std::string, std::string> lock(const Words& accounts) {
    std::map<std::string, std::string> balances;
    for (const std::string& account : std::set(accounts.begin(), accounts.end())) {
      send("lock", account);
      balances[account] = receive({account});
    }
    return balances;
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
      const std::string answer = link_to(account).receive();
      if (answer.starts_with(kError)) throw std::runtime_error(shard_of(account) + ": " + answer);
      answers += ' ' + answer;
    }
    return answers;
  }

  Shard* shard_;
  std::string name_;
  Addresses addresses_;
  std::map<std::string, Lines> links_;         // to the shards, this one too
  std::map<std::string, Shard::Locked> held_;  // for the coordinator at the other end
};

}  // namespace shards
