#include "host/daemon/roster_courier.h"

#include "device/roster/signed_roster.h"
#include "host/provision/known_rosters.h"

namespace meshtime {
namespace {

/// The board of alarms has the kinds below.
constexpr std::uint8_t kRosterKind = 2;

Bytes updates_beyond(const Roster& held, const Roster& other) {
  Writer updates;
  for (std::uint32_t version = last_shared_version(held, other) + 1; version <= other.version(); ++version)
    updates.raw(other.section(version));
  return updates.take();
}

}  // namespace

void RosterCourier::take(const Bulletin& bulletin, Uptime now) {
  Reader in(bulletin.bytes);
  if (in.byte() == kRosterKind) spreader_.on_message(in.rest(), now);
}

std::vector<Bulletin> RosterCourier::run(const Roster& held, const std::vector<DeviceId>& in_touch,
                                         Uptime now) {
  if (!includes(*spreader_.roster(), held))
    (void)spreader_.take(updates_beyond(*spreader_.roster(), held), now);
  // At a fork it takes the device's side. And a gateway that has just come in touch is told at once.
  const bool has_met = !std::ranges::includes(std::exchange(in_touch_, in_touch), in_touch);
  if (const bool has_parted = have_parted(*spreader_.roster(), held); has_met || has_parted) {
    spreader_ = Spreader(has_parted ? held.at_version(held.version()) : spreader_.roster(),
                         mix(static_cast<std::uint64_t>(now.ns)), now);
  }
  std::vector<Message> messages;
  spreader_.on_timer(now, messages);
  std::vector<Bulletin> bulletins;
  for (const Message& message : messages) {
    Writer out;
    out.byte(kRosterKind);
    out.raw(message.body);
    for (const DeviceId gateway : in_touch)
      bulletins.push_back({gateway, {out.view().begin(), out.view().end()}});
  }
  return bulletins;
}

const RosterPtr& RosterCourier::newest(const RosterPtr& held) const {
  return includes(*spreader_.roster(), *held) ? spreader_.roster() : held;
}

std::vector<RosterPtr> RosterCourier::rivals() const {
  std::vector<RosterPtr> found;
  for (const Histories::Held& rival : spreader_.histories().rivals()) {
    if (is_to_be_heeded(*rival.roster, *spreader_.roster())) found.push_back(rival.roster);
  }
  return found;
}

}  // namespace meshtime
