#include "device/log/exchange/seal.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxSealBytes = 3 * sizeof(std::uint64_t);

Bytes sealed(DeviceId sender, ByteView body) {
  Writer out;
  out.raw(bytes_of("meshtime request"));
  out.varint(sender);
  out.raw(body);
  return out.take();
}

}  // namespace

Bytes seal_for(DeviceId receiver, ByteView body, net::Context& context) {
  Writer out;
  for (const PublicKey& key : context.live_keys(receiver)) {
    if (out.view().size() < kMaxSealBytes) out.word(context.mac(key, sealed(context.self(), body)));
  }
  return out.take();
}

bool SealChecker::is_proven(DeviceId sender, const net::Packet& packet, bool once) {
  for (Reader in(packet.later); in.rest().size() >= sizeof(std::uint64_t);) {
    const auto mac = in.word<std::uint64_t>();
    if (!context_.check_mac(sender, sealed(sender, packet.body), mac)) continue;
    if (!once) return true;
    if (net::contains(used_, mac)) return false;
    // By chance, so that no order of replays gets them all through.
    if (used_.size() == most_remembered_)
      used_.erase(used_.begin() + context_.random.below(std::ssize(used_)));
    used_.push_back(mac);
    return true;
  }
  return false;
}

}  // namespace meshtime
