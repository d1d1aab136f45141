#include "tools/utc_log/format.h"

#include <sodium.h>

#include <charconv>
#include <utility>

#include "platform/os/files.h"

#include "protocol/sync/agreed_utc.h"

namespace sc::utc_log {
namespace {

constexpr std::string_view kHeaderWord = "spanclock-utc ";
constexpr std::string_view kScopeLetters = "crs";
constexpr std::string_view kExtension = ".utc";
constexpr size_t kDateAndDot = 11;
constexpr std::string_view kBlanks = " \t\r";
// A server's saved state lies beside its logs.
constexpr std::string_view kStateMagic = "SPANDISK";

// Neither binary, nor binary that has been written out in Base64 or hex.
bool is_plain_text(std::string_view bytes) {
  constexpr size_t kLongestWord = 256;
  // Encoders wrap at this column or a later one. A shorter line is an item of a list.
  constexpr size_t kShortestWrap = 60;
  size_t word = 0;
  size_t column = 0;
  for (const char letter : bytes) {
    if (letter == '\n' || letter == '\r') {
      if (column > 0 && column < kShortestWrap) word = 0;
      column = 0;
      continue;
    }
    ++column;
    const auto code = static_cast<uint8_t>(letter);
    word = std::isalnum(code) != 0 || letter == '+' || letter == '/' ? word + 1 : 0;
    if ((code < ' ' && letter != '\t') || word > kLongestWord) return false;
  }
  return true;
}

// The first eight digits that `b2sum` gives.
std::string checksum(std::string_view header, std::string_view line) {
  const std::string text = fmt::format("{}{}", header, line);
  std::array<uint8_t, crypto_generichash_BYTES_MAX> hash{};
  crypto_generichash(hash.data(), hash.size(), as_bytes(text).data(), text.size(), nullptr, 0);
  return fmt::format("{:02x}{:02x}{:02x}{:02x}", hash[0], hash[1], hash[2], hash[3]);
}

std::string sealed(std::string_view header, std::string_view line) {
  return fmt::format("{} {}\n", line, checksum(header, line));
}

std::string header_text(const Header& header) {
  const bool shared = header.own_eras == decltype(header.own_eras){};
  std::string text =
      fmt::format("{}{} {:016x} {} {} {} {:016x} {:016x}", kHeaderWord, shared ? 1 : kVersion,
                  header.cluster, header.era, header.oscillator_ppm, header.slew_ppm,
                  header.scopes[Scope::region], header.scopes[Scope::site]);
  if (shared) return text;
  for (const Scope scope : {Scope::region, Scope::site}) {
    const LoggedEra era = header.era_of(scope);
    text += fmt::format(" {} {} {}", era.id, era.oscillator_ppm, era.slew_ppm);
  }
  return text;
}

// Numbers, each with one character after it. What follows the last that is asked for is ignored.
class Numbers {
 public:
  explicit Numbers(std::string_view text) : text_(text) {}

  template <class T>
  T next(int base = 10) {
    T value{};
    const auto [end, error] = std::from_chars(text_.begin(), text_.end(), value, base);
    ok_ = ok_ && error == std::errc{};
    text_ = {end == text_.end() ? end : end + 1, text_.end()};
    return value;
  }
  bool ok() const { return ok_; }

