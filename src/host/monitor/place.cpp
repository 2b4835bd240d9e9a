#include "host/monitor/place.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <regex>
#include <set>
#include <sstream>

#include "common/words/words.h"

namespace meshtime::monitor {
namespace {

using Word = Place::Word;
using Reading = Place::Reading;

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

bool is_number(const Word& word) { return word.text[0] >= '0' && word.text[0] <= '9'; }
bool is_name(const Word& word) { return !word.text.empty() && !is_number(word); }

bool are_alike(const Word& one, const Word& other) {
  return is_name(one) && is_name(other) &&
         (is_short_for(one.text, other.text) || is_short_for(other.text, one.text));
}

/// Whether it comes after `at`, or after a comma that does not go on with a list, as in `levels 800, 850, 900
/// m`.
bool next_stands_aside(const Reading& words) {
  if (!words.back().text.empty()) return words.back().text == "at";
  const bool follows_a_bare_number =
      words.size() > 3 && is_number(words.end()[-2]) && words.end()[-3].text.empty();
  return !follows_a_bare_number;
}

/// A dash straight after a number, or after its `m`, joins a range. One after a word may be a hyphen.
void mark_dashes(Reading& words, const std::string& text) {
  static const std::regex kNumber(
      "([a-z]?)((?:-|\u2010|\u2012|\u2013|\u2014|\u2212) ?)?[0-9]+(?: ?m(?![a-z]))?");
  static const std::regex kSigned("[+] ?[0-9]|[0-9] ?m? to ");
  const bool has_signs = std::regex_search(text, kSigned);
  std::sregex_iterator found(text.begin(), text.end(), kNumber);
  for (auto word = words.begin(); word != words.end() && found != std::sregex_iterator(); ++word) {
    if (word->text.empty() || !is_number(*word)) continue;
    const bool follows_a_word = found->length(1) > 0;
    const bool follows_a_number = found->position() > 0 && !follows_a_word &&
                                  found->prefix().str().find_first_not_of(' ') == std::string::npos;
    const bool joins = follows_a_number && found->prefix().length() == 0;
    const bool stands_apart = found->str(2).ends_with(' ');
    if ((*found)[2].matched && !joins && (!stands_apart || has_signs)) {
      word->dash = stands_apart || follows_a_number ? Word::Dash::either
                   : follows_a_word && !has_signs   ? Word::Dash::hyphen
                                                    : Word::Dash::minus;
    }
    ++found;
  }
}

/// It begins and ends with a comma.
Reading read(const std::string& text) {
  // Within a phrase a capital M may be a name, as in `levels 2 and 3 M block`.
  static const std::regex kMetres("((?:[0-9.]+(?:-|\u2013))?[0-9][0-9.]*) ?(?:m(?= |[)]|$)|M *$)");
  Reading words{{}};
  const auto add = [&](const std::string& part, bool in_metres) {
    const bool is_aside = in_metres && next_stands_aside(words);
    for (std::string& word : words_of(part)) words.push_back({std::move(word), in_metres, is_aside});
  };
  std::istringstream phrases(text);
  for (std::string rest; std::getline(phrases, rest, ','); words.emplace_back()) {
    for (std::smatch found; std::regex_search(rest, found, kMetres); rest = found.suffix().str()) {
      add(found.prefix(), false);
      add(found[1], true);
    }
    add(rest, false);
  }
  mark_dashes(words, fold_case(text));
  return words;
}

/// Numbers are compared by size alone, so `-50 to 50` is given what lies between. A hyphen may be a sign too,
/// if it follows a word that the `other` has.
Reading with_zero(Reading words, const Reading& other) {
  bool has_negative = false;
  bool has_positive = false;
  int numbers = 0;
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (!is_number(*word) || word->is_aside) continue;
    const auto is_its_word = [&](const Word& each) { return are_alike(each, word[-1]); };
    const bool is_negative = word->dash == Word::Dash::minus ||
                             (word->dash == Word::Dash::hyphen && std::ranges::any_of(other, is_its_word));
    has_negative = has_negative || is_negative || word->dash == Word::Dash::either;
    has_positive = has_positive || !is_negative;
    ++numbers;
  }
  if (has_negative && has_positive && numbers > 1) words.insert(words.end(), {{"0"}, {}});
  return words;
}

/// Whether the place's numbers are neither all above the question's, nor all below. Metres that stand aside
/// count only `in_metres`.
bool reaches(const Reading& place, const Reading& question, bool in_metres) {
  bool from_below = false;
  bool from_above = false;
  for (const Word& asked : question) {
    for (const Word& own : place) {
      if (!is_number(asked) || !is_number(own) || (!in_metres && (asked.is_aside || own.is_aside))) continue;
      const int order = strverscmp(own.text.c_str(), asked.text.c_str());
      from_below = from_below || order <= 0;
      from_above = from_above || order >= 0;
    }
  }
  return from_below && from_above;
}

bool has_in_common(const Reading& place, const Word& asked) {
  return !asked.text.empty() && std::ranges::any_of(place, [&](const Word& own) {
    return own.text == asked.text || are_alike(own, asked) || (own.in_metres && asked.text == "m");
  });
}

/// Whether the word stands between two numbers that go with `name`, as in `level 4 to level 6`.
bool joins_numbers(Reading::const_iterator word, const Word& name) {
  const auto beside = [&](Reading::const_iterator from, int way) {
    do from += way;
    while (from->text == "the" || from->text == "m" || are_alike(*from, name));
    return from;
  };
  const auto first = beside(word, -1);
  return is_number(*first) && is_number(*beside(word, 1)) &&
         (!is_name(first[-1]) || are_alike(first[-1], name) || are_alike(first[1], name));
}

/// Whether it may be a stretch with no number at one end, as `ramp to level 5` and `level 2 and below` are.
bool is_open(const Reading& words, const Word& name) {
  static const std::set<std::string> kLeads{"above",  "below",   "beyond", "down", "downward", "downwards",
                                            "onward", "onwards", "over",   "past", "surface",  "than",
                                            "toward", "towards", "under",  "up",   "upward",   "upwards"};
  static const std::set<std::string> kJoins{"through", "thru", "till", "to", "until"};
  const bool is_between = std::ranges::count(words, "between", &Word::text) > 0;
  for (auto word = words.begin(); word != words.end(); ++word) {
    const bool is_join = kJoins.contains(word->text) || (is_between && word->text == "and");
    if (kLeads.contains(word->text) || (is_join && !joins_numbers(word, name))) return true;
  }
  return false;
}

/// Whether the place has the word that goes with the question's number, and always with a number in that
/// one's stead.
bool is_numbered_alike(const Reading& place, const Reading& question, Reading::const_iterator number) {
  const int side = is_name(number[-1]) ? -1 : 1;
  bool has_word = false;
  for (auto own = place.begin(); own != place.end(); ++own) {
    if (!are_alike(*own, number[side])) continue;
    if (!is_number(own[-side]) || own[-side].in_metres != number->in_metres) return false;
    has_word = true;
  }
  return has_word && !is_open(place, number[side]) && !is_open(question, number[side]);
}

bool could_mean(const Reading& question, const Reading& place) {
  for (auto word = question.begin(); word != question.end(); ++word) {
    if (is_number(*word) && is_numbered_alike(place, question, word) &&
        !reaches(place, question, word->in_metres))
      return false;
  }
  return reaches(place, question, std::ranges::any_of(question, &Word::in_metres)) ||
         std::ranges::any_of(question, [&](const Word& asked) { return has_in_common(place, asked); });
}

}  // namespace

Place::Place(std::string_view text) : spelling_(words_of(text)) {
  static const std::regex kThousands("([0-9])(?:[ ,.']|\u00a0|\u202f)(?=[0-9]{3}(?![0-9]))");
  static const std::regex kAndMore("([0-9] ?m?) ?[+](?![ /-]*[0-9])");
  const std::string worded = std::regex_replace(std::string(text), kAndMore, "$1 onward ");
  // A capital M may be a name, or metres.
  for (const std::string& apart : std::set{worded, fold_case(worded)}) {
    const std::string joined = std::regex_replace(apart, kThousands, "$1");
    readings_.push_back(read(apart));
    if (joined != apart) readings_.push_back(read(joined));
  }
}

bool Place::spells_out(const Place& question) const {
  return !question.spelling_.empty() && std::ranges::all_of(question.spelling_, [&](const std::string& word) {
    return std::ranges::count(spelling_, word) > 0;
  }) && could_be(question);
}

bool Place::could_be(const Place& question) const {
  return std::ranges::any_of(question.readings_, [&](const Reading& asked) {
    return std::ranges::any_of(readings_, [&](const Reading& own) {
      return could_mean(with_zero(asked, own), with_zero(own, asked));
    });
  });
}

}  // namespace meshtime::monitor
