// `meshtime roster survey`: signs which fixed devices hear each other.
#include <fmt/core.h>

#include "common/base/error.h"
#include "host/os/workers.h"
#include "inquiry/trace/survey.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

using inquiry::LinkLists;

constexpr std::size_t kMostNamed = 12;

std::string describe_some(const Roster& roster, const std::vector<DeviceId>& devices) {
  const std::size_t named = std::min(devices.size(), kMostNamed);
  return describe_devices(roster, std::span(devices).first(named)) +
         (named < devices.size() ? fmt::format(" and {} more", devices.size() - named) : "");
}

/// The agreed lists, with each unconfirmed link that was signed before, or whose ends are both `checked`.
LinkLists accepted(inquiry::AgreedLinks agreed, const std::vector<DeviceId>& checked, const Roster& roster) {
  std::size_t left_out = 0;
  for (const auto& [first, second] : agreed.unconfirmed) {
    if (std::ranges::binary_search(roster.links(first), second) ||
        (std::ranges::count(checked, first) > 0 && std::ranges::count(checked, second) > 0)) {
      agreed.lists[first].insert(second);
      agreed.lists[second].insert(first);
    } else if (++left_out <= kMostNamed) {
      warn(fmt::format("{} and {} report a link that no others bear out", describe_device(roster, first),
                       describe_device(roster, second)));
    }
  }
  if (left_out > 0)
    warn(fmt::format("links left out: {}. If the plan shows one to be real, name both ends with --checked",
                     left_out));
  return std::move(agreed.lists);
}

LinkLists from_trails(const Arguments& arguments, const RosterPtr& before) {
  const inquiry::Archive archive(arguments.text("--archive"), before);
  require_not_behind(*before, *archive.roster());
  LinkLists reported = inquiry::reported_links(archive, usable_cores());
  if (reported.empty())
    throw NotProven(
        "the archive holds no trails yet. Devices send them to a gateway about every ten minutes");
  // A device that the archive has not heard from keeps the links that it had.
  for (DeviceId device = 0; device < before->size(); ++device) {
    const std::vector<DeviceId> had = before->links(device);
    if (inquiry::is_fixed_and_in_service(*before, device))
      reported.try_emplace(device, had.begin(), had.end());
  }
  return accepted(inquiry::agree_links(reported), named_devices(arguments, "--checked", *before), *before);
}

/// Adds a link between each two of the devices.
LinkLists from_word(const std::vector<DeviceId>& together, const Roster& roster) {
  LinkLists lists;
  for (const DeviceId device : together) {
    if (!inquiry::is_fixed_and_in_service(roster, device))
      throw BadInput(describe_device(roster, device) + " is not a fixed device in service");
    const std::vector<DeviceId> had = roster.links(device);
    std::set<DeviceId>& list = lists[device] = {together.begin(), together.end()};
    list.insert(had.begin(), had.end());
    list.erase(device);
  }
  return lists;
}

int run_survey(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const RosterAuthority authority = mine.authority(checked_date(arguments, mine));
  const RosterPtr before = mine.roster().at_version(mine.roster().version());
  if (arguments.has("--archive") == arguments.has("--together"))
    throw BadInput("give either an --archive, or the devices that are --together");
  LinkLists lists = arguments.has("--archive")
                        ? from_trails(arguments, before)
                        : from_word(named_devices(arguments, "--together", *before), *before);
  std::vector<DeviceId> changed;
  std::vector<DeviceId> unlinked;
  for (auto& [device, list] : lists) {
    while (list.size() > kMaxLinks) list.erase(std::prev(list.end()));
    if (list.empty()) unlinked.push_back(device);
    if (!std::ranges::equal(list, before->links(device))) changed.push_back(device);
  }
  const std::string what = fmt::format("{} of {} fixed devices have links, and those of {} have changed.",
                                       lists.size() - unlinked.size(), lists.size(), changed.size());
  if (!unlinked.empty())
    warn(fmt::format("with no link, these can vouch for no record: {}", describe_some(*before, unlinked)));
  std::erase_if(lists, [&](const auto& each) { return !std::ranges::binary_search(changed, each.first); });
  if (!lists.empty()) mine.commit(authority.survey(*before, lists));
  return report_change(arguments, mine, what, changed);
}

}  // namespace

void add_roster_survey_command(Commands& commands) {
  commands.push_back(
      {"roster survey",
       "Sign which fixed devices hear each other, so that neighbours can vouch for records",
       {mine_parameter(),
        {"--together", Parameter::any_number,
         "Without an archive: a device that you know to hear all the others so named; repeat it for each"},
        {"--archive", Parameter::optional, "An archive with the devices' latest trails"},
        {"--checked", Parameter::any_number,
         "A device that is where its links say; repeat it for each. Links between these need "
         "no others to bear them out"}},
       run_survey});
}

}  // namespace meshtime::cli
