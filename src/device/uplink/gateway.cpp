#include "device/uplink/gateway.h"

#include "common/base/text.h"
#include "device/uplink/reports.h"

namespace meshtime::uplink {
namespace {

constexpr Nanos kFirstRoundAfter = 4 * kSecond;
/// However fast its cable comes and goes, a gateway floods the mine no more often.
constexpr Nanos kLeastRoundGap = kHealthPeriod / 2;

}  // namespace

Gateway::Gateway(Context& context, CalendarTime calendar, std::function<void(Packet)> reply)
    : context_(context),
      calendar_(calendar),
      peers_(context),
      table_(context),
      archiver_(context, peers_, table_, std::move(reply)),
      round_at_(context.now + kFirstRoundAfter + context.random.below(kFirstRoundAfter)),
      share_at_(context.now) {
  peers_.refresh();
}

void Gateway::set_archiving(bool archiving) {
  if (std::exchange(peers_.archiving, archiving) == archiving || rounds_.empty()) return;
  round_at_ = std::min(round_at_, std::max(context_.now, rounds_.back().began + kLeastRoundGap));
}

void Gateway::on_packet(const Packet& packet) {
  if (packet.kind != Packet::Kind::health) return archiver_.on_packet(packet);
  for (Round& round : rounds_) {
    if (static_cast<std::uint8_t>(round.number) != packet.round) continue;
    round.depth = std::max<int>(round.depth, packet.depth);
    read_reports(packet.body, [&](const Report& report) {
      if (context_.check_mac(report.device, covered_bytes(round.number, report.said), report.mac, UINT32_MAX))
        table_.add(report.device, report.health);
    });
  }
}

std::optional<DeviceId> Gateway::on_cable(ByteView bytes) {
  const std::optional<Peers::Heard> heard = peers_.hear(bytes);
  if (!heard) return std::nullopt;
  switch (heard->topic) {
    case Peers::Topic::health:
      table_.merge(heard->from, heard->body);
      break;
    case Peers::Topic::batch:
      archiver_.on_partner_batch(heard->from, heard->body);
      break;
    case Peers::Topic::acknowledgement:
      archiver_.on_partner_acknowledgement(heard->from, heard->body);
      break;
    case Peers::Topic::proof:
      archiver_.on_proof(heard->body);
      break;
  }
  return heard->from;
}

std::optional<Advert> Gateway::run(const std::function<Health()>& own) {
  archiver_.run();
  if (context_.now >= share_at_) {
    share_at_ = context_.now + Peers::kPeriod;
    table_.add(context_.self(), own());
    for (const Bytes& news : table_.take_news()) peers_.send_all(Peers::Topic::health, news);
  }
  return context_.now >= round_at_ ? std::optional(begin_round()) : std::nullopt;
}

Advert Gateway::begin_round() {
  round_at_ = context_.now + kHealthPeriod;
  // By the time, so that a gateway that has restarted goes on from where it was.
  const Nanos time = context_.state.time(context_.now).value_or(MeshTime{calendar_.ns + context_.now.ns}).ns;
  const std::uint64_t last = rounds_.empty() ? 0 : rounds_.back().number;
  std::uint64_t number =
      std::max(last + 1, static_cast<std::uint64_t>(std::max<Nanos>(time, 0) / (kSecond / 2)));
  number += (number + last + 1) % 2;
  const int deepest = rounds_.empty() ? 0 : rounds_.back().depth;
  rounds_.remove_if([&](const Round& round) { return context_.now - round.began >= kHealthPeriod; });
  rounds_.push_back({number, context_.now});

  Advert advert{.gateway = context_.self(),
                .round = number,
                .archiving = peers_.archiving,
                .depth = deepest == 0 ? kUsualDepth
                                      : static_cast<std::uint8_t>(std::min<int>(deepest + 4, kUsualDepth)),
                .sender = context_.self()};
  if (peers_.archiving) advert.missing = missing_.next_round();
  for (const DeviceId device : advert.missing) archiver_.share_proofs(device);
  // The chain's start comes from a signature that is never shown, so nobody else can work it out.
  Writer secret;
  secret.raw(bytes_of("meshtime hop chain"));
  secret.varint(number);
  const Scheme& scheme = context_.roster().scheme();
  std::copy_n(scheme.digest(context_.sign(secret.view())).begin(), advert.link.size(), advert.link.begin());
  advert.signature = context_.sign(signed_bytes(advert, scheme));
  return advert;
}

Counter Gateway::next_timer() const { return std::min({round_at_, share_at_, archiver_.next_timer()}); }

MineReport Gateway::report(Counter now) const {
  return {table_.listening_for(now), peers_.archiving, peers_.in_touch(), table_.list(now),
          archiver_.archived()};
}

}  // namespace meshtime::uplink
