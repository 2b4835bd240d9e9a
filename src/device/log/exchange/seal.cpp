#include "device/log/exchange/seal.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxSealBytes = 3 * sizeof(std::uint64_t);

Bytes sealed(DeviceId sender, std::uint64_t epoch, ByteView body) {
  Writer out;
  out.raw(bytes_of("meshtime request"));
  out.varint(sender);
  out.word(epoch);
  out.raw(body);
  return out.take();
}

}  // namespace

bool must_be_fresh(const Request& request, bool relayed) {
  return ((request.span.first < request.span.end || request.inventory) && !relayed) || request.everywhere ||
         request.owed_again || request.clear_before > 0 || request.disk_dead ||
         !request.acknowledgement.empty();
}

Bytes seal_for(DeviceId receiver, std::uint64_t epoch, ByteView body, net::Context& context) {
  Writer out;
  for (const PublicKey& key : context.live_keys(receiver)) {
    if (out.view().size() < kMaxSealBytes) out.word(context.mac(key, sealed(context.self(), epoch, body)));
  }
  return out.take();
}

void SealChecker::begin_epoch() {
  used_.clear();
  salt_ = context_.random.next();
}

bool SealChecker::is_proven(DeviceId sender, const net::Packet& packet, std::optional<std::uint64_t> base,
                            bool may_repeat) {
  for (Reader in(packet.later); in.rest().size() >= sizeof(std::uint64_t);) {
    const auto mac = in.word<std::uint64_t>();
    if (!context_.check_mac(sender, sealed(sender, base ? epoch(*base) : 0, packet.body), mac)) continue;
    if (!base || may_repeat) return true;
    if (net::contains(used_, mac)) return false;
    used_.push_back(mac);
    if (used_.size() == most_remembered_) begin_epoch();
    return true;
  }
  return false;
}

}  // namespace meshtime
