// How a subcommand of `meshtime` is declared, and how it reads its arguments. Only main.cpp sees CLI11.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace meshtime::cli {

inline constexpr int kYes = 0;
inline constexpr int kNo = 1;
inline constexpr int kBadUsage = 2;

struct Parameter {
  /// An option of many values is repeated for each, unless it takes all the `words` that follow it.
  enum Kind : std::uint8_t { required, optional, one_or_more, any_number, words, flag };

  std::string name;  ///< `--out` for an option, `FILE` for a positional argument.
  Kind kind = required;
  std::string help;
  std::string fallback;  ///< The value of an optional parameter that is left out, if it has one.
};

/// The values on one command line, by parameter name. Conversions throw BadInput.
class Arguments {
 public:
  using Values = std::map<std::string, std::vector<std::string>>;

  explicit Arguments(Values values) : values_(std::move(values)) {}

  /// True for a flag that is set, or a parameter with a value.
  [[nodiscard]] bool has(const std::string& name) const { return !list(name).empty(); }
  [[nodiscard]] const std::string& text(const std::string& name) const;
  [[nodiscard]] const std::vector<std::string>& list(const std::string& name) const;
  [[nodiscard]] std::int64_t integer(const std::string& name, std::int64_t least, std::int64_t most) const;
  [[nodiscard]] double number(const std::string& name, double least, double most) const;
  /// A span that was given in seconds, as nanoseconds.
  [[nodiscard]] std::int64_t seconds(const std::string& name) const;

  [[nodiscard]] const Values& values() const { return values_; }
  [[nodiscard]] bool json() const { return has("--json"); }
  /// The device's folder: `--device`, else $MESHTIME_DEVICE, else the installed daemon's.
  [[nodiscard]] std::string device() const;

 private:
  Values values_;
};

struct Command {
  std::string name;  ///< `now`, or `roster init` for a command inside the group `roster`, declared earlier.
  std::string help;
  std::vector<Parameter> parameters;
  /// Returns the exit code; empty for a group. BadInput exits with 2, and any other exception with 1.
  std::function<int(const Arguments&)> run;
};

using Commands = std::vector<Command>;

/// Every command, in the order of the help text.
Commands all_commands();

}  // namespace meshtime::cli
