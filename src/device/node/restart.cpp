#include "device/node/restart.h"

#include <utility>

#include "common/base/codec.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

/// In the membership's range, which has no other use for it.
constexpr std::uint64_t kFenceToken = Membership::kDiskToken | 0xFE;

}  // namespace

std::optional<Credentials> Restarts::take(const Credentials& credentials) {
  const auto is_later = [&](const RosterPtr& roster) {
    return roster->era().id() != identity_.roster->era().id();
  };
  RosterPtr last = credentials.roster;
  if (!is_later(last)) {
    identity_.roster = last;
    identity_.key = credentials.key;
    return credentials;
  }
  next_ = credentials;
  // The versions before a merge are another branch's, in which the same numbers mean other seatings.
  if (last_shared_version(*last, *identity_.roster) < identity_.roster->version()) return std::nullopt;
  while (is_later(last)) last = last->at_version(last->version() - 1);
  if (!is_live(*last, identity_.device, credentials.key.public_key)) return std::nullopt;
  identity_.roster = last;
  identity_.key = credentials.key;
  return Credentials{last, credentials.key};
}

void Restarts::restart(DeviceOutput& output) {
  if (!next_) return;
  identity_.roster = std::move(next_->roster);
  identity_.key = next_->key;
  identity_.device = next_->renumbered.value_or(identity_.device);
  next_.reset();
  Writer seed;
  seed.word(identity_.boot);
  seed.raw(identity_.roster->head());
  const Digest digest = identity_.roster->scheme().digest(seed.view());
  identity_.boot = Reader(digest).word<BootId>();
  output.restarted = identity_.boot;

  for (const std::uint64_t ticket : std::exchange(open_tickets_, {})) {
    output.stamps.push_back({.ticket = ticket,
                             .error = "the device restarted for a new era before it could answer: ask again, "
                                      "with the same retry key",
                             .in_doubt = true});
  }
  output.disk.push_back({.token = kFenceToken});
  ++fences_;
}

void Restarts::answered(std::uint64_t ticket) {
  if (open_tickets_.erase(ticket) == 0)
    std::erase_if(gets_, [&](const auto& get) { return get.first == ticket; });
}

bool Restarts::is_stale(const DiskResult& result) {
  if (result.token != kFenceToken) return fences_ > 0 && (result.token & Membership::kDiskToken) == 0;
  --fences_;
  return true;
}

}  // namespace meshtime
