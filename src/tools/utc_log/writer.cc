#include "tools/utc_log/writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

namespace sc::utc_log {
namespace {

Day day_for(const Entry& entry) { return day_of(entry.offsets.cluster().value_or(UtcOffset{}).at); }

bool is_at(const Fd& file, const Path& path) {
  struct stat held{};
  struct stat named{};
  return fstat(file.get(), &held) == 0 && stat(path.c_str(), &named) == 0 &&
         held.st_dev == named.st_dev && held.st_ino == named.st_ino;
}

}  // namespace

Result<> Writer::append(const Entry& entry) {
  // A past day's file is not made again, or archiving it would overwrite the whole one.
  if (day_for(entry) == day_) TRY(make_up_for_a_move());
  return add(entry);
}

Result<> Writer::end_block() {
  TRY(make_up_for_a_move());
  return sync();
}

// Nothing more goes into a file that was moved. It may have been copied on its way, and the copy
// may lack the last entries. They are written again, as an entry that is logged twice does no harm.
Result<> Writer::make_up_for_a_move() {
  if (!last_file_ || is_at(last_file_, path_)) return {};
  file_ = Fd();
  last_file_ = Fd();
  for (const Entry& entry : std::exchange(recent_, {})) TRY(add(entry));
  return {};
}

Result<> Writer::add(const Entry& entry) {
  const Day day = day_for(entry);
  if (day != day_) {
    recent_.clear();
    last_file_ = Fd();  // or archiving it would free no room
  }
  if (entry.header != header_ || day != day_) TRY(sync());
  if (!file_) TRY(begin_block(entry.header, day));
  TRY(write(offset_lines(entry)));
  recent_.push_back(entry);
  if (recent_.size() > kEntriesInABlock) recent_.pop_front();
  return ++entries_ >= kEntriesInABlock ? sync() : Result<>{};
}

Result<> Writer::begin_block(const Header& header, Day day) {
  TRY(make_folder(folder_, Sync::durable));
  if (std::error_code ignored; space(folder_, ignored).available < spare_bytes_) {
    return fail("{} has under {} MiB free; move older logs elsewhere", folder_.native(),
                spare_bytes_ >> 20);
  }
  path_ = folder_ / file_name_for(day, server_);
  file_ = Fd(open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | O_NONBLOCK, 0644));
  if (!file_) return fail("can't open {}: {}", path_.native(), last_error());
  last_file_ = Fd(fcntl(file_.get(), F_DUPFD_CLOEXEC, 0));
  header_ = header;
  day_ = day;
  entries_ = 0;
  // The line break ends whatever a crash has torn.
  return write('\n' + header_line(header));
}

Result<> Writer::write(std::string_view text) {
  errno = ENOSPC;  // a short write sets none
  if (::write(file_.get(), text.data(), text.size()) == std::ssize(text)) return {};
  const std::string error = last_error();
  file_ = Fd();
  return fail("can't write {}: {}", path_.native(), error);
}

Result<> Writer::sync() {
  const Fd file = std::move(file_);
  if (!file) return {};
  if (fdatasync(file.get()) != 0) return fail("can't fsync {}: {}", path_.native(), last_error());
  return sync_folder(folder_);
}

}  // namespace sc::utc_log
