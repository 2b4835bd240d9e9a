#include "device/roster/signed_roster.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/characters.h"
#include "common/base/error.h"

namespace meshtime {

RosterPtr open_roster(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme) {
  return read_roster(file, std::move(owner), scheme).or_throw<BadInput>();
}

RosterPtr open_roster(Bytes file, const Scheme& scheme) {
  const auto kept = std::make_shared<const Bytes>(std::move(file));
  return open_roster(*kept, kept, scheme);
}

void require_authority(const Roster& roster, const PublicKey& authority) {
  if (roster.authority() == authority) return;
  throw NotProven(fmt::format("the roster is signed by the authority {}, not by {}",
                              to_hex(roster.authority()), to_hex(authority)));
}

std::string describe_device(const Roster& roster, DeviceId device) {
  const std::string name = printable(roster.entry(device).value_or(RosterEntry{}).name);
  return name.empty() ? fmt::format("device {}", device) : fmt::format("device {} ({})", device, name);
}

std::string printable(std::string text) {
  for (std::size_t at = 0; at < text.size(); ++at) {
    std::string_view rest = std::string_view(text).substr(at);
    if (const auto character = take_character(rest); character && disturbs_a_line(*character))
      text.replace(at, text.size() - at - rest.size(), 1, '?');
  }
  return text;
}

}  // namespace meshtime
