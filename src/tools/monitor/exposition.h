#pragma once

// Prometheus's text format.

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tools/admin/view.h"

namespace sc {

inline constexpr const char* kExpositionType = "text/plain; version=0.0.4; charset=utf-8";

class Exposition {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string_view>>;

  // Every name begins with `prefix`, and every sample carries `common`.
  explicit Exposition(std::string prefix, const Labels& common = {});

  void counter(std::string_view name, std::string_view help, uint64_t value);  // adds "_total"
  void gauge(std::string_view name, std::string_view help, double value);
  // A gauge with several samples, which follow.
  void begin_gauge(std::string_view name, std::string_view help);
  void begin_quantiles(std::string_view name, std::string_view help);  // each with a `quantile`
  void sample(const Labels& labels, double value);
  void sample(const NamedParts& parts, Labels labels = {});

  const std::string& text() const { return text_; }

 private:
  void begin(std::string_view name, std::string_view type, std::string_view help);

  std::string prefix_;
  std::vector<std::string> common_;
  std::string name_;
  std::string text_;
};

// The same two metrics for a server and for an agent.
void add_version_and_keys(Exposition& out, std::string_view version, const KeyStage& keys);
// Likewise. A rate that isn't measured has no sample.
void add_oscillator(Exposition& out, const OscillatorRate& rate);

inline double in_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace sc
