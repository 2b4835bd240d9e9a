#include "host/provision/list_changes.h"

#include <fmt/core.h>

#include <fstream>
#include <iomanip>
#include <sstream>

#include "common/base/error.h"
#include "device/roster/items.h"
#include "device/roster/signed_roster.h"
#include "host/os/files.h"
#include "host/provision/sheet.h"
#include "host/provision/zones.h"

namespace meshtime {
namespace {

std::map<PublicKey, DeviceId> holders_of_keys(const Roster& roster) {
  std::map<PublicKey, DeviceId> holders;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    for (const KeyTerm& term : roster.keys(device)) holders[term.key] = term.heir.value_or(device);
  }
  return holders;
}

/// Each device's details before each update that amended them, on any branch that the roster has merged.
std::multimap<DeviceId, Details> earlier_details(const Roster& roster) {
  using enum roster_format::Change;
  const std::map<PublicKey, DeviceId> holders = holders_of_keys(roster);
  std::multimap<DeviceId, Details> earlier;
  const auto walk = [&](const Roster& line, std::uint32_t from) {
    for (std::uint32_t version = from; version < line.version(); ++version) {
      Reader section(line.section(version + 1));
      const roster_format::Update update = roster_format::read_update(section).value;
      if (std::ranges::count(std::array{place, gateway, site, rename, role}, update.change) == 0) continue;
      const RosterPtr before = line.at_version(version);
      for (roster_format::Items items(update.change, update.items); items.next();) {
        const Details then = details_of(*before, items.device());
        if (holders.contains(then.entry.key))
          earlier.emplace(&line == &roster ? items.device() : holders.at(then.entry.key), then);
      }
    }
  };
  walk(roster, roster_format::kFirstVersion);
  for (const RosterPtr& branch : roster.branches()) walk(*branch, last_shared_version(roster, *branch));
  return earlier;
}

class Comparison {
 public:
  Comparison(const Roster& roster, const std::optional<LastListed>& last) : roster_(roster), last_(last) {}

  void note_enrolled(DeviceId device, const ListedDevice& row, ListChanges& changes) {
    const Details held = details_of(roster_, device);
    const auto is_out_of_date = [&](const std::string& what) {
      changes.stale.push_back(on_line(row.line, describe_device(roster_, device) + what));
    };
    if (held.entry.revoked) {
      const std::string ended = held.entry.withdrawn ? " has been retired" : " has been revoked";
      if (row.line == 0)
        throw BadInput("the key is already that of " + describe_device(roster_, device) + ", which" + ended);
      return is_out_of_date(ended + ", so its row is passed over");
    }
    for (const Detail detail : row.stated) {
      const std::string now = text_of(detail, held);
      if (text_of(detail, row.details) == now) continue;
      if (is_stale(device, detail, row.details)) {
        is_out_of_date(
            fmt::format(" has since been given the {} '{}', and keeps it. To go by the list, add --overwrite",
                        detail == Detail::parked ? "setting parked" : name_of(detail), printable(now)));
      } else {
        copy_detail(detail, row.details, changes.amended.try_emplace(device, held).first->second);
      }
    }
    if (last_ && changes.amended.contains(device))
      refuse_return(device, held, changes.amended.at(device), row.line);
  }

 private:
  bool is_stale(DeviceId device, Detail detail, const Details& listed) {
    if (!last_) return false;
    const std::string cell = text_of(detail, listed);
    if (const auto found = last_->find({listed.entry.key, detail}); found != last_->end())
      return found->second == cell;
    // The row has been given the key of a new unit, so it was last listed under an earlier one.
    for (const KeyTerm& term : roster_.keys(device)) {
      if (const auto found = last_->find({term.key, detail}); !term.heir && found != last_->end())
        return found->second == cell;
    }
    return once_had(device, detail, cell);
  }

  /// An old copy of the list reads just like an edit that moves the device back.
  void refuse_return(DeviceId device, const Details& held, const Details& listed, std::size_t line) {
    // Its silence would then raise no finding, and with no zone it would be in no GO.
    if (listed.entry.parked && !held.entry.parked &&
        once_had(device, Detail::parked, text_of(Detail::parked, listed))) {
      throw BadInput(
          on_line(line, fmt::format("this may be an old copy of the list, as it parks {} again. "
                                    "If it is idle once more, use `meshtime roster park`, or add --overwrite",
                                    describe_device(roster_, device))));
    }
    const std::string cell = text_of(Detail::zones, listed);
    const bool is_nowhere = listed.entry.parked && listed.site.zones.empty() && !held.site.zones.empty();
    if ((covers(listed.site.zones, held.site.zones) && !is_nowhere) || !once_had(device, Detail::zones, cell))
      return;
    throw BadInput(on_line(
        line, fmt::format("this may be an old copy of the list, as it takes {} out of '{}' and back to '{}'. "
                          "If it has gone back, use `meshtime roster move`, or add --overwrite",
                          describe_device(roster_, device), printable(text_of(Detail::zones, held)),
                          printable(cell))));
  }

