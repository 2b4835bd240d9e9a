#include "host/provision/device_list.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/words/words.h"
#include "host/provision/keys.h"
#include "host/provision/sheet.h"
#include "host/provision/zones.h"

namespace meshtime {
namespace {

constexpr std::string_view kRoles = "fixed, anchor, gateway, anchor+gateway, vehicle or collector";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Null for a column that is ignored.
using Column = std::optional<std::string_view> DeviceCells::*;

Column column_of(std::string_view title) {
  using Cells = DeviceCells;
  static const std::map<std::string_view, Column> columns{{"key", &Cells::key},
                                                          {"publickey", &Cells::key},
                                                          {"fingerprint", &Cells::fingerprint},
                                                          {"heardby", &Cells::heard_by},
                                                          {"name", &Cells::name},
                                                          {"devicename", &Cells::name},
                                                          {"role", &Cells::role},
                                                          {"place", &Cells::place},
                                                          {"location", &Cells::place},
                                                          {"zone", &Cells::zones},
                                                          {"zones", &Cells::zones},
                                                          {"zone(s)", &Cells::zones},
                                                          {"parked", &Cells::parked},
                                                          {"retired", &Cells::retired},
                                                          {"x", &Cells::x},
                                                          {"xm", &Cells::x},
                                                          {"x(m)", &Cells::x},
                                                          {"y", &Cells::y},
                                                          {"ym", &Cells::y},
                                                          {"y(m)", &Cells::y},
                                                          {"z", &Cells::z},
                                                          {"zm", &Cells::z},
                                                          {"z(m)", &Cells::z}};
  const auto found = columns.find(as_keyword(title));
  return found == columns.end() ? nullptr : found->second;
}

bool names_devices(const std::string& title) {
  return column_of(title) == &DeviceCells::key || column_of(title) == &DeviceCells::fingerprint;
}

bool is_header(const SheetRow& row) { return std::ranges::any_of(row.cells, names_devices); }

/// Whether it has a key or a fingerprint in it, even one that is mistyped.
bool holds_a_key(std::string_view text) {
  constexpr std::size_t kFewestDigits = 20;
  const std::string cell = as_keyword(text);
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
  const auto keys =
      static_cast<std::size_t>(std::ranges::find_if(header->cells, names_devices) - header->cells.begin());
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
  std::string problem =
      "no row has a column called `key` or `fingerprint`: the header must be like `key,name,role`";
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
  const std::string word = as_keyword(title);
  return word == "vehicle" || word == "anchor" || word == "collector" || word == "gateway" ||
         word == "type" || word == "kind" || word == "roles" || word == "devicetype" ||
         word == "devicekind" || word == "devicerole";
}

std::vector<Column> read_header(const SheetRow& header, std::vector<std::string>& ignored) {
  std::vector<Column> columns;
  for (const std::string& title : header.cells) {
    const Column column = column_of(title);
    if (column != nullptr && std::find(columns.begin(), columns.end(), column) != columns.end()) {
      throw BadInput(on_line(header.line, fmt::format("the column `{}` is there twice", title)));
    }
    if (const std::string word = as_keyword(title);
        column == nullptr && word.starts_with("zone") &&
        word.find_first_not_of("s0123456789", 4) == std::string::npos)
      throw BadInput(
          on_line(header.line, fmt::format("there is a column `{}`: put all of a device's zones in one "
                                           "column, `zones`, with `;` between them",
                                           title)));
    if (column == nullptr && !title.empty()) ignored.push_back(title);
    columns.push_back(column);
  }
  const auto doubtful = std::find_if(ignored.begin(), ignored.end(), looks_like_roles);
  if (doubtful != ignored.end() &&
      std::find(columns.begin(), columns.end(), &DeviceCells::role) == columns.end()) {
    throw BadInput(on_line(header.line, fmt::format("there is a column `{}` but none called `role`: add one, "
                                                    "holding {}",
                                                    *doubtful, kRoles)));
  }
  return columns;
}

bool has_decimal_commas(std::span<const SheetRow> rows, const std::vector<Column>& columns) {
  for (const SheetRow& row : rows) {
    for (std::size_t i = 0; i < std::min(row.cells.size(), columns.size()); ++i) {
      const bool is_axis =
          columns[i] == &DeviceCells::x || columns[i] == &DeviceCells::y || columns[i] == &DeviceCells::z;
      if (is_axis && has_decimal_comma(row.cells[i])) return true;
    }
  }
  return false;
}

ListedDevice read_row(const SheetRow& row, const std::vector<Column>& columns, const KnownKeys& known,
                      bool decimal_commas) {
  if (row.cells.size() > columns.size()) throw BadInput("the row has more cells than the header");
  DeviceCells cells;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (columns[i] != nullptr) cells.*columns[i] = i < row.cells.size() ? std::string_view(row.cells[i]) : "";
  }
  if (cells.key.value_or("").empty() && cells.fingerprint.value_or("").empty())
    throw BadInput(cells.key ? "the row has no key" : "the row has no fingerprint");
  ListedDevice device = parse_device(cells, known, decimal_commas);
  device.line = row.line;
  return device;
}

bool parse_yes(std::string_view column, std::string_view cell) {
  const std::string word = as_keyword(cell);
  if (word == "yes" || word == "y" || word == "true" || word == "1" || word == column) return true;
  if (word == "no" || word == "n" || word == "false" || word == "0" || word.empty()) return false;
  throw BadInput(fmt::format("{} must be yes, no or empty, not '{}'", column, cell));
}

void take_key(const DeviceCells& cells, const KnownKeys& known, ListedDevice& device) {
  std::string_view key = cells.key.value_or("");
  std::string_view stated = cells.fingerprint.value_or("");
  if (stated.empty() && resembles_fingerprint(key)) std::swap(key, stated);
  const std::string fingerprint = stated.empty() ? "" : parse_fingerprint(stated);
  if (stated.empty() || !key.empty()) {
    device.details.entry.key = parse_public_key(key);
    if (!stated.empty() && fingerprint_of(device.details.entry.key) != fingerprint)
      throw BadInput(fmt::format("the fingerprint {} is not that of the key beside it", fingerprint));
  } else if (const auto found = known.find(fingerprint); found != known.end()) {
    device.details.entry.key = found->second;
  } else {
    device.details.entry.key = sha256(bytes_of(fingerprint));
    device.unheard = fmt::format("no request to join with the fingerprint {} is known", fingerprint);
  }
}

}  // namespace

