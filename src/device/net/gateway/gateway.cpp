#include "device/net/gateway/gateway.h"

#include <algorithm>

#include "common/base/text.h"
#include "device/net/health/reports.h"

namespace meshtime::net {
namespace {

constexpr Nanos kFirstRoundAfter = 4 * kSecond;
/// However fast its cable comes and goes, a gateway floods the mine no more often.
constexpr Nanos kLeastRoundGap = kHealthPeriod / 2;
constexpr Nanos kNewsIsIn = 2 * CablePeers::kPeriod;

}  // namespace

Gateway::Gateway(Context& context)
    : peers(context),
      table(context),
      context_(context),
      round_at_(context.now + kFirstRoundAfter + context.random.below(kFirstRoundAfter)),
      share_at_(context.now) {}

void Gateway::hurry_round() {
  // A round that is cut short may bring no reports, so the one after it is whole.
  const bool was_hurried = rounds_.size() > 1;
  if (!rounds_.empty() && !was_hurried)
    round_at_ = std::min(round_at_, std::max(context_.now, rounds_.back().began + kLeastRoundGap));
}

// Relays allow a gateway one such extra round now and then.
void Gateway::tell_at_once() {
  if (context_.now < may_tell_at_) return;
  may_tell_at_ = context_.now + 3 * kHealthPeriod;
  round_at_ = context_.now;
}

void Gateway::set_archiving(bool archiving) {
  if (std::exchange(peers.archiving, archiving) == archiving) return;
  hurry_round();
  // Until they hear of it, devices send their records here in vain.
  if (!archiving && !rounds_.empty()) tell_at_once();
}

void Gateway::on_archive_changed() {
  ++peers.edition;
  hurry_round();
}

std::uint64_t Gateway::last_number() const {
  return std::max(outdone_, rounds_.empty() ? 0 : rounds_.back().number);
}

void Gateway::on_own_advert(const Advert& advert) {
  if (advert.round <= last_number() || !signer_of(advert, context_)) return;
  // An earlier start does not answer a round that has outbid it.
  if (outdone_ != 0 && last_number() > outdone_) cloned_until_ = context_.now + kClonedFor;
  outdone_ = advert.round;
  hurry_round();
}

Uptime Gateway::made_at(const Health& health, const Round& round) const {
  Nanos after = health.made * kReportUnit;
  if (health.status == Status::synchronized) {
    const auto era = era_of(health, context_.roster());
    if (!health.half_width || !round.own.half_width || round.own.status != Status::synchronized || !era ||
        era != era_of(round.own, context_.roster()))
      return round.began;
    constexpr Nanos kCycle = 256 * kReportUnit;
    // Each clock is inside its interval, and the two overlap.
    after =
        (after - round.date % kCycle + kCycle) % kCycle - 2 * (*health.half_width + *round.own.half_width);
  }
  return after < 0 || round.began + after > context_.now + kReportUnit
             ? round.began
             : std::min(round.began + after, context_.now);
}

void Gateway::date_rounds(Nanos date, const Health& own) {
  for (Round& round : rounds_) {
    if (round.own.status == Status::synchronized) continue;
    // Too late a date only makes news seem older.
    const Nanos ago = context_.now - round.began;
    round.date = date - ago + ago / 1000;
    round.own = own;
  }
}

void Gateway::on_health(const Packet& packet) {
  const ReportBundle bundle = ReportBundle::decode(packet.body);
  for (Round& round : rounds_) {
    if (static_cast<std::uint8_t>(round.number) != bundle.round) continue;
    round.depth = std::max<int>(round.depth, bundle.depth);
    read_reports(bundle.reports, [&](const Report& report) {
      if (context_.check_mac(report.device, covered_bytes(round.number, report.said), report.mac, UINT32_MAX))
        table.add(report.device, report.health, made_at(report.health, round));
    });
  }
}

void Gateway::greet_peers() {
  const std::vector<DeviceId> in_touch = peers.in_touch(true);
  std::erase_if(met_, [&](const auto& each) { return !contains(in_touch, each.first); });
  for (const DeviceId peer : in_touch) {
    const bool restarted = peers.take_restart(peer);
    if (met_.try_emplace(peer, context_.now).second || restarted) table.repeat_news(context_.self());
    if (restarted) table.repeat_news(peer);
  }
}

std::optional<Advert> Gateway::run(const std::function<Health()>& own, const std::function<Nanos()>& date) {
  if (context_.now >= share_at_) {
    share_at_ = context_.now + CablePeers::kPeriod;
    Health health = own();
    health.cloned = context_.now < cloned_until_;
    table.add(context_.self(), health, context_.now);
    if (health.status == Status::synchronized) date_rounds(date(), health);
    greet_peers();
    // Alarms wait for this news.
    if (peers.archiving && peers.side() != side_) tell_at_once();
    peers.tell_all(table.take_news());
  }
  return context_.now >= round_at_ ? std::optional(begin_round(date(), own())) : std::nullopt;
}

Advert Gateway::begin_round(Nanos date, const Health& own) {
  round_at_ = context_.now + kHealthPeriod;
  // By the time, so that a gateway that has restarted goes on from where it was.
  const std::uint64_t last = last_number();
  std::uint64_t number =
      std::max(last + 1, static_cast<std::uint64_t>(std::max<Nanos>(date, 0) / kRoundUnit));
  number += (number + last + 1) % 2;
  const int deepest = rounds_.empty() ? 0 : rounds_.back().depth;
  rounds_.remove_if([&](const Round& round) { return context_.now - round.began >= kHealthPeriod; });
  rounds_.push_back({number, context_.now, date, own});

  // Devices that do not hear this gateway may count on it too, and their own shares its edition.
  const bool failed = !peers.archiving && archive_faulty;
  if (!std::exchange(has_told_of_failure_, failed) && failed) ++peers.edition;
  Advert advert{.gateway = context_.self(),
                .round = number,
                .archiving = peers.archiving,
                .depth = deepest == 0 ? kUsualDepth
                                      : static_cast<std::uint8_t>(std::min<int>(deepest + 4, kUsualDepth)),
                .edition = peers.joint_edition()};
  if (peers.archiving) advert.missing = missing_.next_round(advert.edition);
  side_ = peers.archiving ? peers.side() : 0;
  const std::uint8_t side = failed && !peers.partner() ? 1 : side_;
  if (failed || side != 0) advert.later.push_back(failed ? 1 : 0);
  if (side != 0) advert.later.push_back(side);
  // The chain's start comes from a signature that is never shown, so nobody else can work it out.
  Writer secret;
  secret.raw(bytes_of("meshtime hop chain"));
  secret.varint(number);
  const Scheme& scheme = context_.roster().scheme();
  std::copy_n(scheme.digest(context_.sign(secret.view())).begin(), advert.link.size(), advert.link.begin());
  advert.signature = context_.sign(signed_bytes(advert, scheme));
  return advert;
}

MineReport Gateway::report(Uptime now) const {
  // Until a gateway's news is in, the silence of its devices shows nothing.
  std::vector<DeviceId> in_touch = peers.in_touch();
  std::erase_if(in_touch,
                [&](DeviceId peer) { return !met_.contains(peer) || now - met_.at(peer) < kNewsIsIn; });
  return {table.listening_for(now), peers.archiving, in_touch, table.list(now)};
}

}  // namespace meshtime::net
