#include "tools/monitor/exposition.h"

#include <fmt/format.h>

#include "tools/admin/text.h"

namespace sc {
namespace {

// One byte that is not UTF-8 would make Prometheus drop the whole scrape.
std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : printable(value)) {
    if (letter == '\\' || letter == '"') text += '\\';
    text += letter;
  }
  return text + '"';
}

}  // namespace

Exposition::Exposition(std::string prefix, const Labels& common) : prefix_(std::move(prefix)) {
  for (const auto& [name, value] : common) common_.push_back(label(name, value));
}

void Exposition::begin(std::string_view name, std::string_view type, std::string_view help) {
  name_ = prefix_ + std::string(name);
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
}

void Exposition::counter(std::string_view name, std::string_view help, uint64_t value) {
  begin(fmt::format("{}_total", name), "counter", help);
  sample({}, static_cast<double>(value));
}

void Exposition::gauge(std::string_view name, std::string_view help, double value) {
  begin_gauge(name, help);
  sample({}, value);
}

void Exposition::begin_gauge(std::string_view name, std::string_view help) {
  begin(name, "gauge", help);
}

void Exposition::begin_quantiles(std::string_view name, std::string_view help) {
  begin(name, "summary", help);
}

void Exposition::sample(const Labels& labels, double value) {
  std::vector<std::string> all = common_;
  for (const auto& [name, text] : labels) all.push_back(label(name, text));
  text_ += all.empty() ? fmt::format("{} {}\n", name_, value)
                       : fmt::format("{}{{{}}} {}\n", name_, fmt::join(all, ","), value);
}

void Exposition::sample(const NamedParts& parts, Labels labels) {
  labels.emplace_back();
  for (const auto& [name, part] : parts) {
    labels.back() = {"part", name};
    sample(labels, in_seconds(part));
  }
}

void add_oscillator(Exposition& out, const OscillatorRate& rate) {
  out.gauge("oscillator_out_of_bound", "1 while its oscillator must be outside oscillator_ppm.",
            rate.out_of_bound ? 1 : 0);
  if (!rate.to_servers.measured() && !rate.to_wall.measured()) return;
  const auto samples = [&](double (PpmRange::*figure)() const) {
    for (const auto& [against, range] :
         {std::pair{"servers", rate.to_servers}, std::pair{"wall_clock", rate.to_wall}}) {
      if (range.measured()) out.sample({{"against", against}}, (range.*figure)());
    }
  };
  out.begin_gauge("oscillator_rate_ppm", "By how much its oscillator outruns other clocks.");
  samples(&PpmRange::center);
  out.begin_gauge("oscillator_uncertainty_ppm", "How far that may be off.");
  samples(&PpmRange::uncertainty);
}

void add_version_and_keys(Exposition& out, std::string_view version, const KeyStage& keys) {
  out.begin_gauge("version_info", "1, with the program's version as a label.");
  out.sample({{"version", version}}, 1);
  out.begin_gauge("key_generation", "The one that it sends with, and the range that it accepts.");
  out.sample({{"key", "sends_with"}}, keys.sends_with);
  out.sample({{"key", "oldest"}}, keys.oldest);
  out.sample({{"key", "newest"}}, keys.newest);
}

}  // namespace sc
