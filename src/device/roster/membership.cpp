#include "device/roster/membership.h"

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kLoadToken = Membership::kDiskToken;
constexpr std::uint64_t kSaveToken = Membership::kDiskToken | 1U;
constexpr std::uint32_t kRowsAtOnce = 512;
constexpr Nanos kRetryAfter = 30 * kSecond;

Bytes row_key(std::uint32_t version) {
  Writer out;
  out.byte(Membership::kDiskPrefix);
  out.word(version);
  return out.take();
}

}  // namespace

Membership::Membership(DeviceId device, Credentials start, std::uint64_t seed, Counter now)
    : device_(device),
      spreader_(start.roster, seed, now),
      census_(device, mix(seed)),
      in_use_(std::move(start)),
      saved_(in_use_.roster->version()) {
  load();
}

void Membership::on_message(ByteView body, Counter now) {
  const std::uint32_t before = roster()->version();
  spreader_.on_message(body, now);
  census_.on_message(body, *roster(), now);
  if (roster()->version() != before) settle(now);
}

void Membership::on_disk(const DiskResult& result, Counter now) {
  const bool done = result.error.empty();
  if (result.token == kLoadToken) {
    if (done && !result.rows.empty() && restore(result.rows.front(), now)) return load();
    loaded_ = true;
    disk_busy_ = false;
  } else {
    disk_busy_ = false;
    saved_ = done ? saving_ : saved_;
    retry_at_ = done ? Counter::never() : now + kRetryAfter;
  }
  settle(now);
}

void Membership::on_timer(Counter now) {
  spreader_.on_timer(now, output_.messages);
  census_.on_timer(in_use_, now, output_.messages);
  if (now >= retry_at_ || now >= switch_at_) settle(now);
}

Problem Membership::offer(ByteView updates, Counter now) {
  for (Reader in(updates); !in.rest().empty(); updates = in.rest()) {
    const auto [update, unreadable] = roster_format::read_update(in);
    if (unreadable) return unreadable;
    const std::uint32_t version = update.version;
    if (version > roster()->version()) break;
    in.raw(sizeof(Signature));
    const ByteView held = roster()->section(version);
    if (!std::equal(held.begin(), held.end(), updates.data(), in.rest().data())) {
      return Problem("this device holds a different roster version ", version);
    }
  }
  if (updates.empty()) return {};
  const auto [longer, problem] = roster()->extended(updates);
  if (problem) return problem;
  spreader_.adopt(longer, now);
  settle(now);
  return {};
}

Checked<CensusReport> Membership::census(ByteView call, Counter now) {
  if (!call.empty() && !census_.on_message(call, *roster(), now))
    return Problem("the call is not a new one from this mine's authority");
  return census_.report(*roster(), now);
}

void Membership::add_key(const KeyPair& key, Counter now) {
  if (key.public_key == in_use_.key.public_key) return;
  next_key_ = key;
  settle(now);
}

Counter Membership::next_timer() const {
  return std::min({spreader_.next_timer(), census_.next_timer(), switch_at_, retry_at_});
}

void Membership::load() {
  disk_busy_ = true;
  output_.disk.push_back({.token = kLoadToken, .reads = {{row_key(saved_ + 1), row_key(~0U), kRowsAtOnce}}});
}

bool Membership::restore(const std::vector<Row>& rows, Counter now) {
  Writer updates;
  std::uint32_t last = saved_;
  for (const Row& row : rows) {
    if (row.key != row_key(last + 1)) break;
    updates.raw(row.value);
    ++last;
  }
  if (offer(updates.view(), now)) return false;  // Neighbours will send sound copies, which overwrite these.
  const bool more = last - saved_ == kRowsAtOnce;
  saved_ = last;
  return more;
}

void Membership::save(Counter now) {
  if (now >= retry_at_) retry_at_ = Counter::never();
  if (disk_busy_ || retry_at_ != Counter::never() || saved_ >= roster()->version()) return;
  saving_ = std::min(roster()->version(), saved_ + kRowsAtOnce);
  DiskRequest request{.token = kSaveToken};
  for (std::uint32_t version = saved_ + 1; version <= saving_; ++version) {
    const ByteView update = roster()->section(version);
    request.puts.push_back({row_key(version), {update.begin(), update.end()}});
  }
  disk_busy_ = true;
  output_.disk.push_back(std::move(request));
}

void Membership::choose_key(Counter now) {
  const bool old_live = is_live(*roster(), device_, in_use_.key.public_key);
  const bool next_live = next_key_ && is_live(*roster(), device_, next_key_->public_key);
  switch_at_ = next_live ? std::min(switch_at_, now + kKeyOverlap) : Counter::never();
  if (next_key_ && next_live && (!old_live || now >= switch_at_)) {
    in_use_.key = *next_key_;
    next_key_.reset();
    switch_at_ = Counter::never();
  } else if (!old_live || in_use_.roster == roster()) {
    return;
  }
  in_use_.roster = roster();
  output_.credentials = in_use_;
}

void Membership::settle(Counter now) {
  choose_key(now);
  save(now);
}

}  // namespace meshtime
