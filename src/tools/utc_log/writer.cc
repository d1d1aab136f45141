#include "tools/utc_log/writer.h"

#include <fcntl.h>
#include <unistd.h>

namespace sc::utc_log {

Result<> Writer::append(const Entry& entry) {
  const Day day = day_of(entry.offsets.cluster().value_or(UtcOffset{}).at);
  if (entry.header != header_ || day != day_) TRY(end_block());
  if (!file_) TRY(begin_block(entry.header, day));
  TRY(write(offset_lines(entry)));
  return ++entries_ >= kEntriesInABlock ? end_block() : Result<>{};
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

Result<> Writer::end_block() {
  const Fd file = std::move(file_);
  if (!file) return {};
  if (fdatasync(file.get()) != 0) return fail("can't fsync {}: {}", path_.native(), last_error());
  return sync_folder(folder_);
}

}  // namespace sc::utc_log
