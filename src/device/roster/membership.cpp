#include "device/roster/membership.h"

#include "device/roster/format.h"
#include "device/roster/signed_roster.h"

namespace meshtime {
namespace {

constexpr std::uint64_t kLoadToken = Membership::kDiskToken;
constexpr std::uint64_t kSaveToken = Membership::kDiskToken | 1U;
constexpr std::uint32_t kRowsAtOnce = 512;
constexpr Nanos kRetryAfter = 30 * kSecond;
constexpr Nanos kReadAgainAfter = kSecond;

Bytes row_key(std::uint32_t version) {
  Writer out;
  out.byte(Membership::kDiskPrefix);
  out.word(version);
  return out.take();
}

}  // namespace

Membership::Membership(DeviceId device, Credentials start, std::uint64_t seed, Counter now)
    : device_(device),
      clock_(now),
      spreader_(start.roster, seed, clock_.now()),
      census_(device, mix(seed)),
      in_use_(std::move(start)),
      saved_(in_use_.roster->version()) {
  load();
}

void Membership::on_message(ByteView body, Counter now) {
  const std::uint32_t before = roster()->version();
  if (const auto behind = spreader_.on_message(body, clock_.read(now))) on_neighbour_behind(*behind);
  census_.on_message(body, *roster(), clock_.now());
  if (roster()->version() != before) settle();
}

// Only progress puts the new key off, as anybody can say that it is behind.
void Membership::on_neighbour_behind(std::uint32_t version) {
  census_.on_neighbour_behind(*roster(), clock_.now());
  if (!switch_at_.is_set() || version >= awaited_ || version <= caught_up_) return;
  caught_up_ = version;
  switch_at_ = clock_.now() + kKeyOverlap;
}

void Membership::on_disk(const DiskResult& result, Counter now) {
  clock_.read(now);
  const bool done = result.error.empty();
  disk_busy_ = false;
  if (result.token == kLoadToken) {
    if (done && !result.rows.empty() && restore(result.rows.front())) return load();
    // A read that failed does not show that there is no newer roster.
    loaded_ = done;
    retry_at_ = done ? Deadline() : clock_.now() + kReadAgainAfter;
  } else {
    saved_ = done ? saving_ : saved_;
    retry_at_ = done ? Deadline() : clock_.now() + kRetryAfter;
  }
  settle();
}

void Membership::on_timer(Counter now) {
  const Uptime at = clock_.read(now);
  spreader_.on_timer(at, output_.messages);
  census_.on_timer(in_use_, able_to_vote_, at, output_.messages);
  if (retry_at_.due(at) || switch_at_.due(at)) settle();
}

Problem Membership::offer(ByteView updates, Counter now) {
  clock_.read(now);
  if (Problem problem = take(updates)) return problem;
  settle();
  return {};
}

Problem Membership::take(ByteView updates) {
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
  spreader_.adopt(longer, clock_.now());
  return {};
}

Checked<CensusReport> Membership::census(ByteView call, Counter now) {
  const Uptime at = clock_.read(now);
  if (!call.empty() && !census_.on_message(call, *roster(), at))
    return Problem("the call is not a new one from this mine's authority");
  return census_.report(*roster(), at);
}

void Membership::add_key(const KeyPair& key, Counter now) {
  if (key.public_key == in_use_.key.public_key) return;
  next_key_ = key;
  clock_.read(now);
  settle();
}

Counter Membership::next_timer() const {
  return clock_.counter_at(
      std::min<Deadline>({spreader_.next_timer(), census_.next_timer(), switch_at_, retry_at_}));
}

void Membership::load() {
  disk_busy_ = true;
  output_.disk.push_back({.token = kLoadToken, .reads = {{row_key(saved_ + 1), row_key(~0U), kRowsAtOnce}}});
}

bool Membership::restore(const std::vector<Row>& rows) {
  Writer updates;
  std::uint32_t last = saved_;
  for (const Row& row : rows) {
    if (row.key != row_key(last + 1)) break;
    updates.raw(row.value);
    ++last;
  }
  if (take(updates.view())) return false;  // Neighbours will send sound copies, which overwrite these.
  const bool more = last - saved_ == kRowsAtOnce;
  saved_ = last;
  return more;
}

void Membership::save() {
  if (saved_ >= roster()->version()) return;
  saving_ = std::min(roster()->version(), saved_ + kRowsAtOnce);
  DiskRequest request{.token = kSaveToken};
  for (std::uint32_t version = saved_ + 1; version <= saving_; ++version) {
    const ByteView update = roster()->section(version);
    request.puts.push_back({row_key(version), {update.begin(), update.end()}});
  }
  disk_busy_ = true;
  output_.disk.push_back(std::move(request));
}

void Membership::choose_key() {
  const Uptime now = clock_.now();
  const bool old_live = is_live(*roster(), device_, in_use_.key.public_key);
  const bool next_live = next_key_ && is_live(*roster(), device_, next_key_->public_key);
  if (!next_live) switch_at_.clear();
  if (next_live && !switch_at_.is_set()) {
    switch_at_ = now + kKeyOverlap;
    awaited_ = roster()->version();
    caught_up_ = 0;
  }
  if (next_key_ && next_live && (!old_live || switch_at_.due(now))) {
    in_use_.key = *next_key_;
    next_key_.reset();
    switch_at_.clear();
  } else if (!old_live || in_use_.roster == roster()) {
    return;
  }
  in_use_.roster = roster();
  output_.credentials = in_use_;
}

void Membership::settle() {
  choose_key();
  if (retry_at_.due(clock_.now())) retry_at_.clear();
  if (!disk_busy_ && !retry_at_.is_set()) loaded_ ? save() : load();
}

}  // namespace meshtime
