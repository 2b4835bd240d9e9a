#include "lab/world/keys.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>

#include "common/base/error.h"

namespace meshtime::lab {
namespace {

[[noreturn]] void fail_at(const toml::source_region& source, std::string_view cause) {
  const std::string file = source.path ? *source.path : "scenario";
  if (file.starts_with("--")) throw BadInput(fmt::format("{}: {}", file, cause));
  throw BadInput(fmt::format("{}:{}: {}", file, std::max<toml::source_index>(source.begin.line, 1), cause));
}

/// The elements of a list, or the one value.
std::vector<const toml::node*> listed(const toml::node& node) {
  if (!node.is_array()) return {&node};
  std::vector<const toml::node*> items;
  for (const toml::node& item : *node.as_array()) items.push_back(&item);
  return items;
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& source_name) {
  try {
    return toml::parse(text, source_name);
  } catch (const toml::parse_error& error) {
    fail_at(error.source(), error.description());
  }
}

const toml::node* Keys::find(std::string_view key) {
  asked_.emplace(key);
  const toml::node* found = nullptr;
  for (const toml::table* table : tables_) {
    if (const toml::node* node = table->get(key)) found = node;
  }
  return found;
}

void Keys::fail(std::string_view key, std::string_view cause) {
  const toml::node* node = find(key);
  if (node == nullptr && tables_.empty()) throw BadInput(std::string(cause));
  fail_at(node != nullptr ? node->source() : tables_.front()->source(), cause);
}

Keys Keys::table(std::string_view key) {
  asked_.emplace(key);
  std::vector<const toml::table*> inner;
  for (const toml::table* table : tables_) {
    const toml::node* node = table->get(key);
    if (node == nullptr) continue;
    if (!node->is_table()) fail_at(node->source(), fmt::format("{0} must be a table: write [{0}]", key));
    inner.push_back(node->as_table());
  }
  return Keys(inner);
}

bool Keys::number(std::string_view key, double& value, double least, double most) {
  const toml::node* node = find(key);
  if (node == nullptr) return false;
  const std::optional<double> read = node->is_number() ? node->value<double>() : std::nullopt;
  if (!read) fail(key, fmt::format("{} must be a number, without quotes or a unit", key));
  if (!(*read >= least && *read <= most)) {
    fail(key, fmt::format("{} = {} is out of range: it must be from {} to {}", key, *read, least, most));
  }
  value = *read;
  return true;
}

bool Keys::seconds(std::string_view key, Nanos& value, double least, double most) {
  double read = 0;
  if (!number(key, read, least, most)) return false;
  value = std::llround(read * 1e9);
  return true;
}

std::int64_t Keys::whole_of(const toml::node& node, std::string_view key, std::int64_t least,
                            std::int64_t most) {
  const std::optional<std::int64_t> read = node.is_number() ? node.value<std::int64_t>() : std::nullopt;
  if (!read) fail_at(node.source(), fmt::format("{} takes a whole number, without quotes or a unit", key));
  if (*read < least || *read > most) {
    fail_at(node.source(),
            fmt::format("{} = {} is out of range: it must be from {} to {}", key, *read, least, most));
  }
  return *read;
}

bool Keys::flag(std::string_view key, bool& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return false;
  if (!node->is_boolean()) fail(key, fmt::format("{} must be true or false, without quotes", key));
  value = node->value_or(false);
  return true;
}

std::optional<std::string> Keys::text(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_string()) fail(key, fmt::format("{} must be text in quotes", key));
  return node->value<std::string>();
}

std::optional<std::size_t> Keys::one_of(std::string_view key, const std::vector<std::string_view>& words) {
  const std::optional<std::string> word = text(key);
  if (!word) return std::nullopt;
  const auto found = std::find(words.begin(), words.end(), *word);
  if (found == words.end()) {
    fail(key,
         fmt::format("{} = \"{}\" is not known: it must be one of {}", key, *word, fmt::join(words, ", ")));
  }
  return found - words.begin();
}

std::vector<Place> Keys::places(std::string_view key, const Layout& layout) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  std::vector<Place> places;
  for (const toml::node* item : listed(*node)) {
    if (!item->is_string()) fail_at(item->source(), fmt::format("{} takes places in quotes", key));
    try {
      places.push_back(layout.parse_place(item->as_string()->get()));
    } catch (const BadInput& error) {
      fail_at(item->source(), error.what());
    }
  }
  if (places.empty()) fail(key, fmt::format("{} names no place", key));
  return places;
}

std::vector<std::uint32_t> Keys::tunnels(std::string_view key, const Layout& layout) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  std::set<std::uint32_t> all;
  for (const toml::node* item : listed(*node)) {
    if (!item->is_string()) fail_at(item->source(), fmt::format("{} takes names of tunnels in quotes", key));
    const std::string& pattern = item->as_string()->get();
    bool any = false;
    for (std::uint32_t tunnel = 0; tunnel < layout.tunnels().size(); ++tunnel) {
      if (fnmatch(pattern.c_str(), layout.tunnels()[tunnel].name.c_str(), 0) != 0) continue;
      all.insert(tunnel);
      any = true;
    }
    if (!any) fail_at(item->source(), fmt::format("no tunnel's name matches '{}'", pattern));
  }
  if (all.empty()) fail(key, fmt::format("{} names no tunnel", key));
  return {all.begin(), all.end()};
}

std::optional<std::vector<std::uint32_t>> Keys::numbers(std::string_view key, std::string_view what,
                                                        std::size_t count) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_array())
    fail(key, fmt::format("{} must be a list of {} numbers, such as [3, 17]", key, what));
  std::vector<std::uint32_t> numbers;
  for (const toml::node* item : listed(*node))
    numbers.push_back(
        static_cast<std::uint32_t>(whole_of(*item, key, 0, static_cast<std::int64_t>(count) - 1)));
  return numbers;
}

void Keys::refuse_others(std::string_view context) const {
  for (const toml::table* table : tables_) {
    for (const auto& [key, node] : *table) {
      if (asked_.contains(key.str())) continue;
      fail_at(key.source(), fmt::format("unknown key '{}' {}; the keys are {}", key.str(), context,
                                        fmt::join(asked_, ", ")));
    }
  }
}

}  // namespace meshtime::lab
