// Whether a question about a place could mean the place of a device. People word both, so nothing here knows
// what a word means: whatever is in common is reason enough, and only numbers can show that a place is
// another.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace meshtime::monitor {

/// A place, or a question about one.
class Place {
 public:
  /// Throws BadInput if the text is not UTF-8.
  explicit Place(std::string_view text);

  /// It has every word of the question, as that spells it.
  [[nodiscard]] bool spells_out(const Place& question) const;
  /// It has something in common with the question, and its numbers do not rule that out.
  [[nodiscard]] bool could_be(const Place& question) const;

  struct Word {
    enum class Dash : std::uint8_t { none, hyphen, minus, either };
    std::string text;  ///< Empty for a comma.
    bool in_metres = false;
    bool is_aside = false;   ///< Metres that cannot be the end of a range, as they are in `800 to 900 m`.
    Dash dash = Dash::none;  ///< Before a number.
  };
  using Reading = std::vector<Word>;

 private:
  std::vector<std::string> spelling_;
  std::vector<Reading> readings_;  ///< `1,200` may be one number or two.
};

}  // namespace meshtime::monitor
