#include "device/roster/spreader.h"

#include "device/roster/format.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kMessageFormat = 1;

enum class Body : std::uint8_t { announcement = 0, update = 1 };

constexpr int kEnoughAgreeing = 2;
/// After a start or a new version. A neighbour that hears only this device depends on these.
constexpr int kOwedAfterChange = 3;
constexpr std::size_t kMaxWanted = 8;
constexpr Nanos kLeastReplyDelay = 20 * kMillisecond;
constexpr Nanos kReplySpread = 200 * kMillisecond;
constexpr std::int64_t kQuietPerAirTime = 20;
constexpr Nanos kForkRemembered = 5 * Spreader::kLongestInterval;
constexpr std::size_t kMineTagBytes = 4;

/// Tells apart mines whose radios hear each other.
ByteView mine_tag(const Roster& roster) { return ByteView(roster.authority()).first(kMineTagBytes); }

Writer start_message(Body kind, const Roster& roster) {
  Writer out;
  out.byte(kMessageFormat);
  out.raw(mine_tag(roster));
  out.byte(static_cast<std::uint8_t>(kind));
  return out;
}

}  // namespace

Spreader::Spreader(RosterPtr roster, std::uint64_t seed, Uptime now)
    : roster_(std::move(roster)), random_(seed), owed_(kOwedAfterChange) {
  // A whole mine may start at once, and its first seconds belong to timekeeping.
  start_interval(4 * kShortestInterval, now);
}

std::optional<std::uint32_t> Spreader::on_message(ByteView body, Uptime now) {
  Reader in(body);
  const std::uint8_t format = in.byte();
  const auto tag = in.array<kMineTagBytes>();
  const auto kind = static_cast<Body>(in.byte());
  if (!in.ok() || format != kMessageFormat || !std::ranges::equal(tag, mine_tag(*roster_)))
    return std::nullopt;
  if (kind == Body::update) on_update(in.rest(), now);
  const auto version = static_cast<std::uint32_t>(in.varint(roster_format::kMaxVersion));
  const auto head = in.word<std::uint32_t>();
  if (kind != Body::announcement || !in.done() || version < roster_format::kFirstVersion) return std::nullopt;
  on_announcement(version, head, now);
  return version < roster_->version() ? std::optional(version) : std::nullopt;
}

void Spreader::on_announcement(std::uint32_t version, std::uint32_t head, Uptime now) {
  // No update would help it, so the two do not hurry each other.
  if (const RosterPtr held = roster_->at_version(version); held && head_tag(*held) != head)
    return want(version, now);
  // It may be of either history, so it is asked once, and no more.
  if (version > roster_->version() && fork(now)) return ask_soon(now);
  if (version == roster_->version()) {
    agreeing_ = std::min(agreeing_ + 1, kEnoughAgreeing);
    return;
  }
  if (interval_ > kShortestInterval) start_interval(kShortestInterval, now);
  if (version > roster_->version()) {
    highest_heard_ = version;
    return ask_soon(now);
  }
  want(version + 1, now);
}

void Spreader::want(std::uint32_t version, Uptime now) {
  if (version <= roster_format::kFirstVersion || std::ranges::count(wanted_, version) > 0) return;
  // Chance decides who is dropped and who is served, so that no one asker can shut the others out.
  if (wanted_.size() == kMaxWanted) wanted_.erase(wanted_.begin() + random_.below(kMaxWanted));
  wanted_.push_back(version);
  if (send_at_ == Uptime::never()) send_at_ = soon(std::max({now, quiet_until_, updates_.ready_at()}));
}

