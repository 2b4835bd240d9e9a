#include "host/provision/device_list.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "host/provision/keys.h"
#include "host/provision/sheet.h"

namespace meshtime {
namespace {

constexpr std::string_view kRoles = "fixed, anchor, gateway, anchor+gateway, vehicle or collector";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Lower case, without spaces, hyphens and underscores.
std::string folded(std::string_view text) {
  std::string out;
  for (const char letter : text) {
    if (letter == ' ' || letter == '-' || letter == '_') continue;
    out += static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  }
  return out;
}

enum Column : std::uint8_t { key_column, name_column, role_column, place_column, other_column };

Column column_of(std::string_view title) {
  const std::string word = folded(title);
  if (word == "key" || word == "publickey") return key_column;
  if (word == "name" || word == "devicename") return name_column;
  if (word == "place" || word == "location") return place_column;
  return word == "role" ? role_column : other_column;
}

bool is_header(const SheetRow& row) {
  return std::any_of(row.cells.begin(), row.cells.end(),
                     [](const std::string& cell) { return column_of(cell) == key_column; });
}

std::string on_line(std::size_t line, std::string_view message) {
  return line == 0 ? std::string(message) : fmt::format("line {}: {}", line, message);
}

/// Whether it has a key in it, even one that is mistyped.
bool holds_a_key(std::string_view cell) {
  constexpr std::size_t kFewestDigits = 40;
  const auto is_digit = [](char letter, bool /*wanted*/) {
    return std::isxdigit(static_cast<unsigned char>(letter)) != 0;
  };
  return std::search_n(cell.begin(), cell.end(), kFewestDigits, true, is_digit) != cell.end();
}

/// Whether a cell has swallowed a line that has a key among other cells.
bool holds_a_row(const std::string& cell) {
  for (std::size_t end = cell.find_first_of("\r\n"); end != std::string::npos;) {
    const std::size_t start = end + 1;
    end = cell.find_first_of("\r\n", start);
    const std::string_view line = std::string_view(cell).substr(start, end - start);
    if (holds_a_key(line) && line.find_first_of(",;\t|") != std::string::npos) return true;
  }
  return false;
}

/// No row that could be a device's is ever passed over.
void refuse_hidden_rows(std::span<const SheetRow> rows) {
  const auto header = std::ranges::find_if(rows, is_header);
  const auto keys = static_cast<std::size_t>(std::ranges::find(header->cells, key_column, column_of) -
                                             header->cells.begin());
  for (const SheetRow& row : rows) {
    const std::string key = keys < row.cells.size() ? row.cells[keys] : "";
    if (row.line < header->line && holds_a_key(key) && key.find(' ') == std::string::npos)
      throw BadInput(on_line(row.line, "this row has a key, but lies above the header: move the header up"));
    if (std::ranges::any_of(row.cells, holds_a_row))
      throw BadInput(on_line(row.line, "a quotation mark on an earlier line swallows the rows down to here"));
  }
}

/// The rows, split by the separator that gives a header.
std::vector<SheetRow> find_table(std::string_view text) {
  std::string problem = "no row has a column called `key`: the header must be like `key,name,role`";
  for (const char separator : {',', ';', '\t', '|'}) {
    try {
      std::vector<SheetRow> rows = read_sheet(text, separator);
      if (std::ranges::any_of(rows, is_header)) return rows;
    } catch (const BadInput& error) {
      if (separator == ',') problem = error.what();
    }
  }
  throw BadInput(problem);
}

/// The title of a column that holds roles in another form. To skip it would enrol vehicles as fixed devices.
bool looks_like_roles(std::string_view title) {
  const std::string word = folded(title);
  return word == "vehicle" || word == "anchor" || word == "collector" || word == "gateway" ||
         word == "type" || word == "kind" || word == "roles" || word == "devicetype" ||
         word == "devicekind" || word == "devicerole";
}

std::vector<Column> read_header(const SheetRow& header, std::vector<std::string>& ignored) {
  std::vector<Column> columns;
  for (const std::string& title : header.cells) {
    const Column column = column_of(title);
    if (column != other_column && std::find(columns.begin(), columns.end(), column) != columns.end()) {
      throw BadInput(on_line(header.line, fmt::format("the column `{}` is there twice", title)));
    }
    if (column == other_column && !title.empty()) ignored.push_back(title);
    columns.push_back(column);
  }
  const auto doubtful = std::find_if(ignored.begin(), ignored.end(), looks_like_roles);
  if (doubtful != ignored.end() && std::find(columns.begin(), columns.end(), role_column) == columns.end()) {
    throw BadInput(on_line(header.line, fmt::format("there is a column `{}` but none called `role`: add one, "
                                                    "holding {}",
                                                    *doubtful, kRoles)));
  }
  return columns;
}

RosterEntry read_row(const SheetRow& row, const std::vector<Column>& columns) {
  if (row.cells.size() > columns.size()) throw BadInput("the row has more cells than the header");
  std::array<std::string_view, other_column + 1> cells{};
  for (std::size_t i = 0; i < row.cells.size(); ++i) cells.at(columns[i]) = row.cells[i];
  if (cells[key_column].empty()) throw BadInput("the row has no key");
  return parse_entry(cells[key_column], cells[name_column], cells[role_column], cells[place_column]);
}

std::string checked_text(const char* what, std::string_view text, std::size_t most) {
  const auto is_control = [](char letter) { return std::iscntrl(static_cast<unsigned char>(letter)) != 0; };
  if (!is_utf8(text) || std::any_of(text.begin(), text.end(), is_control))
    throw BadInput(fmt::format("a {} must be one line of UTF-8 text", what));
  if (text.size() > most)
    throw BadInput(fmt::format("the {} '{}' is longer than {} bytes", what, text, most));
  return std::string(text);
}

/// But for what an update can change.
bool alike(const RosterEntry& a, const RosterEntry& b) {
  return a.name == b.name && a.vehicle == b.vehicle && a.anchor == b.anchor && a.collector == b.collector;
}

}  // namespace

std::string parse_place(std::string_view place) { return checked_text("place", place, kMaxPlaceBytes); }

RosterEntry parse_entry(std::string_view key, std::string_view name, std::string_view role,
                        std::string_view place) {
  std::string word = folded(role);
  std::erase_if(word, [](char letter) { return letter == '+' || letter == ',' || letter == '/'; });
  const bool both = word == "anchorgateway" || word == "gatewayanchor";
  RosterEntry entry{.key = parse_public_key(key),
                    .vehicle = word == "vehicle" || word == "collector",
                    .anchor = word == "anchor" || both,
                    .collector = word == "collector",
                    .name = checked_text("name", name, kMaxNameBytes),
                    .gateway = word == "gateway" || both,
                    .place = parse_place(place)};
  if (!word.empty() && !both && word != role_of(entry))
    throw BadInput(fmt::format("the role must be {}, not '{}'", kRoles, role));
  return entry;
}

std::string_view role_of(const RosterEntry& entry) {
  if (entry.collector) return "collector";
  if (entry.vehicle) return "vehicle";
  if (entry.gateway) return entry.anchor ? "anchor+gateway" : "gateway";
  return entry.anchor ? "anchor" : "fixed";
}

DeviceList parse_device_list(std::string_view text) {
  if (text.find('\0') != std::string_view::npos || !is_utf8(text)) {
    throw BadInput("it is not UTF-8 text: save it as \"CSV UTF-8\"");
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<SheetRow> rows = find_table(text);
  refuse_hidden_rows(rows);
  rows.erase(rows.begin(), std::ranges::find_if(rows, is_header));
  DeviceList list;
  const std::vector<Column> columns = read_header(rows.front(), list.ignored_columns);
  for (const SheetRow& row : std::span(rows).subspan(1)) {
    if (row.cells == rows.front().cells) continue;
    try {
      list.devices.push_back({row.line, read_row(row, columns)});
    } catch (const BadInput& error) {
      throw BadInput(on_line(row.line, error.what()));
    }
  }
  if (list.devices.empty()) throw BadInput("there are no devices below the header");
  return list;
}

namespace {

/// A list that says what the roster once did is out of date, and must not undo a later change.
void note_amendment(const Roster& roster, DeviceId device, const RosterEntry& listed,
                    std::span<const RosterEntry> drafted, ListChanges& changes) {
  const RosterEntry held = roster.entry(device).value_or(RosterEntry{});
  bool moved = !listed.place.empty() && listed.place != held.place;
  bool cabled = listed.gateway && !held.gateway;
  std::vector<RosterEntry> earlier;
  std::ranges::copy_if(drafted, std::back_inserter(earlier),
                       [&](const RosterEntry& then) { return then.key == roster.keys(device).front().key; });
  for (std::uint32_t version = 1; version < roster.version() && (moved || cabled); ++version)
    earlier.push_back(roster.at_version(version)->entry(device).value_or(RosterEntry{}));
  for (const RosterEntry& then : earlier) {
    if (moved && then.place == listed.place) {
      moved = false;
      changes.stale.push_back(fmt::format(
          "{} has moved from '{}' to '{}' and stays there; to move it back, use `meshtime roster place`",
          describe_device(roster, device), listed.place, printable(held.place)));
    }
    if (cabled && then.gateway) {
      cabled = false;
      changes.stale.push_back(describe_device(roster, device) +
                              " is no longer a gateway; to make it one again, use `meshtime roster gateway`");
    }
  }
  if (!moved && !cabled) return;
  RosterEntry& wanted = changes.amended[device] = held;
  if (moved) wanted.place = listed.place;
  if (cabled) wanted.gateway = true;
}

}  // namespace

ListChanges list_changes(const Roster& roster, std::span<const ListedDevice> listed,
                         std::span<const RosterEntry> drafted) {
  struct Holder {
    std::string who;
    std::optional<RosterEntry> enrolled;
    DeviceId device = 0;
  };
  std::map<PublicKey, Holder> keys;
  std::map<std::string, std::string> names;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    const RosterEntry entry = roster.entry(device).value_or(RosterEntry{});
    const std::string who = describe_device(roster, device);
    for (const KeyTerm& term : roster.keys(device)) keys[term.key] = {who, entry, device};
    if (!entry.revoked) names[entry.name] = who;
  }
  ListChanges changes;
  for (const auto& [line, entry] : listed) {
    const std::string who = fmt::format("line {}", line);
    if (const auto [held, unused] = keys.emplace(entry.key, Holder{who}); !unused) {
      const auto& [holder, same, device] = held->second;
      if (same && !same->revoked && alike(*same, entry)) {
        note_amendment(roster, device, entry, drafted, changes);
        continue;
      }
      const char* state = same && same->revoked ? ", which has been revoked" : ", with another name or role";
      throw BadInput(
          on_line(line, fmt::format("the key is already that of {}{}", holder, same ? state : "")));
    }
    if (const auto [held, unused] = names.emplace(entry.name, who); !unused && !entry.name.empty()) {
      throw BadInput(
          on_line(line, fmt::format("the name '{}' is already that of {}", entry.name, held->second)));
    }
    changes.fresh.push_back(entry);
  }
  return changes;
}

DeviceId resolve_device(const Roster& roster, std::string_view text) {
  const Bytes key = from_hex(text).value_or(Bytes{});
  // A revoked device's name is free again, but must not come to mean the device of that number.
  const auto number = parse_number<DeviceId>(text);
  const bool is_a_number = number && *number < roster.size() && text == std::to_string(*number);
  std::vector<DeviceId> matches;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    const RosterEntry entry = roster.entry(device).value_or(RosterEntry{});
    bool match = (is_a_number && device == number) ||
                 (!text.empty() && (!entry.revoked || is_a_number) && text == entry.name);
    for (const KeyTerm& term : roster.keys(device)) {
      match = match || std::equal(key.begin(), key.end(), term.key.begin(), term.key.end());
    }
    if (match) matches.push_back(device);
  }
  if (matches.empty()) throw BadInput(fmt::format("no device in good standing is called '{}'", text));
  if (matches.size() > 1) {
    throw BadInput(fmt::format("'{}' could be device {} or device {}: give its public key", text, matches[0],
                               matches[1]));
  }
  return matches.front();
}

}  // namespace meshtime
