// `meshtime roster retire`, `revoke` and `cover`: the ends of keys, and what is trusted of their past.
#include <fmt/core.h>

#include "common/base/error.h"
#include "common/words/words.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "host/provision/sheet.h"
#include "inquiry/archive.h"
#include "inquiry/issuers.h"
#include "inquiry/judge/chain.h"
#include "inquiry/judge/judge.h"
#include "inquiry/judge/starts.h"
#include "inquiry/names.h"
#include "output.h"
#include "seating.h"
#include "verify/cover.h"
#include "verify/verify.h"

namespace meshtime::cli {
namespace {

constexpr std::size_t kMostRunsShown = 10;

std::vector<Parameter> with_cover(std::vector<Parameter> parameters) {
  parameters.insert(
      parameters.end(),
      {{"--archive", Parameter::optional, "An archive that holds the records that are to stay trusted"},
       {"--through", Parameter::any_number,
        "The last record, by id or file, from when the device was in safe hands. All before it stay trusted "
        "too"},
       {"--all", Parameter::flag,
        "All of its records in the archive stay trusted: no thief's can be among them"}});
  return parameters;
}

/// The records of revoked devices that the command line says are to stay trusted.
class Covering {
 public:
  Covering(const Arguments& arguments, const Roster& roster, std::span<const DeviceId> devices) {
    const bool all = arguments.has("--all");
    if (!all && !arguments.has("--through") && !arguments.has("--archive")) return;
    if (!arguments.has("--archive") || all == arguments.has("--through"))
      throw BadInput("say which records stay trusted: give --archive, with either --through or --all");
    const RosterPtr own = roster.at_version(roster.version());
    inquiry::Archive archive(arguments.text("--archive"), own);
    archive.show_shelves();
    require_not_behind(roster, *archive.roster());
    for (DeviceId number = 0; number < roster.size(); ++number) {
      for (const DeviceId device : inquiry::holders_of(number, roster)) {
        if (std::ranges::count(devices, device) == 0) continue;
        auto volume = archive.volume(number);
        chains_.emplace(Signer{device, number}, inquiry::Chains(volume, number, own, device));
      }
    }
    if (all) require_one_history(archive);
    std::map<Signer, std::vector<Head>> trusted;
    for (const std::string& name : arguments.list("--through")) {
      const auto [signer, head] = head_of(name, archive, own);
      trusted[signer].push_back(head);
    }
    for (const auto& [signer, chains] : chains_)
      add(signer, all ? chains.covers_of_all() : chains.covers_through(trusted[signer]), roster);
    if (!archive.snapshot()->retired().empty()) {
      account_ +=
          "\nIn doubt: any of its records in retired segments that are not where they were retired to. "
          "Attach those, and cover them too.";
    }
  }

  /// Those that the roster lacks.
  [[nodiscard]] const std::vector<LogCover>& covers() const { return covers_; }
  /// Lines on what is trusted and what is not, each after a newline.
  [[nodiscard]] std::string account() const {
    return chains_.empty()
               ? "\nAll of its records are now in doubt. Name those that stay trusted with `meshtime "
                 "roster cover`."
               : account_ + "\n`meshtime roster cover` can add more later, and none can be taken back.";
  }

 private:
  void require_one_history(const inquiry::Archive& archive) const {
    const inquiry::Judge judge(archive, usable_cores());
    for (const auto& [signer, chains] : chains_) {
      for (const inquiry::Dossier dossier = judge.dossier(signer.second);
           const auto& each : dossier.findings()) {
        if (!each.detail.starts_with(inquiry::kRanBeside)) continue;
        throw NotProven(
            fmt::format("two units have run at once under the key, at {}, so somebody else has used it: name "
                        "the last trusted record with --through",
                        each.subject()));
      }
    }
  }

  /// A device, and a number that it signed under. A merge may have given it a second.
  using Signer = std::pair<DeviceId, DeviceId>;

