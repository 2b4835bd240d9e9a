#include "node/device.h"

#include <utility>

#include "roster/membership.h"
#include "transport/transport.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kRestoreToken = 1;
constexpr std::uint64_t kSaveToken = 2;

Bytes keeper_key() { return {'K'}; }

}  // namespace

class Device::Impl {
 public:
  Impl(Identity identity, Counter now, CalendarTime calendar)
      : membership(identity.device, {identity.roster, identity.key}, identity.boot, now),
        keeper(std::move(identity), now, calendar) {
    // Saved roster updates are read first, so that the timekeeper never votes under an older roster.
    drain_membership();
    output.disk.push_back({.token = kRestoreToken, .reads = {{keeper_key(), {'K' + 1}}}});
    drain();
  }

  /// Passes on what the timekeeper has asked for.
  void drain() {
    KeeperOutput& asked = keeper.output();
    for (const Message& message : asked.messages) send(message);
    asked.messages.clear();
    for (Accusation& accusation : asked.accusations) output.accusations.push_back(std::move(accusation));
    asked.accusations.clear();
    if (asked.save) output.disk.push_back({.token = kSaveToken, .puts = {{keeper_key(), *asked.save}}});
    asked.save.reset();
    asked.trails.clear();
  }

  void drain_membership() {
    MembershipOutput asked = std::exchange(membership.output(), {});
    for (const Message& message : asked.messages) send(message);
    for (DiskRequest& request : asked.disk) output.disk.push_back(std::move(request));
    if (asked.credentials) keeper.on_roster(asked.credentials->roster, asked.credentials->key);
    drain();
  }

  void send(const Message& message) {
    const auto limit = static_cast<std::size_t>(membership.roster()->rules().ratings.max_frame_bytes);
    std::uint32_t token = message.stamp_token;
    for (Bytes& frame : split_message(message.kind, message.body, limit)) {
      output.frames.push_back({std::move(frame), message.kind, std::exchange(token, 0)});
    }
  }

  Membership membership;
  Timekeeper keeper;
  Reassembler reassembler;
  DeviceOutput output;
};

Device::Device(Identity identity, Counter now, CalendarTime calendar)
    : impl_(std::make_unique<Impl>(std::move(identity), now, calendar)) {}

Device::~Device() = default;

void Device::on_frame(ByteView frame, Counter arrived, Counter now) {
  const auto message = impl_->reassembler.add(frame, arrived);
  if (message && message->kind == MessageKind::roster) {
    impl_->membership.on_message(message->body, now);
    return impl_->drain_membership();
  }
  if (!message || message->kind > MessageKind::map) return;
  impl_->keeper.on_message(message->kind, message->body, message->arrival, now);
  impl_->drain();
}

void Device::on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) {
  impl_->keeper.on_sent(stamp_token, sent, frame_bytes);
  impl_->drain();
}

void Device::on_feed(const FeedPulse& pulse) {
  impl_->keeper.on_feed(pulse);
  impl_->drain();
}

void Device::on_disk(DiskResult result, Counter now) {
  if ((result.token & Membership::kDiskToken) != 0) {
    impl_->membership.on_disk(result, now);
    return impl_->drain_membership();
  }
  if (result.token == kSaveToken) {
    impl_->keeper.on_saved(result.error.empty(), now);
  } else {
    const bool found = !result.rows.empty() && !result.rows[0].empty();
    impl_->keeper.restore(found ? ByteView(result.rows[0][0].value) : ByteView(), now);
  }
  impl_->drain();
}

void Device::on_timer(Counter now) {
  impl_->keeper.on_timer(now);
  impl_->membership.on_timer(now);
  impl_->drain_membership();
}

void Device::stamp(const StampRequest& request, Counter /*now*/) {
  impl_->output.stamps.push_back({.ticket = request.ticket, .error = "this build keeps no log of records"});
}

void Device::get(std::uint64_t ticket, const std::string& /*id*/, Counter /*now*/) {
  impl_->output.stamps.push_back({.ticket = ticket, .error = "this build keeps no log of records"});
}

void Device::offer_roster(ByteView updates, Counter now) {
  impl_->membership.offer(updates, now);
  impl_->drain_membership();
}

void Device::add_key(const KeyPair& key, Counter now) {
  impl_->membership.add_key(key, now);
  impl_->drain_membership();
}

const RosterPtr& Device::roster() const { return impl_->membership.roster(); }
Counter Device::next_timer() const {
  return std::min(impl_->keeper.next_timer(), impl_->membership.next_timer());
}
DeviceOutput& Device::output() { return impl_->output; }
Answer Device::answer(Counter at) const { return impl_->keeper.answer(at); }
Outlook Device::outlook(Counter now) const { return impl_->keeper.outlook(now); }
KeeperReport Device::report(Counter now) const { return impl_->keeper.report(now); }

}  // namespace meshtime