void Spreader::on_update(ByteView bytes, Uptime now) {
  // One that is malformed is as if lost.
  Reader in(bytes);
  const auto [update, unreadable] = roster_format::read_update(in);
  if (unreadable) return;
  const std::uint32_t version = update.version;
  const ByteView body = bytes.first(bytes.size() - in.rest().size());
  const auto signature = in.array<sizeof(Signature)>();
  const RosterPtr before = in.done() ? roster_->at_version(version - 1) : nullptr;
  if (!before) return;
  if (std::ranges::equal(roster_->section(version), bytes)) {
    std::erase(wanted_, version);
    return;
  }
  if (update.previous != before->head()) return want(version - 1, now);
  const auto key = update.change == roster_format::Change::successor ? before->spare() : before->signer();
  if (!key || !roster_->scheme().verify(*key, body, signature)) return;
  if (version > roster_->version()) {
    if (const auto [longer, problem] = roster_->extended(bytes); !problem) adopt(longer, now);
    return;
  }
  // The sender is shown this device's in turn, but not so often that the two never stop.
  if (fork_known_until_ - now < kForkRemembered - kLongestInterval / 2) want(version, now);
  fork_ = version;
  fork_known_until_ = now + kForkRemembered;
}

std::optional<std::uint32_t> Spreader::fork(Uptime now) const {
  return now < fork_known_until_ ? std::optional(fork_) : std::nullopt;
}

void Spreader::adopt(RosterPtr roster, Uptime now) {
  roster_ = std::move(roster);
  owed_ = kOwedAfterChange;
  announcements_.refund();
  const Uptime due = announce_at_;
  start_interval(kShortestInterval, now);
  announce_at_ = std::min(announce_at_, std::max(due, announcements_.ready_at()));
  if (highest_heard_ > roster_->version()) ask_soon(now);
}

void Spreader::on_doubt(Uptime now) {
  if (now < doubt_ignored_until_) return;
  const bool fresh = now - doubt_ignored_until_ > kLongestInterval;
  doubt_gap_ = fresh ? kShortestInterval : std::min(2 * doubt_gap_, kLongestInterval);
  doubt_ignored_until_ = now + doubt_gap_;
  ask_soon(now);
}

void Spreader::on_timer(Uptime now, std::vector<Message>& out) {
  if (now >= announce_at_) announce(now, out);
  if (now >= interval_ends_) start_interval(std::min(2 * interval_, kLongestInterval), now);
  if (now >= send_at_) send_update(now, out);
}

Uptime Spreader::next_timer() const { return std::min({announce_at_, interval_ends_, send_at_}); }

void Spreader::start_interval(Nanos length, Uptime now) {
  interval_ = length;
  agreeing_ = 0;
  announce_at_ = std::max(now + length / 2 + random_.below(length / 2), announcements_.ready_at());
  interval_ends_ = std::max(now + length, announce_at_);
}

void Spreader::ask_soon(Uptime now) {
  owed_ = std::max(owed_, 1);
  announce_at_ = std::min(announce_at_, soon(std::max(now, announcements_.ready_at())));
}

void Spreader::announce(Uptime now, std::vector<Message>& out) {
  announce_at_ = Uptime::never();
  if (owed_ == 0 && agreeing_ >= kEnoughAgreeing) return;
  owed_ = std::max(owed_ - 1, 0);
  Writer body = start_message(Body::announcement, *roster_);
  body.varint(roster_->version());
  body.word(head_tag(*roster_));
  out.push_back({MessageKind::roster, body.take()});
  announcements_.spend(now);
}

void Spreader::send_update(Uptime now, std::vector<Message>& out) {
  if (!wanted_.empty()) {
    const auto chosen = wanted_.begin() + random_.below(static_cast<std::int64_t>(wanted_.size()));
    Writer body = start_message(Body::update, *roster_);
    body.raw(roster_->section(*chosen));
    if (*chosen <= sent_through_) updates_.spend(now);
    sent_through_ = std::max(sent_through_, *chosen);
    wanted_.erase(chosen);
    quiet_until_ = now + kQuietPerAirTime * roster_->rules().ratings.air_time(body.view().size());
    out.push_back({MessageKind::roster, body.take()});
  }
  send_at_ = wanted_.empty() ? Uptime::never() : soon(std::max(quiet_until_, updates_.ready_at()));
}

Uptime Spreader::soon(Uptime now) { return now + kLeastReplyDelay + random_.below(kReplySpread); }

}  // namespace meshtime
