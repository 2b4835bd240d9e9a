#include "host/daemon/past_readings.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>

#include "device/evidence/part.h"
#include "host/os/folder.h"

namespace meshtime {
namespace {

constexpr std::size_t kSlots = kHistory / PastReadings::kGap;
constexpr std::size_t kSlotBytes = 1024;
constexpr std::string_view kSuffix = "-past";
// The windows of the proof have this to spare.
constexpr Nanos kPresentServes = 2 * kSecond;
constexpr unsigned kHasTimes = 1;
constexpr unsigned kHasChip = 2;
constexpr unsigned kHasPresent = 4;

using Moment = PastReadings::Moment;

Bytes encode(const Moment& moment) {
  Writer body;
  body.word(moment.boot);
  body.word(moment.clock.name);
  body.zigzag(moment.clock.origin);
  body.varint(moment.era);
  body.zigzag(moment.at.ns);
  body.varint((moment.times ? kHasTimes : 0) | (moment.chip_lead ? kHasChip : 0) |
              (moment.present_parts.empty() ? 0 : kHasPresent));
  if (moment.times) {
    body.zigzag(moment.times->earliest.ns);
    body.zigzag(moment.times->latest.ns);
  }
  if (moment.chip_lead) body.zigzag(*moment.chip_lead);
  if (!moment.present_parts.empty()) body.varint(moment.present_parts.size());
  // One that serves later too is written as its place there, from 1.
  for (const Bytes& part : moment.present_parts) {
    const auto same = std::ranges::find(moment.parts, part);
    body.varint(same != moment.parts.end() ? static_cast<std::uint64_t>(same - moment.parts.begin()) + 1 : 0);
    if (same == moment.parts.end()) body.sized(part);
  }
  for (const Bytes& part : moment.parts) body.sized(part);
  Writer out;
  out.sized(body.view());
  out.raw(sha256(body.view()));
  return out.take();
}

// The digest shows a slot that was being written as its daemon was killed.
std::optional<Moment> decode(ByteView slot) {
  Reader outer(slot);
  const ByteView body = outer.sized();
  if (body.empty() || !std::ranges::equal(outer.raw(sizeof(Digest)), sha256(body))) return std::nullopt;
  Reader in(body);
  Moment moment{in.word<BootId>(),
                {in.word<std::uint64_t>(), in.zigzag(kMaxTime)},
                static_cast<std::uint32_t>(in.varint(UINT32_MAX)),
                {in.zigzag(kMaxCounter)}};
  const std::uint64_t flags = in.varint(kHasTimes | kHasChip | kHasPresent);
  if ((flags & kHasTimes) != 0) moment.times = {{in.zigzag(kMaxTime)}, {in.zigzag(kMaxTime)}};
  if ((flags & kHasChip) != 0) moment.chip_lead = in.zigzag(kMaxTime);
  const auto read_into = [&](std::vector<Bytes>& parts, bool is_there) {
    const ByteView part = is_there ? in.sized() : ByteView();
    parts.emplace_back(part.begin(), part.end());
  };
  std::vector<std::uint64_t> places((flags & kHasPresent) != 0 ? in.varint(kSlotBytes) : 0);
  for (std::uint64_t& place : places) read_into(moment.present_parts, (place = in.varint()) == 0);
  while (!in.rest().empty()) read_into(moment.parts, true);
  for (std::size_t n = 0; n < places.size(); ++n) {
    if (places[n] > moment.parts.size()) return std::nullopt;
    if (places[n] > 0) moment.present_parts[n] = moment.parts[places[n] - 1];
  }
  return in.done() ? std::optional(std::move(moment)) : std::nullopt;
}

std::pair<BootId, Counter> order_of(const Moment& moment) { return {moment.boot, moment.at}; }

/// The same part, for a counter that reads `shift` more.
std::optional<Bytes> shifted(const Bytes& bytes, Nanos shift, const Roster& roster) {
  const PartPtr part = read_part(bytes, roster).value;
  if (!part) return std::nullopt;
  if (const auto* mark = std::get_if<Mark>(&part->content))
    return encode_part(Mark{mark->at + shift, mark->bounds});
  const auto* held = std::get_if<BearingPart>(&part->content);
  if (held == nullptr) return bytes;
  Bearing bearing = held->bearing;
  bearing.at += shift;
  if (bearing.shift) *bearing.shift -= shift;
  for (auto& baseline : bearing.baselines) {
    if (baseline) baseline->x += shift;
  }
  return encode_part(held->role, bearing);
}

bool bounds_true_time(const Bytes& bytes, const Roster& roster) {
  const PartPtr part = read_part(bytes, roster).value;
  const auto* held = part ? std::get_if<BearingPart>(&part->content) : nullptr;
  return held != nullptr && held->role == Role::truth;
}

std::optional<std::pair<Answer, Evidence>> answer_by(std::span<const Bytes> kept_parts, Nanos shift,
                                                     bool same_era, Reading reading, const Roster& roster) {
  Evidence evidence;
  std::vector<PartPtr> parts;
  for (const Bytes& kept : kept_parts) {
    if (!same_era && !bounds_true_time(kept, roster)) continue;
    auto bytes = shifted(kept, shift, roster);
    if (!bytes || !parts.emplace_back(read_part(*bytes, roster).value)) return std::nullopt;
    evidence.push_back(std::make_shared<const Bytes>(std::move(*bytes)));
  }
  const auto [answer, problem] = answer_from(parts, reading, roster);
  if (problem || (!same_era && !answer.true_interval)) return std::nullopt;
  return std::pair(answer, std::move(evidence));
}

bool is_better(const Answer& one, const Answer& other) {
  const auto widths = [](const Answer& answer) {
    return std::pair(answer.interval ? answer.interval->width() : kMaxTime,
                     answer.group_interval ? answer.group_interval->width() : kMaxTime);
  };
  return widths(one) < widths(other);
}

/// Whether more or less time has passed between the two than the counter's `step` allows.
bool conflict(const Answer& then, const Answer& now, Nanos step, const Ratings& ratings) {
  const Nanos slack = drift(step, widening_rate(ratings)) + 2 * ratings.tick_ns;
  const auto apart = [&](const auto& was, const auto& is) {
    return was && is &&
           (was->latest + step + slack < is->earliest || is->latest < was->earliest + step - slack);
  };
  return apart(then.interval, now.interval) || apart(then.true_interval, now.true_interval) ||
         (then.group == now.group && apart(then.group_interval, now.group_interval));
}

// Joining each moment's time to the next one's keeps times in the order of their readings.
std::optional<MeshTime> time_at(Counter reading, const Moment& moment, const Moment* next) {
  if (!moment.times) return std::nullopt;
  const auto [from, expected] = *moment.times;
  if (next != nullptr && next->boot == moment.boot && next->times)
    return from + scale_down(next->times->earliest - from, reading - moment.at, next->at - moment.at);
  return from + scale_down(expected - from, reading - moment.at, PastReadings::kServes);
}

}  // namespace

PastReadings::PastReadings(const std::filesystem::path& file, CounterBase clock)
    : file_(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600)), clock_(clock) {
  struct stat status {};
  if (!file_ || fstat(file_.get(), &status) != 0) throw_errno("cannot open " + file.string());
  // Anyone can make files in memory, and the device signs what it finds in this one.
  errno = EACCES;
  if (!S_ISREG(status.st_mode) || status.st_uid != geteuid() || (status.st_mode & 077U) != 0 ||
      status.st_nlink != 1)
    throw_errno(file.string() + " is not this user's alone");
  Bytes slots(kSlots * kSlotBytes);
  if (pread(file_.get(), slots.data(), slots.size(), 0) < 0) throw_errno("cannot read " + file.string());
  for (std::size_t offset = 0; offset < slots.size(); offset += kSlotBytes) {
    auto moment = decode(ByteView(slots).subspan(offset, kSlotBytes));
    if (moment && moment->clock.name == clock.name) earlier_.push_back(std::move(*moment));
  }
  std::ranges::sort(earlier_, {}, order_of);
}