  bool once_had(DeviceId device, Detail detail, const std::string& cell) {
    if (!earlier_) earlier_ = earlier_details(roster_);
    const auto [first, end] = earlier_->equal_range(device);
    return std::any_of(first, end, [&](const auto& then) { return text_of(detail, then.second) == cell; });
  }

  const Roster& roster_;
  const std::optional<LastListed>& last_;
  std::optional<std::multimap<DeviceId, Details>> earlier_;
};

/// Judged after all the changes, so that two devices can trade names.
void refuse_shared_names(const Roster& roster, const ListChanges& changes,
                         const std::map<DeviceId, std::size_t>& lines) {
  std::map<std::string, std::string> holders;
  std::map<DeviceId, std::string> named_anew;
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    const auto amended = changes.amended.find(device);
    if (amended != changes.amended.end() && amended->second.entry.name != entry->name) {
      named_anew[device] = amended->second.entry.name;
    } else if (!entry->revoked) {
      holders[entry->name] = describe_device(roster, device);
    }
  }
  for (DeviceId device = roster.size(); const Details& fresh : changes.fresh)
    named_anew[device++] = fresh.entry.name;
  for (const auto& [device, name] : named_anew) {
    const std::size_t line = lines.at(device);
    if (const auto [holder, unused] = holders.emplace(name, fmt::format("line {}", line));
        !unused && !name.empty())
      throw BadInput(on_line(line, fmt::format("the name '{}' is already that of {}", name, holder->second)));
  }
}

}  // namespace

LastListed read_last_listed(const std::filesystem::path& file) {
  LastListed last;
  std::ifstream in(file);
  for (std::string key, name, text; in >> key >> name >> std::quoted(text);) {
    const auto* detail = std::ranges::find(kDetails, name, [](Detail each) { return name_of(each); });
    const Bytes bytes = from_hex(key).value_or(Bytes());
    if (detail != kDetails.end()) last[{Reader(bytes).array<sizeof(PublicKey)>(), *detail}] = text;
  }
  return last;
}

void note_listed(const std::filesystem::path& file, std::span<const ListedDevice> listed) {
  LastListed last = read_last_listed(file);
  for (const auto& [line, details, stated, retired, unheard] : listed) {
    for (const Detail detail : stated) last[{details.entry.key, detail}] = text_of(detail, details);
  }
  std::ostringstream out;
  for (const auto& [of, text] : last)
    out << to_hex(of.first) << ' ' << name_of(of.second) << ' ' << std::quoted(text) << '\n';
  publish_file(file, bytes_of(out.str()), Publish::replace);
}

std::vector<DeviceId> retired_by(const Roster& roster, std::span<const ListedDevice> listed) {
  std::vector<DeviceId> devices;
  for (const ListedDevice& row : listed) {
    const auto device = row.retired ? roster.holder(row.details.entry.key) : std::nullopt;
    if (!device || details_of(roster, *device).entry.revoked || std::ranges::count(devices, *device) > 0)
      continue;
    const auto kept = std::ranges::find_if(listed, [keys = roster.keys(*device)](const ListedDevice& other) {
      return !other.retired && std::ranges::count(keys, other.details.entry.key, &KeyTerm::key) > 0;
    });
    const std::string who = describe_device(roster, *device);
    if (!is_live(roster, *device, row.details.entry.key)) {
      // It is the row of a unit that was replaced.
      if (kept != listed.end()) continue;
      throw BadInput(
          on_line(row.line, who + " runs on with a newer key. To retire it, put that key in its row"));
    }
    if (kept != listed.end())
      throw BadInput(
          on_line(row.line, fmt::format("{} is retired here, but not on line {}", who, kept->line)));
    devices.push_back(*device);
  }
  return devices;
}

ListChanges list_changes(const Roster& roster, std::span<const ListedDevice> listed,
                         const std::optional<LastListed>& last) {
  std::map<PublicKey, DeviceId> holders = holders_of_keys(roster);
  ListChanges changes;
  Comparison comparison(roster, last);
  std::map<DeviceId, std::size_t> lines;
  for (const ListedDevice& row : listed) {
    if (row.retired) continue;
    const auto next = static_cast<DeviceId>(roster.size() + changes.fresh.size());
    const DeviceId device = holders.try_emplace(row.details.entry.key, next).first->second;
    if (const auto [first, fresh] = lines.emplace(device, row.line); !fresh) {
      const Details& earlier =
          std::ranges::lower_bound(listed, first->second, {}, &ListedDevice::line)->details;
      if (device < roster.size() && describe_changes(earlier, row.details).empty()) continue;
      throw BadInput(on_line(row.line, fmt::format("the key is already that of line {}", first->second)));
    }
    device == next ? changes.fresh.push_back(row.details) : comparison.note_enrolled(device, row, changes);
  }
  for (const Details& fresh : changes.fresh) require_device_key(roster, fresh.entry.key);
  refuse_shared_names(roster, changes, lines);
  return changes;
}

}  // namespace meshtime
