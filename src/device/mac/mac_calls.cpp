// The part of the MAC that lets a sleeper in a packed room reach a gateway which is not its partner.
#include "device/mac/mac.h"

namespace meshtime {
namespace {

constexpr int kFailuresOfTheDeaf = 12;

}  // namespace

void Mac::on_overheard(DeviceId gateway) {
  if (!heard_turn_ || !sleep_.on_battery() || !context_.hopping.shared()) return;
  // Only its partners know the cells of one that sleeps.
  if (heard_turn_->first.sleeps) return earshot_.give_up(gateway, clock_.now());
  earshot_.hear(gateway, clock_.now());
}

bool Mac::can_call(DeviceId gateway) const {
  if (!context_.packs_one_channel() || !earshot_.has(gateway, clock_.now())) return false;
  const Station* station = table_.find(gateway);
  return station == nullptr || !station->partner;
}

void Mac::prepare_call(DeviceId gateway, bool expects_reply) {
  const Uptime now = clock_.now();
  Station* station = table_.admit(gateway, Precedence::stranger, now);
  if (station == nullptr) return earshot_.give_up(gateway, now);
  station->heard = now;
  // The gateway does not follow this device's turns, so it must be told where to send a reply.
  if (expects_reply && !has_greeting_for(gateway))
    queue_.add({MessageKind::greeting, Priority::groups, gateway, nullptr, 0, now, now}, true);
}

// What was for it fails, and so can take the relays.
void Mac::end_failed_calls() {
  if (!context_.packs_one_channel()) return;
  for (const Station& station : table_.all()) {
    if ((station.failures < kFailuresOfTheDeaf && !station.sleeps) || !can_call(station.device)) continue;
    earshot_.give_up(station.device, clock_.now());
    queue_.fail_all([&](const Outbound& each) { return each.to == station.device; });
  }
}

}  // namespace meshtime
