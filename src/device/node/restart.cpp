#include "device/node/restart.h"

#include <utility>

#include "common/base/codec.h"

namespace meshtime {
namespace {

/// In the membership's range, which has no other use for it.
constexpr std::uint64_t kFenceToken = Membership::kDiskToken | 0xFE;

}  // namespace

bool Restarts::same_era(const Credentials& credentials) {
  if (credentials.roster->era().number == identity_.roster->era().number) return true;
  next_ = credentials;
  return false;
}

void Restarts::restart(DeviceOutput& output) {
  if (!next_) return;
  identity_.roster = std::move(next_->roster);
  identity_.key = next_->key;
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

bool Restarts::is_stale(const DiskResult& result) {
  if (result.token != kFenceToken) return fences_ > 0 && (result.token & Membership::kDiskToken) == 0;
  --fences_;
  return true;
}

}  // namespace meshtime
