#include "device/roster/spreader.h"

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kMessageFormat = 1;

/// The kinds between are the census's.
enum class Body : std::uint8_t { announcement = 0, update = 1, search = 5, found = 6 };

constexpr int kEnoughAgreeing = 2;
/// After a start or a new version. A neighbour that hears only this device depends on these.
constexpr int kOwedAfterChange = 3;
constexpr std::size_t kMaxWanted = 8;
constexpr Nanos kLeastReplyDelay = 20 * kMillisecond;
constexpr Nanos kReplySpread = 200 * kMillisecond;
constexpr std::int64_t kQuietPerAirTime = 20;
constexpr std::uint32_t kSearchedAtOnce = 16;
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

std::uint32_t read_version(Reader& in) {
  const auto version = static_cast<std::uint32_t>(in.varint(roster_format::kMaxVersion));
  if (version < roster_format::kFirstVersion) in.fail();
  return version;
}

}  // namespace

Spreader::Spreader(RosterPtr roster, std::uint64_t seed, Uptime now)
    : histories_(std::move(roster)), random_(seed), owed_(kOwedAfterChange) {
  // A whole mine may start at once, and its first seconds belong to timekeeping.
  start_interval(4 * kShortestInterval, now);
}

std::optional<std::uint32_t> Spreader::on_message(ByteView body, Uptime now) {
  Reader in(body);
  const std::uint8_t format = in.byte();
  const auto tag = in.array<kMineTagBytes>();
  const auto kind = static_cast<Body>(in.byte());
  if (!in.ok() || format != kMessageFormat || !std::ranges::equal(tag, mine_tag(*roster())))
    return std::nullopt;
  if (kind == Body::update) on_update(in.rest(), now);
  if (kind == Body::search || kind == Body::found) on_search(kind == Body::found, in, now);
  return kind == Body::announcement ? on_announcement(in, now) : std::nullopt;
}

std::optional<std::uint32_t> Spreader::on_announcement(Reader& in, Uptime now) {
  std::vector<Tip> tips{{read_version(in), in.word<std::uint32_t>()}};
  while (!in.rest().empty() && tips.size() <= Histories::kMaxRivals) {
    const Tip rival = tips.emplace_back(Tip{read_version(in), in.word<std::uint32_t>()});
    if (in.varint(1) == 1) histories_.on_whole(rival.version, rival.tag, {});
  }
  if (!in.done()) return std::nullopt;
  const Tip theirs = tips.front();
  histories_.on_whole(theirs.version, theirs.tag, now);

  bool differs = false;
  for (const Histories::Held& held : offered(now)) differs = serve(*held.roster, tips, now) || differs;
  for (const Tip& tip : std::span(tips).first(now < sharing_until_ ? tips.size() : 1)) {
    if (histories_.with_tag(tip.version, tip.tag)) continue;
    highest_heard_ = tip.version;
    if (interval_ > kShortestInterval) start_interval(kShortestInterval, now);
    ask_soon(now);
  }
  if (differs && interval_ > kShortestInterval) start_interval(kShortestInterval, now);
  if (!differs && theirs == Tip{roster()->version(), head_tag(*roster())})
    agreeing_ = std::min(agreeing_ + 1, kEnoughAgreeing);
  return theirs.version < roster()->version() ? std::optional(theirs.version) : std::nullopt;
}

std::span<const Histories::Held> Spreader::offered(Uptime now) const {
  return now < sharing_until_ ? histories_.all() : histories_.all().first(1);
}

bool Spreader::serve(const Roster& roster, std::span<const Tip> tips, Uptime now) {
  for (const Tip& tip : tips) {
    if (!has_tag(roster, tip.version, tip.tag)) continue;
    want(roster.at_version(tip.version + 1), now);
    return tip.version < roster.version();
  }
  if (const RosterPtr theirs = histories_.with_tag(tips.front().version, tips.front().tag)) {
    // So a merge needs no search, which a liar could drown.
    const RosterPtr first = roster.at_version(last_shared_version(roster, *theirs) + 1);
    if (first && !includes(*theirs, *first)) {
      want(first, now);
      if (tips.size() == 1) return true;
    }
  } else if (tips.front().version > roster.version()) {
    return false;  // It most likely follows from this one.
  }
  search(roster, roster_format::kFirstVersion, roster.version() - roster_format::kFirstVersion, now);
  return false;
}

void Spreader::search(const Roster& roster, std::uint32_t shared, std::uint32_t span, Uptime now) {
  if (span == 0 || shared >= roster.version()) return;
  const std::uint32_t step = (span + kSearchedAtOnce - 1) / kSearchedAtOnce;
  Writer out = start_message(Body::search, roster);
  out.word(head_tag(roster));
  out.varint(shared);
  out.varint(step);
  for (std::uint32_t version = shared + step; version <= std::min(shared + span, roster.version());
       version += step)
    out.word(head_tag(*roster.at_version(version)));
  say_soon(out.take(), now);
}

