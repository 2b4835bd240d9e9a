// Whether a question about a place could mean the place of a device. People word both, so it errs towards
// yes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace meshtime::monitor {

/// A place, or a question about one.
class Place {
 public:
  /// Where a number and `m` are read as a distance. In mid-phrase they may be `40 m east`, or `3 M4`.
  enum class Metres : std::uint8_t { anywhere, at_an_end };

  /// Throws BadInput if the text is not UTF-8.
  Place(std::string_view text, Metres metres);

  /// It has every word of the question, as that spells it.
  [[nodiscard]] bool spells_out(const Place& question) const;
  /// It has all that the question has, in some form, or says no more than the question does.
  [[nodiscard]] bool could_be(const Place& question) const;
  /// How many of the question's words it has, in some form.
  [[nodiscard]] std::size_t likeness(const Place& question) const;

 private:
  struct Word {
    std::string text;
    bool is_distance = false;  ///< A number of metres.
    std::string before;        ///< The words beside it, up to a comma.
    std::string after;

    [[nodiscard]] bool is_number() const { return text[0] >= '0' && text[0] <= '9'; }
  };

  [[nodiscard]] bool has_form_of(const Word& wanted) const;
  [[nodiscard]] bool gives_another_for(const Word& number) const;

  std::vector<Word> words_;
  std::vector<std::pair<std::string, std::string>> ranges_;  ///< As in `levels 2-4`.
};

}  // namespace meshtime::monitor