void PastReadings::keep(const Answer& now, const Answer& later, const Evidence& evidence,
                        std::optional<Nanos> chip_lead, const Evidence& present) {
  if (!later.interval && !later.group_interval && present.empty()) return;
  Moment moment{now.boot, clock_, now.era.number, now.counter, {}, chip_lead};
  if (now.time) moment.times = {*now.time, later.time.value_or(*now.time + kServes)};
  for (const SharedBytes& part : evidence) moment.parts.push_back(*part);
  for (const SharedBytes& part : present) moment.present_parts.push_back(*part);
  if (moment.present_parts == moment.parts || encode(moment).size() > kSlotBytes)
    moment.present_parts.clear();
  const Bytes slot = encode(moment);
  // Rounds can come close together, so one may take the place of the next.
  const Nanos due = (clock_.origin + now.counter.ns) / kGap;
  const Nanos turn = last_turn_ >= due ? due + 1 : due;
  // The first with a time must stay, as its readings would fall to one that has none.
  const bool is_first = last_kept_.first != moment.boot || last_had_time_ != moment.times.has_value();
  if (turn == last_turn_ && last_was_first_ && !is_first) return;
  last_was_first_ = is_first;
  last_had_time_ = moment.times.has_value();
  if (std::exchange(last_turn_, turn) == turn)
    std::erase_if(earlier_, [&](const Moment& old) { return order_of(old) == last_kept_; });
  last_kept_ = order_of(moment);
  const std::size_t place = static_cast<std::size_t>(turn) % kSlots;
  // A moment that is not kept leaves its readings to the ones before, or refused.
  if (slot.size() <= kSlotBytes)
    std::ignore = pwrite(file_.get(), slot.data(), slot.size(), static_cast<off_t>(place * kSlotBytes));
  // A new era is a new start in this same process.
  std::erase_if(earlier_, [&](const Moment& old) {
    return moment.at + clock_.origin > old.at + old.clock.origin + 2 * kHistory;
  });
  earlier_.insert(std::ranges::upper_bound(earlier_, order_of(moment), {}, order_of), moment);
}

