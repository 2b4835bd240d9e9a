// Refusals as values, for code that must run without exceptions.
#pragma once

#include <concepts>
#include <string>
#include <string_view>
#include <utility>

namespace meshtime {

/// Texts and whole numbers, laid end to end.
template <class... Parts>
std::string joined_text(const Parts&... parts) {
  std::string text;
  const auto add = [&]<class Part>(const Part& part) {
    if constexpr (std::integral<Part>) {
      text += std::to_string(part);
    } else {
      text += part;
    }
  };
  (add(parts), ...);
  return text;
}

/// Why something was refused, or nothing. It is true if there is a problem.
class [[nodiscard]] Problem {
 public:
  Problem() = default;
  template <class... Rest>
  explicit Problem(std::string_view first, const Rest&... rest) : why_(joined_text(first, rest...)) {}

  explicit operator bool() const { return !why_.empty(); }
  [[nodiscard]] const std::string& why() const { return why_; }

  /// For hosts: throws `Error` if there is a problem.
  template <class Error>
  void raise() const {
    if (*this) throw Error(why_);
  }

 private:
  std::string why_;
};

/// A value, which means nothing if there is a problem.
template <class T>
struct [[nodiscard]] Checked {
  Checked(T good) : value(std::move(good)) {}                // NOLINT(google-explicit-constructor)
  Checked(Problem refusal) : problem(std::move(refusal)) {}  // NOLINT(google-explicit-constructor)

  /// For hosts.
  template <class Error>
  T or_throw() && {
    problem.raise<Error>();
    return std::move(value);
  }

  T value{};
  Problem problem;
};

}  // namespace meshtime