  [[nodiscard]] std::pair<Signer, Head> head_of(const std::string& name, const inquiry::Archive& archive,
                                                const RosterPtr& roster) const {
    const auto named = [&](const std::set<DeviceId>& issuers, DeviceId number) {
      for (const DeviceId issuer : issuers) {
        if (chains_.contains({issuer, number})) return Signer{issuer, number};
      }
      throw BadInput(fmt::format("{} is a record of {}, which is not named", name,
                                 describe_device(*roster, *issuers.begin())));
    };
    if (const auto id = std::filesystem::exists(name) ? std::nullopt : parse_stamp_id(name)) {
      const Signer signer = named(inquiry::Issuers(archive, id->log.device).of(id->log.boot), id->log.device);
      return {signer, chains_.at(signer).head_at(*id)};
    }
    const VerifiedRecord record = verify_record(map_file(name, kMaxRecordBytes).bytes, roster);
    const LogId& log = record.entry.log;
    return {named({inquiry::issuer_now(record.entry, *roster)}, log.device),
            {log.boot, record.entry.seq + 1, record.hash}};
  }

  void add(const Signer& signer, const std::vector<LogCover>& wanted, const Roster& roster) {
    const auto [device, number] = signer;
    std::vector<LogCover> all = roster.covers(number);
    Seq entries = 0;
    for (const LogCover& cover : wanted) {
      if (log_of(cover).stream == Stream::stamps) entries += cover.end - cover.first;
      if (std::ranges::count(all, cover.root, &LogCover::root) > 0) continue;
      covers_.push_back(cover);
      all.push_back(cover);
    }
    account_ +=
        fmt::format("\nEntries of {}{} that this keeps trusted: {}.", describe_device(roster, device),
                    number == device ? "" : fmt::format(" under its earlier number {}", number), entries);
    const std::vector<LogSpan> rest = chains_.at(signer).runs_outside(all);
    for (const LogSpan& run : std::span(rest).first(std::min(rest.size(), kMostRunsShown)))
      account_ += fmt::format("\n  In doubt: {} to {}", to_string({run.log, run.first}),
                              to_string({run.log, run.end - 1}));
    if (rest.size() > kMostRunsShown)
      account_ += fmt::format("\n  And {} more runs.", rest.size() - kMostRunsShown);
  }

