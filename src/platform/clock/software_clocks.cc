#include "platform/clock/software_clocks.h"

#include <fcntl.h>
#include <pthread.h>

#include <map>
#include <mutex>
#include <thread>

#include "common/base/check.h"
#include "common/base/number.h"
#include "platform/clock/mapping.h"
#include "platform/os/entropy.h"
#include "platform/os/files.h"

namespace sc {
namespace {

constexpr uint64_t kMagic = 0x314b434f4c435753;  // "SWCLOCK1"
// A clock remembers one earlier rate, for packet stamps, so each rate lasts at least this long.
constexpr Duration kShortestRate = 2ms;
// Readers wait no longer for a change of rate, in case its maker has died.
constexpr Duration kLongestChange = 2s;

struct alignas(64) Header {
  std::atomic<uint64_t> magic;
  std::atomic<uint64_t> machine_boot;  // the clocks are bent from this boot's counter
  std::atomic<uint64_t> count;
};

constexpr size_t offset_of(size_t index) {
  return sizeof(Header) + index * sizeof(Twin<SharedClock>);
}

// It lies in the padding after the Twin's generation, so that earlier releases can share the file.
constexpr size_t offset_of_step_count(size_t index) { return offset_of(index) + sizeof(uint64_t); }

// So that 60,000 readers in one process don't need a mapping each.
class SharedFiles {
 public:
  static SharedFiles& instance() {
    static auto* const files = new SharedFiles;  // handles may outlive static destructors
    return *files;
  }

  Mapping::OrError map(const std::string& path) {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) return tl::unexpected(errno);
    const std::lock_guard lock(mutex_);
    if (const auto found = files_.find(FileId::of(status)); found != files_.end()) {
      auto file = found->second.lock();
      if (file && !file->detached() && std::cmp_equal(file->size(), status.st_size)) return file;
    }
    auto file = Mapping::read_only(path);
    if (file) files_[(*file)->id()] = *file;
    return file;
  }

 private:
  SharedFiles() {
    const auto unlock = [] { instance().mutex_.unlock(); };
    pthread_atfork([] { instance().mutex_.lock(); }, unlock, unlock);
  }

  std::mutex mutex_;
  std::map<FileId, std::weak_ptr<Mapping>> files_;
};

// "PATH#INDEX" or "PATH".
std::pair<std::string, size_t> split_name(const std::string& name) {
  const size_t mark = name.rfind('#');
  if (mark == std::string::npos) return {name, 0};
  const auto index = parse_number<uint32_t>(name.substr(mark + 1));
  if (!index) return {name, 0};
  return {name.substr(0, mark), *index};
}

Result<std::shared_ptr<Mapping>> map_for_writing(const std::string& path, size_t size) {
  const Fd fd(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!fd) return fail("can't create the software clock {}: {}", path, last_error());
  uint64_t magic = 0;
  const ssize_t got = pread(fd.get(), &magic, sizeof magic, 0);
  if (got != 0 && (got != sizeof magic || (magic != 0 && magic != kMagic)))
    return fail("{} is not a software clock; move it away or choose another path", path);
  if (const int error = posix_fallocate(fd.get(), 0, static_cast<off_t>(size)); error != 0)
    return fail("can't create the software clock {}: {}", path, error_text(error));
  auto file = Mapping::of(fd.get(), true);
  if (!file) return fail("can't map the software clock {}: {}", path, error_text(file.error()));
  return *file;
}

}  // namespace

Result<SoftwareClocks> SoftwareClocks::open_or_create(const std::string& path, size_t count) {
  const Machine machine = TRY(Machine::identify());
  SoftwareClocks clocks;
  clocks.path_ = std::filesystem::absolute(path);
  clocks.file_ = TRY(map_for_writing(path, offset_of(count)));
  clocks.count_ = count;
  clocks.machine_ = machine;
  Header& header = *clocks.file_->at<Header>();
  const size_t kept = header.machine_boot == machine.boot ? header.count.load() : 0;
  Random boots(random_u64());
  for (size_t i = kept; i < count; ++i) clocks.twin(i).store({{machine.counter(), 0, boots()}});
  header.count = std::max(kept, count);
  header.machine_boot = machine.boot;
  header.magic = kMagic;
  return clocks;
}

Twin<SharedClock>& SoftwareClocks::twin(size_t index) const {
  check(index < count_, "the software clock exists");
  return *file_->at<Twin<SharedClock>>(offset_of(index));
}

std::string SoftwareClocks::name(size_t index) const { return fmt::format("{}#{}", path_, index); }

BentClock SoftwareClocks::state(size_t index) const { return twin(index).load().value.clock; }

// Readers are held back before the knee is read, so none applies the old rate to a later time,
// however long this thread is held up.
void SoftwareClocks::set_rate(size_t index, double ppm) {
  BentClock clock = state(index);
  std::this_thread::sleep_for(clock.knee() + kShortestRate - machine_.counter());
  twin(index).store({clock, machine_.counter() + kLongestChange});
  std::atomic_thread_fence(std::memory_order_seq_cst);
  clock.set_rate(machine_.counter(), ppm);
  twin(index).store({clock});
}

void SoftwareClocks::jump(size_t index, Hand hand, Duration by) {
  BentClock clock = state(index);
  clock.jump(hand, by);
  twin(index).store({clock});
  if (hand == Hand::wall && by != 0ns)
    ++*file_->at<std::atomic<uint64_t>>(offset_of_step_count(index));
}

void SoftwareClocks::reboot(size_t index) {
  BentClock clock = state(index);
  clock.reboot(machine_.counter(), random_u64());
  twin(index).store({clock});
}

void SoftwareClocks::suspend(size_t index, Duration length) {
  BentClock clock = state(index);
  clock.suspend(length);
  twin(index).store({clock});
}

Result<SoftwareClock> SoftwareClock::open(const std::string& name, uint64_t machine_boot) {
  const auto [path, index] = split_name(name);
  auto file = SharedFiles::instance().map(path);
  if (!file) return fail("can't open the software clock {}: {}", path, error_text(file.error()));
  const auto* header = (*file)->at<const Header>();
  if ((*file)->size() < sizeof(Header) || header->magic != kMagic)
    return fail("{} is not a software clock", path);
  if (header->machine_boot != machine_boot)
    return fail("the software clock {} is from before the last reboot; create it again", path);
  if (index >= header->count || (*file)->size() < offset_of(index + 1))
    return fail("{} has no software clock number {}", path, index);
  SoftwareClock clock;
  clock.twin_ = (*file)->at<const Twin<SharedClock>>(offset_of(index));
  clock.wall_step_count_ = (*file)->at<const std::atomic<uint64_t>>(offset_of_step_count(index));
  clock.file_ = std::move(*file);
  return clock;
}

// The machine's counter is read inside the look. Otherwise a reader that was held up between the
// two would apply an old rate to a time after its change.
RawReading SoftwareClock::read(const Machine& machine) const {
  for (;;) {
    const Twin<SharedClock>::Look look(*twin_);
    const SharedClock shared = look.whole();
    const Duration real = machine.counter();
    if (real < shared.changing_until) {
      std::this_thread::yield();
    } else if (look.current()) {
      return shared.clock.read(real);
    }
  }
}

}  // namespace sc