void PastReadings::forget() {
  earlier_.clear();
  if (ftruncate(file_.get(), 0) != 0) file_ = {};
}

std::optional<std::pair<Answer, Evidence>> PastReadings::recall(BootId boot, Counter reading, Member self,
                                                                const Roster& roster, Counter now,
                                                                const Answer& present,
                                                                std::optional<Nanos> chip_lead,
                                                                Use use) const {
  const auto next = std::ranges::upper_bound(earlier_, std::pair(boot, reading), {}, order_of);
  if (next == earlier_.begin()) return std::nullopt;
  const auto moment = std::prev(next);
  // Its page gives captures for as long as a daemon hangs, and evidence holds for any later reading, ever
  // wider.
  if (moment->boot != boot || reading > moment->at + kHistory) return std::nullopt;
  const bool same_era = moment->era == roster.era().number;
  // It has the next era's roster, but still signs under the last one's.
  const auto winds_up = [&](const Moment& each) {
    return each.boot == self.boot && each.era != roster.era().number;
  };
  if (std::ranges::any_of(earlier_, winds_up)) return std::nullopt;
  const Nanos shift = moment->clock.origin - clock_.origin;
  const Counter at = reading + shift;
  if (at >= (shift == 0 ? now : Counter{}) || now - at > kHistory) return std::nullopt;
  const auto time =
      same_era ? time_at(reading, *moment, next == earlier_.end() ? nullptr : &*next) : std::nullopt;
  const bool moves = use == Use::record;
  const Reading moved{self.device, moves ? self.boot : boot, moves ? at : reading, time};
  std::optional<std::pair<Answer, Evidence>> found;
  for (const auto* parts : {&moment->present_parts, &moment->parts}) {
    const bool serves =
        !parts->empty() && (parts == &moment->parts || reading - moment->at <= kPresentServes);
    auto each = !serves ? std::nullopt : answer_by(*parts, moves ? shift : 0, same_era, moved, roster);
    if (each && (!found || is_better(each->first, found->first))) found = std::move(each);
  }
  if (!found) return std::nullopt;
  Answer& answer = found->first;
  // The host's clock may have stood still since, as in a paused virtual machine.
  const Nanos chip_slack = kSecond + drift(now - (moment->at + shift), kTimelinePpb);
  if (conflict(answer, present, now - at, roster.rules().ratings) ||
      (chip_lead && moment->chip_lead && *chip_lead - chip_slack > *moment->chip_lead))
    return std::nullopt;
  if (!same_era) answer.reason = Reason::starting;
  return found;
}

std::filesystem::path past_readings_of(const std::filesystem::path& folder) {
  std::filesystem::path file = spare_socket(folder);
  if (file.empty()) return file;
  const auto stale = std::filesystem::file_time_type::clock::now() - std::chrono::nanoseconds(2 * kHistory);
  std::error_code ignored;
  for (const auto& other : std::filesystem::directory_iterator(file.parent_path(), ignored)) {
    const std::string name = other.path().filename();
    struct stat status {};
    if (name.starts_with("meshtime-") && name.ends_with(kSuffix) &&
        lstat(other.path().c_str(), &status) == 0 && status.st_uid == geteuid() &&
        other.last_write_time(ignored) < stale)
      std::filesystem::remove(other.path(), ignored);
  }
  return file += kSuffix;
}

}  // namespace meshtime