  std::map<Signer, inquiry::Chains> chains_;
  std::vector<LogCover> covers_;
  std::string account_;
};

bool is_rotating(const Roster& roster, DeviceId device) {
  return std::ranges::count_if(roster.keys(device), [](const KeyTerm& term) { return !term.ended; }) > 1;
}

/// Saves a roster in which the devices are shut out, if that keeps the quorum or a new era is asked for.
int shut_out(const Arguments& arguments, Seating& seating, RosterPtr next, std::span<const DeviceId> devices,
             std::string what) {
  require_keys_in_use(arguments, seating.mine.roster());
  const bool new_era = arguments.has("--new-era");
  if (new_era) {
    next = seating.with_new_era(*next);
    (what += '\n') += describe_era(*next);
  } else {
    guard_quorum(seating, *next, devices, "Name fewer and reseat in between, or add --new-era");
  }
  seating.mine.commit(std::move(next));
  if (new_era) seating.mine.note_seats_fair();
  return report_change(arguments, seating.mine, what, devices, new_era && seating.install());
}

int run_retire(const Arguments& arguments) {
  Seating seating(arguments,
                  arguments.has("--for-good") ? Seating::Purpose::revoke : Seating::Purpose::other);
  Mine& mine = seating.mine;
  const std::vector<DeviceId> devices = named_devices(arguments, "DEVICE", mine.roster());
  const std::string names = describe_devices(mine.roster(), devices);
  const RosterAuthority authority = mine.authority(seating.checked_now());
  if (arguments.has("--for-good")) {
    return shut_out(
        arguments, seating, authority.withdraw(mine.roster(), devices), devices,
        fmt::format("Retired {} for good. Its records stay trusted. If somebody may get hold of its key, "
                    "revoke it.",
                    names));
  }
  if (arguments.has("--new-era")) throw BadInput("--new-era goes only with --for-good");
  for (const DeviceId device : devices) {
    if (is_rotating(mine.roster(), device)) continue;
    throw BadInput(
        fmt::format("{} has no older key to retire. To take the device out of service, add --for-good",
                    describe_device(mine.roster(), device)));
  }
  RosterPtr next = authority.retire(mine.roster(), devices);
  guard_quorum(seating, *next, devices,
               "A voter counts once it is heard to use its new key, five minutes after the rotation reaches "
               "it: wait, or retire fewer");
  mine.commit(std::move(next));
  return report_change(arguments, mine, fmt::format("Retired the old key of {}.", names), devices);
}

/// A merge may have left a unit's key, ended, under another number, where a thief could still sign for the
/// past.
std::vector<DeviceId> with_former_numbers(std::vector<DeviceId> devices, const Roster& roster) {
  const std::set<DeviceId> named(devices.begin(), devices.end());
  for (const DeviceId device : all_devices(roster)) {
    const std::vector<KeyTerm> held = roster.keys(device);
    const auto has_moved = [&](const KeyTerm& term) {
      return !term.heir && named.contains(roster.holder(term.key).value_or(device));
    };
    if (held.front().ended && !held.front().revoked && !named.contains(device) &&
        std::ranges::any_of(held, has_moved))
      devices.push_back(device);
  }
  return devices;
}

/// A name is free again once its device is retired, but that one may still be stolen.
void require_no_retired_namesake(const Arguments& arguments, const Roster& roster) {
  const std::vector<DeviceId> named = named_devices_even_if_ended(arguments, roster);
  const std::vector<std::string> texts = arguments.list("DEVICE");
  std::multimap<std::string, DeviceId> retired;
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    if (entry->withdrawn && std::ranges::count(named, device) == 0) retired.emplace(entry->name, device);
  }
  for (std::size_t each = 0; each < named.size(); ++each) {
    const auto namesake = retired.find(is_utf8(texts[each]) ? composed(texts[each]) : texts[each]);
    if (namesake == retired.end() || texts[each] == std::to_string(named[each])) continue;
    throw BadInput(
        fmt::format("'{}' could be device {}, which is in service, or device {}, which is retired: "
                    "give its number",
                    printable(texts[each]), named[each], namesake->second));
  }
}

int run_revoke(const Arguments& arguments) {
  Seating seating(arguments, Seating::Purpose::revoke);
  const Roster& roster = seating.mine.roster();
  require_no_retired_namesake(arguments, roster);
  const std::vector<DeviceId> devices =
      with_former_numbers(named_devices_even_if_ended(arguments, roster), roster);
  const Covering covering(arguments, roster, devices);
  const std::optional<TrueTime> since = past_time(arguments, "--effective", stated_date(arguments));
  if (since)
    warn("--effective is only noted in the roster. It is --through that says which records stay trusted");
  const RosterAuthority authority = seating.mine.authority(seating.checked_now(), since);
  RosterPtr next = authority.revoke(roster, devices);
  if (!covering.covers().empty()) next = authority.cover(*next, covering.covers());
  return shut_out(arguments, seating, std::move(next), devices,
                  fmt::format("Revoked {}.{}", describe_devices(roster, devices), covering.account()));
}

int run_cover(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const std::vector<DeviceId> devices = named_devices_even_if_ended(arguments, mine.roster());
  for (const DeviceId device : devices) {
    if (std::ranges::none_of(mine.roster().keys(device), &KeyTerm::revoked))
      throw BadInput(describe_device(mine.roster(), device) +
                     " is not revoked, so its records need no cover. For an earlier device of that name, "
                     "give its number");
  }
  if (!arguments.has("--archive")) throw BadInput("give the --archive that holds the records");
  const Covering covering(arguments, mine.roster(), devices);
  const bool adds = !covering.covers().empty();
  if (adds)
    mine.commit(mine.authority(checked_date(arguments, mine)).cover(mine.roster(), covering.covers()));
  return report_change(arguments, mine,
                       (adds ? "Signed the cover." : "That adds nothing.") + covering.account(), devices);
}

}  // namespace

void add_roster_key_commands(Commands& commands) {
  const Parameter devices{"DEVICE", Parameter::one_or_more, "A device's name, number or public key"};
  const Parameter new_era{"--new-era", Parameter::flag,
                          "Also start a new era, if too few voters would be left"};
  commands.push_back({"roster retire",
                      "End a key that nobody else has: the old one of a rotation, or a whole device's",
                      {mine_parameter(),
                       devices,
                       {"--for-good", Parameter::flag,
                        "Take the device out of service, as when it is wiped, destroyed or buried"},
                       new_era,
                       date_parameter(),
                       alive_parameter()},
                      run_retire});
  commands.push_back(
      {"roster revoke", "Shut out a device whose key a thief may have",
       with_cover({mine_parameter(),
                   devices,
                   {"--effective", Parameter::optional, "A note of when it was last in safe hands"},
                   new_era,
                   date_parameter(),
                   alive_parameter()}),
       run_revoke});
  commands.push_back({"roster cover", "Say which of a revoked device's records stay trusted",
                      with_cover({mine_parameter(), devices}), run_cover});
}

}  // namespace meshtime::cli
