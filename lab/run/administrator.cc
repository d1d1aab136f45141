#include "run/administrator.h"

#include <algorithm>

#include "run/true_clock.h"

namespace sc::lab {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kLookTimeout = 500ms;
constexpr Duration kTurn = 2s;  // of one task, before the next has a try
constexpr Duration kPauseAfterFailure = 100ms;
constexpr Duration kMembersTimeout = 5s;

}  // namespace

Administrator::Administrator(const Testbed& testbed, const Addresses& addresses, Judge& judge)
    : testbed_(testbed), addresses_(addresses), judge_(judge) {}

Result<> Administrator::found() {
  const AdminResult result = run(Found{}, kTurn);
  return result ? Result<>{} : tl::unexpected(result.error().text);
}

void Administrator::start() {
  for (const auto body : {&Administrator::watch, &Administrator::work}) {
    threads_.emplace_back([this, body](const std::stop_token& stop) {
      testbed_.placement().enter(Work::lab);
      set_up_thread("administrator");
      (this->*body)(stop);
    });
  }
}

// The keys are read each time, because they may rotate.
AdminResult Administrator::run(const Goal& goal, Duration timeout) {
  auto keys = load_admin_keys(testbed_.layout().admin_keys());
  if (!keys) return tl::unexpected(AdminError{AdminError::Kind::no_answer, keys.error()});
  AdminTarget target{.keys = *keys};
  for (NodeId server = 0; server < testbed_.first_host(); ++server) {
    target.seeds.push_back(addresses_.lan(server));
  }
  {
    const std::lock_guard lock(mutex_);
    target.known = view_.roster;
  }
  return AdminClient(std::move(target)).run(goal, timeout);
}

void Administrator::watch(const std::stop_token& stop) {
  const bool needed = std::ranges::any_of(testbed_.scenario().faults, [](const Fault& fault) {
    return fault.target.kind == Target::Kind::anchor;
  });
  while (needed && !stop.stop_requested()) {
    AdminResult view = run(Look{}, kLookTimeout);
    std::unique_lock lock(mutex_);
    if (view) view_ = std::move(*view);
    changed_.wait_for(lock, stop, kLookEvery, [] { return false; });
  }
}

std::optional<NodeId> Administrator::anchor(SiteIndex site) {
  const std::lock_guard lock(mutex_);
  const Member* anchor = view_.anchor_of(id_of(testbed_.scenario().sites[site].name));
  return anchor == nullptr ? std::nullopt : testbed_.server_named(anchor->name);
}

void Administrator::set_member(NodeId server, bool member) {
  const Member named = testbed_.member(server, addresses_);
  enqueue(member ? Goal{AddMember{named}} : Goal{RemoveMember{named.name}}, server);
}

void Administrator::ask(Goal goal) { enqueue(std::move(goal), std::nullopt); }

void Administrator::enqueue(Goal goal, std::optional<NodeId> server) {
  const std::lock_guard lock(mutex_);
  if (server) {
    std::erase_if(tasks_, [&](const Task& task) { return task.server == server; });
    judge_.on_change_asked(*server);
    membership_touched_ = true;
  }
  tasks_.push_back({++last_task_, std::move(goal), server});
  changed_.notify_all();
}

void Administrator::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !tasks_.empty(); }) && !stop.stop_requested()) {
    const Task task = tasks_.front();
    lock.unlock();
    const AdminResult result = run(task.goal, kTurn);
    lock.lock();
    if (tasks_.front().number != task.number) continue;  // a newer one has replaced it
    tasks_.pop_front();
    if (result && std::holds_alternative<Recover>(task.goal)) {
      lock.unlock();
      auto members = ask_for_members();
      lock.lock();
      recovered_ = std::move(members);
    } else if (result && task.server) {
      judge_.on_change_acknowledged(*task.server, std::holds_alternative<AddMember>(task.goal));
    } else if (!result && (task.server || result.error().kind != AdminError::Kind::refused)) {
      tasks_.push_back(task);
      changed_.wait_for(lock, stop, kPauseAfterFailure, [] { return false; });
    }
  }
}

std::optional<std::vector<NodeId>> Administrator::take_recovered() {
  const std::lock_guard lock(mutex_);
  return std::exchange(recovered_, std::nullopt);
}

std::optional<std::vector<NodeId>> Administrator::final_members() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return membership_touched_ ? ask_for_members() : std::nullopt;
}

std::optional<std::vector<NodeId>> Administrator::ask_for_members() {
  for (const Duration deadline = true_now() + kMembersTimeout; true_now() < deadline;) {
    const AdminResult view = run(Look{Survey::Extent::steerer}, kLookTimeout);
    const Member* steerer = view ? view->steerer() : nullptr;
    if (steerer == nullptr ||
        view->status_of(steerer->id())->roster_version != view->roster.version) {
      std::this_thread::sleep_for(kPauseAfterFailure);
      continue;
    }
    std::vector<NodeId> members;
    for (const Member& member : view->roster.members) {
      if (const auto server = testbed_.server_named(member.name)) members.push_back(*server);
    }
    return members;
  }
  return std::nullopt;
}

}  // namespace sc::lab
