#include "host/monitor/place.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <regex>
#include <sstream>

#include "common/words/words.h"

namespace meshtime::monitor {
namespace {

bool is_ascii(char byte) { return static_cast<unsigned char>(byte) < 0x80; }

/// As `l` and `lvl` are for `level`, and `level` is for `levels` and `sublevel`. Where `full` is in plain
/// letters, any of them may stand for a letter that is not, as `o` or `oe` does for a slashed one.
bool is_short_for(std::string brief, std::string_view full) {
  if (brief.size() > 2 && full.find(brief) != std::string_view::npos) return true;
  const bool is_plain = std::ranges::all_of(full, is_ascii);
  if (brief[0] != full[0] && (is_ascii(brief[0]) || !is_plain)) return false;
  if (is_plain) std::erase_if(brief, std::not_fn(is_ascii));
  std::size_t found = 0;
  for (const char letter : full) found += found < brief.size() && brief[found] == letter ? 1U : 0U;
  return found == brief.size();
}

bool in_order(const std::string& low, const std::string& high) {
  return strverscmp(low.c_str(), high.c_str()) <= 0;
}

}  // namespace

Place::Place(std::string_view text, Metres metres) {
  std::istringstream phrases(fold_case(text));
  for (std::string phrase; std::getline(phrases, phrase, ',');) {
    const std::vector<std::string> all = words_of(phrase);
    for (std::size_t i = 0; i < all.size(); ++i) {
      Word word{all[i], false, i > 0 ? all[i - 1] : "", i + 1 < all.size() ? all[i + 1] : ""};
      word.is_distance =
          word.is_number() && word.after == "m" && (metres == Metres::anywhere || i + 2 == all.size());
      if (word.is_distance) ++i;
      words_.push_back(std::move(word));
    }
    static const std::regex kRange(
        "([a-z]*) *0*([0-9]+) *(?:-|\u2013|to) *(?:\\1 *)?0*([0-9]+)(?![0-9]| *m *$)");
    for (std::sregex_iterator found(phrase.begin(), phrase.end(), kRange), end; found != end; ++found)
      ranges_.emplace_back((*found)[2], (*found)[3]);
  }
}

/// Only a distance is ever passed over, and only beside the question's own form with another number:
/// `level 30` is not `level 39, 30 m`.
bool Place::gives_another_for(const Word& number) const {
  const auto is_it = [&](const Word& own) { return own.text == number.text && !own.is_distance; };
  const auto is_in_its_role = [&](const Word& own) {
    return own.is_number() && !own.is_distance &&
           ((!own.before.empty() && own.before == number.before) ||
            (!own.after.empty() && own.after == number.after));
  };
  return !number.is_distance && std::ranges::none_of(words_, is_it) &&
         std::ranges::any_of(words_, is_in_its_role);
}

bool Place::has_form_of(const Word& wanted) const {
  // What was taken for metres may be a letter, as in `block 3 M`.
  if (wanted.text == "m" && std::ranges::any_of(words_, &Word::is_distance)) return true;
  if (!wanted.is_number()) {
    return std::ranges::any_of(words_, [&](const Word& own) {
      return !own.is_number() && (is_short_for(own.text, wanted.text) || is_short_for(wanted.text, own.text));
    });
  }
  const auto holds_it = [&](const auto& range) {
    return in_order(range.first, wanted.text) == in_order(wanted.text, range.second);
  };
  return std::ranges::any_of(ranges_, holds_it) ||
         (std::ranges::count(words_, wanted.text, &Word::text) > 0 && !gives_another_for(wanted));
}

bool Place::spells_out(const Place& question) const {
  return !question.words_.empty() && std::ranges::all_of(question.words_, [&](const Word& wanted) {
    return std::ranges::count(words_, wanted.text, &Word::text) > 0 && has_form_of(wanted);
  });
}

std::size_t Place::likeness(const Place& question) const {
  return static_cast<std::size_t>(
      std::ranges::count_if(question.words_, [&](const Word& wanted) { return has_form_of(wanted); }));
}

bool Place::could_be(const Place& question) const {
  if (likeness(question) == 0) return false;
  // `level three` has no figure by which to tell it from `level 3`.
  const bool is_numbered =
      std::ranges::any_of(words_, [](const Word& own) { return own.is_number() && !own.is_distance; });
  const bool has_all = std::ranges::all_of(question.words_, [&](const Word& wanted) {
    return has_form_of(wanted) || (wanted.is_number() && !wanted.is_distance && !is_numbered);
  });
  const bool asks_distance = std::ranges::any_of(question.words_, &Word::is_distance);
  return has_all || std::ranges::all_of(words_, [&](const Word& own) {
           return question.has_form_of(own) || (own.is_distance && !asks_distance);
         });
}

}  // namespace meshtime::monitor
