// Typed reading of one table of a scenario, with errors that name the file, the line and the cause.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "lab/world/scenario.h"

namespace meshtime::lab {

/// Every call throws BadInput for a value of the wrong type or out of range, and leaves its result alone if
/// the key is absent.
class Keys {
 public:
  /// Later tables override earlier ones.
  explicit Keys(std::vector<const toml::table*> tables) : tables_(std::move(tables)) {}

  [[nodiscard]] bool empty() const { return tables_.empty(); }
  const toml::node* find(std::string_view key);
  Keys table(std::string_view key);

  bool number(std::string_view key, double& value, double least, double most);
  bool seconds(std::string_view key, Nanos& value, double least, double most);
  template <class Integer>
  bool whole(std::string_view key, Integer& value, std::int64_t least, std::int64_t most) {
    const toml::node* node = find(key);
    if (node != nullptr) value = static_cast<Integer>(whole_of(*node, key, least, most));
    return node != nullptr;
  }
  bool flag(std::string_view key, bool& value);
  std::optional<std::string> text(std::string_view key);
  /// The index of the key's value among the words.
  std::optional<std::size_t> one_of(std::string_view key, const std::vector<std::string_view>& words);
  /// One place, or a list.
  std::vector<Place> places(std::string_view key, const Layout& layout);
  /// One pattern for the names of tunnels, or a list. Gives the numbers of those that match, in order.
  std::vector<std::uint32_t> tunnels(std::string_view key, const Layout& layout);
  /// A list of numbers below `count`. `what` is what they number, such as "device".
  std::optional<std::vector<std::uint32_t>> numbers(std::string_view key, std::string_view what,
                                                    std::size_t count);

  /// Refuses any key that was never asked for. `context` says where, as in "in [radio]".
  void refuse_others(std::string_view context) const;
  /// Names the key's line, or the table's if the key is absent.
  [[noreturn]] void fail(std::string_view key, std::string_view cause);

 private:
  static std::int64_t whole_of(const toml::node& node, std::string_view key, std::int64_t least,
                               std::int64_t most);

  std::vector<const toml::table*> tables_;
  std::set<std::string, std::less<>> asked_;
};

/// Throws BadInput.
toml::table parse_toml(std::string_view text, const std::string& source_name);

/// Every happening of one `[[event]]`.
std::vector<Event> read_events(Keys keys, const Scenario& scenario);

inline constexpr double kLongestSeconds = 1e7;

}  // namespace meshtime::lab
