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
      saved_(in_use_.roster),
      read_(saved_->version()) {
  load();
}

void Membership::on_message(ByteView body, Counter now, bool from_outsider) {
  const std::uint32_t before = roster()->version();
  if (const auto behind = spreader_.on_message(body, clock_.read(now))) on_neighbour_behind(*behind);
  if (census_.on_message(body, *roster(), clock_.now(), from_outsider)) spreader_.share_rivals(clock_.now());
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
  if (Problem problem = spreader_.take(updates, clock_.read(now))) return problem;
  settle();
  for (const Histories::Held& rival : spreader_.histories().rivals()) {
    const ByteView last = rival.roster->section(rival.roster->version());
    if (updates.size() >= last.size() && std::ranges::equal(updates.last(last.size()), last))
      return Problem("this device holds another branch of the roster: see `meshtime roster merge`");
  }
  return {};
}

std::optional<std::uint32_t> Membership::fork() const {
  const std::span rivals = spreader_.histories().rivals();
  if (rivals.empty()) return std::nullopt;
  return last_shared_version(*roster(), *rivals.front().roster) + 1;
}

RosterPtr Membership::rival() const {
  const std::span rivals = spreader_.histories().rivals();
  const auto whole = std::ranges::find_if(rivals, &Histories::Held::whole);
  return whole == rivals.end() ? nullptr : whole->roster;
}

Checked<CensusReport> Membership::census(ByteView call, Counter now) {
  const Uptime at = clock_.read(now);
  if (!call.empty() && !census_.on_message(call, *roster(), at))
    return Problem("the call is not a new one from this mine's authority");
  if (!call.empty()) spreader_.share_rivals(at);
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
  output_.disk.push_back({.token = kLoadToken, .reads = {{row_key(read_ + 1), row_key(~0U), kRowsAtOnce}}});
}

bool Membership::restore(const std::vector<Row>& rows) {
  Writer updates;
  std::uint32_t last = read_;
  std::size_t taken = 0;
  for (const Row& row : rows) {
    const auto version = Reader(ByteView(row.key).subspan(1)).word<std::uint32_t>();
    if (version > std::max(last, roster()->version()) + 1) break;
    updates.raw(row.value);
    last = version;
    ++taken;
  }
  if (spreader_.take(updates.view(), clock_.now())) {
    // They may be of a merge, which began before the end of the roster that it was started with. Otherwise
    // neighbours will send sound copies, which overwrite these.
    return std::exchange(read_, roster_format::kFirstVersion) > roster_format::kFirstVersion &&
           !std::exchange(rereading_, true);
  }
  saved_ = roster();
  read_ = last;
  return taken == kRowsAtOnce;
}

void Membership::save() {
  if (saved_->head() == roster()->head()) return;
  const std::uint32_t shared = last_shared_version(*saved_, *roster());
  saving_ = roster()->at_version(std::min(roster()->version(), shared + kRowsAtOnce));
  DiskRequest request{.token = kSaveToken};
  for (std::uint32_t version = shared + 1; version <= saving_->version(); ++version) {
    const ByteView update = roster()->section(version);
    request.puts.push_back({row_key(version), {update.begin(), update.end()}});
  }
  disk_busy_ = true;
  output_.disk.push_back(std::move(request));
}

void Membership::choose_key() {
  const Uptime now = clock_.now();
  // A merge may have given its key another number.
  const PublicKey& key = in_use_.key.public_key;
  const DeviceId holder =
      is_live(*roster(), device_, key) ? device_ : roster()->holder(key).value_or(device_);
  if (holder != device_) {
    in_use_.renumbered = device_ = holder;
    census_ = Census(device_, mix(device_));
  }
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
