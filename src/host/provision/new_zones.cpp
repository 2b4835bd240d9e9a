#include "host/provision/new_zones.h"

#include <fmt/format.h>

#include <set>

#include "common/base/error.h"
#include "common/words/words.h"
#include "device/roster/format.h"
#include "host/provision/zones.h"

namespace meshtime {
namespace {

using Words = std::vector<std::string>;

/// One letter is wrong or too many, or two are swapped.
bool is_mistyped(std::string_view word, std::string_view meant) {
  for (; !word.empty() && !meant.empty() && word.front() == meant.front(); meant.remove_prefix(1))
    word.remove_prefix(1);
  for (; !word.empty() && !meant.empty() && word.back() == meant.back(); meant.remove_suffix(1))
    word.remove_suffix(1);
  return (word.size() <= 1 && meant.size() <= 1) ||
         (word.size() == 2 && meant.size() == 2 && word[0] == meant[1] && word[1] == meant[0]);
}

/// As `lvl` and `l` are for `level`.
bool is_short_for(std::string_view word, std::string_view whole) {
  std::size_t found = 0;
  for (const char letter : whole) found += found < word.size() && word[found] == letter ? 1U : 0U;
  return found == word.size() && word.front() == whole.front();
}

/// Numbers and single letters tell like zones apart, as in `level 4` and `ramp b`.
bool looks_like(const std::string& word, const std::string& other) {
  const auto is_number = [](const std::string& each) { return each.front() >= '0' && each.front() <= '9'; };
  if (is_number(word) || is_number(other)) return false;
  return is_short_for(word, other) || is_short_for(other, word) ||
         (std::min(word.size(), other.size()) > 2 && is_mistyped(word, other));
}

/// The zones that exist, by the words that may follow each run of words.
class ZoneTree {
 public:
  void add(const std::string& zone) {
    Words start;
    for (const std::string& word : words_of(zone)) {
      next_[start].try_emplace(word, zone);
      start.push_back(word);
    }
  }

  struct Match {
    bool is_known = false;
    std::string lookalike;
  };

  [[nodiscard]] Match match(const std::string& zone) const {
    Words start;
    for (const std::string& word : words_of(zone)) {
      const auto next = next_.find(start);
      if (next == next_.end()) return {};
      start.push_back(word);
      if (next->second.contains(word)) continue;
      const auto like =
          std::ranges::find_if(next->second, [&](const auto& each) { return looks_like(word, each.first); });
      return {false, like == next->second.end() ? "" : like->second};
    }
    return {true};
  }

  [[nodiscard]] bool empty() const { return next_.empty(); }

 private:
  std::map<Words, std::map<std::string, std::string>> next_;  ///< Each with a zone that goes on so.
};

}  // namespace

std::vector<std::string> check_new_zones(const Roster& roster, std::span<const Details> changed,
                                         const ZoneCheck& check) {
  std::map<std::string, std::size_t> counts;
  for (const Details& details : changed) {
    for (const std::string& zone : details.site.zones) ++counts[zone];
  }
  if (counts.empty()) return {};
  ZoneTree known;
  for (const auto& [zone, devices] : count_zones(roster)) known.add(zone);
  const bool needs_word =
      check.from_list && !known.empty() && roster.version() != roster_format::kDraftVersion;
  // Of two new spellings, the rarer is the likelier slip.
  std::multimap<std::size_t, std::string, std::greater<>> commonest_first;
  for (const auto& [zone, devices] : counts) {
    if (!known.match(zone).is_known) commonest_first.emplace(devices, zone);
  }
  std::vector<std::string> fresh;
  for (const auto& each : commonest_first) {
    const std::string& zone = each.second;
    const std::string lookalike = known.match(zone).lookalike;
    known.add(zone);
    const auto confirms = [&](const std::string& outer) {
      const ZonePath path = zone_path(outer);
      return lookalike.empty() ? lies_in(zone_path(zone), path)
                               : lies_in(zone_path(zone), path) && !lies_in(zone_path(lookalike), path);
    };
    if (std::ranges::any_of(check.confirmed, confirms)) continue;
    if (!lookalike.empty()) {
      throw BadInput(
          fmt::format("the zone '{0}' is new, and looks like a slip for '{1}', whose blasts would not wait "
                      "for its devices. If it is right, add --new-zone '{0}'",
                      zone, lookalike));
    }
    fresh.push_back(zone);
  }
  if (fresh.empty() || !needs_word) return fresh;
  constexpr std::size_t kMostNamed = 20;
  throw BadInput(fmt::format(
      "the list has zones that no device is in yet, and a misspelt one would leave its devices out "
      "of a GO. If they are right, add --new-zone '{}'",
      fmt::join(std::span(fresh).first(std::min(fresh.size(), kMostNamed)), "' --new-zone '")));
}

}  // namespace meshtime