 private:
  std::string_view text_;
  bool ok_ = true;
};

std::optional<Header> header_in(Numbers& numbers, int version) {
  Header header{numbers.next<uint64_t>(16),
                numbers.next<uint64_t>(),
                numbers.next<uint32_t>(),
                numbers.next<uint32_t>(),
                {{kClusterScope, numbers.next<uint64_t>(16), numbers.next<uint64_t>(16)}}};
  for (const Scope scope : {Scope::region, Scope::site}) {
    if (version > 1)
      header.own_eras[scope] =
          LoggedEra{numbers.next<uint64_t>(), numbers.next<uint32_t>(), numbers.next<uint32_t>()};
  }
  const auto in_range = [&](Scope scope) {
    const LoggedEra era = header.era_of(scope);
    return std::max(era.oscillator_ppm, era.slew_ppm) <= kLargestPpm;
  };
  return numbers.ok() && std::ranges::all_of(kScopes, in_range) ? std::optional{header}
                                                                : std::nullopt;
}

}  // namespace

std::optional<Entry> entry_of(const Service& service, uint64_t cluster, const Instant& now) {
  const auto utc = agreed_utc(service, now);
  const bool withdrawn = service.utc && !service.utc->known() && service.utc->at != ClusterTime{};
  if (withdrawn ? !service.times.cluster().estimate || service.oscillator != now.oscillator : !utc)
    return std::nullopt;
  const Era& era = service.era;
  Entry entry{{cluster, era.id, era.oscillator_ppm, era.slew_ppm, {{kClusterScope}}},
              {{service.utc}}};
  for (const Scope scope : kScopes) {
    const ScopeTime& time = service.times[scope];
    if (scope != Scope::cluster) entry.header.scopes[scope] = time.id;
    if (!time.estimate) continue;
    entry.unbroken_since[scope] = time.unbroken_since;
    const Era own = service.era_of(scope);
    if (own != era) entry.header.own_eras[scope] = {own.id, own.oscillator_ppm, own.slew_ppm};
    const Rates own_rates = own.rates();
    const Span span = time.estimate->at(now.ticks, own_rates);
    if (withdrawn) {
      entry.offsets[scope] = UtcOffset::unknown(span.center());
    } else if (utc && scope != Scope::cluster) {
      entry.offsets[scope] =
          UtcOffset::of(*utc, service.utc->leap, span, own_rates.real_per_cluster);
    }
  }
  return entry;
}

std::string header_line(const Header& header) { return sealed("", header_text(header)); }

std::string offset_lines(const Entry& entry) {
  const std::string header = header_text(entry.header);
  std::string lines;
  for (const Scope scope : kScopes) {
    const auto& offset = entry.offsets[scope];
    if (!offset) continue;
    std::string line = fmt::format("{} {} {} {} {:d}", kScopeLetters[static_cast<size_t>(scope)],
                                   offset->at.time_since_epoch().count(), offset->least.count(),
                                   offset->most.count(), offset->leap);
    if (const ClusterTime since = entry.unbroken_since[scope]; since != ClusterTime{})
      line += fmt::format(" {}", since.time_since_epoch().count());
    lines += sealed(header, line);
  }
  return lines;
}

Day day_of(ClusterTime time) { return Day{floor<std::chrono::days>(time.time_since_epoch())}; }

std::string file_name_for(Day day, std::string_view server) {
  const std::chrono::year_month_day date{day};
  return fmt::format("{:04}-{:02}-{:02}.{}{}", int{date.year()}, unsigned{date.month()},
                     unsigned{date.day()}, file_name(server), kExtension);
}

std::optional<Day> day_in_name(std::string_view name) {
  Numbers numbers(name.substr(0, kDateAndDot));
  const std::chrono::year year{numbers.next<int16_t>()};
  const std::chrono::month month{numbers.next<uint8_t>()};
  const auto date = year / month / numbers.next<uint8_t>();
  return numbers.ok() && date.ok() ? std::optional(Day{date}) : std::nullopt;
}

std::optional<std::pair<Day, std::string>> parse_file_name(std::string_view name) {
  const auto day = day_in_name(name);
  if (!day || name.size() <= kDateAndDot + kExtension.size() || !name.ends_with(kExtension))
    return std::nullopt;
  name.remove_suffix(kExtension.size());
  return std::pair{*day, std::string(name.substr(kDateAndDot))};
}

bool may_hold_a_log(std::string_view name, std::string_view first_bytes) {
  std::string lower(name);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  constexpr std::array<std::string_view, 3> kArchives{".tar.", ".tgz.", ".zip."};
  lower += '.';
  return lower.find(kExtension) != std::string::npos ||
         std::ranges::any_of(kArchives,
                             [&](auto part) { return lower.find(part) != std::string::npos; }) ||
         holds_a_header(first_bytes) ||
         (!is_plain_text(first_bytes) && !first_bytes.starts_with(kStateMagic));
}

bool holds_a_header(std::string_view bytes) {
  return std::ranges::any_of(std::array{1, kVersion}, [bytes](int version) {
    return bytes.find(fmt::format("{}{} ", kHeaderWord, version)) != std::string_view::npos;
  });
}

Result<std::optional<Parser::Record>> Parser::parse(std::string_view line) {
  if (line.starts_with("\xef\xbb\xbf")) line.remove_prefix(3);
  line = line.substr(0, line.find_last_not_of(kBlanks) + 1);
  if (line.empty()) {
    // A torn line lacks its line break, and takes the one that comes before the next header.
    if (std::exchange(torn_, false)) ++corrupt_;
    return std::nullopt;
  }
  const bool is_header = line.starts_with(kHeaderWord);
  if (header_text_.empty() && line.find('\r', line.find(kHeaderWord)) != std::string_view::npos)
    return fail("its lines end in bare carriage returns; turn those into line feeds");
  const std::string_view text = line.substr(0, line.rfind(' '));
  const bool intact =
      line.substr(text.size()) == ' ' + checksum(is_header ? "" : header_text_, text);

  // A header may be torn too, and then begins as one.
  const bool restarts = is_header || kHeaderWord.starts_with(line);
  if (std::exchange(torn_, false) && !restarts) ++corrupt_;

  if (intact && is_header) {
    Numbers numbers(text.substr(std::min(kHeaderWord.size(), text.size())));
    const int version = numbers.next<int>();
    if (version < 1 || version > kVersion)
      return fail("its format is version {}, and this release reads {}", version, kVersion);
    if (const auto header = header_in(numbers, version)) {
      header_ = *header;
      header_text_ = text;
      return std::nullopt;
    }
  } else if (intact && !header_text_.empty() && text.size() > 2) {
    const size_t scope = kScopeLetters.find(text.front());
    Numbers numbers(text.substr(2));
    const UtcOffset offset{ClusterTime{Duration{numbers.next<int64_t>()}},
                           Duration{numbers.next<int64_t>()}, Duration{numbers.next<int64_t>()},
                           numbers.next<int>() != 0};
    if (scope < kScopes.size() && numbers.ok() && offset.reasonable())
      return Record{kScopes.at(scope), offset, ClusterTime{Duration{numbers.next<int64_t>()}}};
  }
  ++damaged_;
  torn_ = true;
  return std::nullopt;
}

}  // namespace sc::utc_log