void Spreader::on_search(bool is_answer, Reader& in, Uptime now) {
  const auto branch = in.word<std::uint32_t>();
  std::uint32_t shared = read_version(in);
  const std::uint32_t step = read_version(in);
  if (!in.ok()) return;
  if (is_answer) {
    for (const Histories::Held& held : offered(now)) {
      if (head_tag(*held.roster) != branch) continue;
      step == 1 ? want(held.roster->at_version(shared + 1), now) : search(*held.roster, shared, step, now);
    }
    return;
  }
  const auto is_that = [&](const Histories::Held& held) { return head_tag(*held.roster) == branch; };
  if (std::ranges::any_of(histories_.all(), is_that)) return;
  while (!in.rest().empty() && histories_.with_tag(shared + step, in.word<std::uint32_t>())) shared += step;
  Writer out = start_message(Body::found, *roster());
  out.word(branch);
  out.varint(shared);
  out.varint(step);
  say_soon(out.take(), now);
}

void Spreader::say_soon(Bytes message, Uptime now) {
  // By chance, so that no one branch or asker shuts the others out.
  if (search_.empty() || random_.below(2) == 0) search_ = std::move(message);
  if (search_at_ == Uptime::never()) search_at_ = soon(std::max(now, announcements_.ready_at()));
}

void Spreader::want(const RosterPtr& through, Uptime now) {
  if (!through) return;
  const Tip update{through->version(), head_tag(*through)};
  if (std::ranges::count(wanted_, update) > 0) return;
  // Chance decides who is dropped and who is served, so that no one asker can shut the others out.
  if (wanted_.size() == kMaxWanted) wanted_.erase(wanted_.begin() + random_.below(kMaxWanted));
  wanted_.push_back(update);
  if (send_at_ == Uptime::never()) send_at_ = soon(std::max({now, quiet_until_, updates_.ready_at()}));
}

void Spreader::on_update(ByteView bytes, Uptime now) {
  Reader in(bytes);
  const std::uint32_t version = roster_format::read_update(in).value.version;
  if (in.rest().size() != sizeof(Signature)) return;
  for (const Histories::Held& held : histories_.all()) {
    if (!std::ranges::equal(held.roster->section(version), bytes)) continue;
    std::erase(wanted_, Tip{version, head_tag(*held.roster->at_version(version))});
    return;
  }
  (void)take(bytes, now);  // One that is refused is as if lost.
}

void Spreader::share_rivals(Uptime now) {
  sharing_until_ = now + kRivalsShared;
  if (!histories_.rivals().empty()) start_interval(kShortestInterval, now);
  on_doubt(now);
}

Problem Spreader::take(ByteView updates, Uptime now) {
  const auto [longer, problem] = histories_.take(updates, now);
  if (!longer) return problem;
  owed_ = kOwedAfterChange;
  announcements_.refund();
  const Uptime due = announce_at_;
  start_interval(kShortestInterval, now);
  announce_at_ = std::min(announce_at_, std::max(due, announcements_.ready_at()));
  if (highest_heard_ > longer->version()) ask_soon(now);
  return {};
}

void Spreader::on_doubt(Uptime now) {
  if (now < doubt_ignored_until_) return;
  const bool fresh = now - doubt_ignored_until_ > kLongestInterval;
  doubt_gap_ = fresh ? kShortestInterval : std::min(2 * doubt_gap_, kLongestInterval);
  doubt_ignored_until_ = now + doubt_gap_;
  ask_soon(now);
}

void Spreader::on_timer(Uptime now, std::vector<Message>& out) {
  if (now >= sharing_until_) histories_.forget_unheard(now);
  if (now >= search_at_) {
    search_at_ = Uptime::never();
    out.push_back({MessageKind::roster, std::exchange(search_, {})});
    announcements_.spend(now);
  }
  if (now >= announce_at_) announce(now, out);
  if (now >= interval_ends_) start_interval(std::min(2 * interval_, kLongestInterval), now);
  if (now >= send_at_) send_update(now, out);
}

Uptime Spreader::next_timer() const { return std::min({announce_at_, interval_ends_, send_at_, search_at_}); }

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
  // Beside another branch, those who agree may be out of its hearing.
  if (owed_ == 0 && agreeing_ >= kEnoughAgreeing && histories_.rivals().empty()) return;
  owed_ = std::max(owed_ - 1, 0);
  Writer body = start_message(Body::announcement, *roster());
  body.varint(roster()->version());
  body.word(head_tag(*roster()));
  for (const Histories::Held& rival : histories_.rivals()) {
    body.varint(rival.roster->version());
    body.word(head_tag(*rival.roster));
    body.byte(rival.whole ? 1 : 0);
  }
  out.push_back({MessageKind::roster, body.take()});
  announcements_.spend(now);
}

void Spreader::send_update(Uptime now, std::vector<Message>& out) {
  if (!wanted_.empty()) {
    const auto chosen = wanted_.begin() + random_.below(static_cast<std::int64_t>(wanted_.size()));
    const Tip update = *chosen;
    wanted_.erase(chosen);
    for (const Histories::Held& held : histories_.all()) {
      if (!has_tag(*held.roster, update.version, update.tag)) continue;
      Writer body = start_message(Body::update, *roster());
      body.raw(held.roster->section(update.version));
      if (update.version <= sent_through_) updates_.spend(now);
      sent_through_ = std::max(sent_through_, update.version);
      quiet_until_ = now + kQuietPerAirTime * roster()->rules().ratings.air_time(body.view().size());
      out.push_back({MessageKind::roster, body.take()});
      break;
    }
  }
  send_at_ = wanted_.empty() ? Uptime::never() : soon(std::max(quiet_until_, updates_.ready_at()));
}

Uptime Spreader::soon(Uptime now) { return now + kLeastReplyDelay + random_.below(kReplySpread); }

}  // namespace meshtime