ListedDevice parse_device(const DeviceCells& cells, const KnownKeys& known, bool decimal_commas) {
  ListedDevice device;
  auto& [entry, site] = device.details;
  take_key(cells, known, device);
  entry.name = parse_name(cells.name.value_or(""));
  parse_role(cells.role.value_or(""), entry);
  entry.place = parse_place(cells.place.value_or(""));
  entry.parked = parse_yes("parked", cells.parked.value_or(""));
  device.retired = parse_yes("retired", cells.retired.value_or(""));
  site = {parse_zones(cells.zones.value_or("")),
          parse_position({cells.x.value_or(""), cells.y.value_or(""), cells.z.value_or("")}, decimal_commas)};
  if (!entry.name.empty()) device.stated.push_back(Detail::name);
  if (!cells.role.value_or("").empty()) device.stated.push_back(Detail::role);
  if (!entry.place.empty()) device.stated.push_back(Detail::place);
  if (cells.zones) device.stated.push_back(Detail::zones);
  if (cells.x) device.stated.push_back(Detail::position);
  if (cells.parked) device.stated.push_back(Detail::parked);
  return device;
}

DeviceList parse_device_list(std::string_view text, const KnownKeys& known) {
  if (text.find('\0') != std::string_view::npos || !is_utf8(text)) {
    throw BadInput("it is not UTF-8 text: save it as \"CSV UTF-8\"");
  }
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<SheetRow> rows = find_table(text);
  refuse_hidden_rows(rows);
  rows.erase(rows.begin(), std::ranges::find_if(rows, is_header));
  DeviceList list;
  const std::vector<Column> columns = read_header(rows.front(), list.ignored_columns);
  const bool decimal_commas = has_decimal_commas(rows, columns);
  for (const SheetRow& row : std::span(rows).subspan(1)) {
    if (row.cells == rows.front().cells) continue;
    try {
      // A stray comma moves every later cell into the next column.
      if (row.width > rows.front().width)
        throw BadInput("the row has more cells than the header: look for a comma too many");
      list.devices.push_back(read_row(row, columns, known, decimal_commas));
    } catch (const BadInput& error) {
      throw BadInput(on_line(row.line, error.what()));
    }
  }
  list.of_requests = std::ranges::count(columns, &DeviceCells::heard_by) > 0;
  if (list.devices.empty()) throw BadInput("there are no devices below the header");
  return list;
}

DeviceId resolve_device(const Roster& roster, std::string_view text) {
  const Bytes key = from_hex(text).value_or(Bytes{});
  // A revoked device's name is free again, but must not come to mean the device of that number.
  const auto number = parse_number<DeviceId>(text);
  const bool is_a_number = number && *number < roster.size() && text == std::to_string(*number);
  const std::string name = is_utf8(text) ? composed(text) : std::string(text);
  std::vector<DeviceId> matches;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    const RosterEntry entry = roster.entry(device).value_or(RosterEntry{});
    bool match = (is_a_number && device == number) || (!text.empty() && (!entry.revoked || is_a_number) &&
                                                       (text == entry.name || name == entry.name));
    for (const KeyTerm& term : roster.keys(device)) {
      match = match || (term.heir.value_or(device) == device && std::ranges::equal(key, term.key));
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
