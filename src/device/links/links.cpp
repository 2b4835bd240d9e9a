#include "device/links/links.h"

namespace meshtime {
namespace {

constexpr std::size_t kUsualRoom = 48;

bool is_vehicle(const Roster& roster, DeviceId device) {
  return roster.entry(device).value_or(RosterEntry{}).vehicle;
}

}  // namespace

Links::Links(Member self, RosterPtr roster, const KeyPair& key, Counter now, std::uint64_t seed)
    : self_(self),
      roster_(std::move(roster)),
      key_(key),
      pace_(roster_->rules()),
      random_(seed),
      neighbourhood_(self, is_vehicle(*roster_, self.device), roster_->rules()),
      sweep_(roster_->rules(), is_vehicle(*roster_, self.device), random_.next()),
      last_round_(now),
      next_round_(now + random_.below(pace_.period)) {}

Neighbour* Links::receive(ByteView body, Arrival arrival, bool& roster_doubt) {
  return neighbourhood_.receive(body, arrival, *roster_, roster_doubt);
}

void Links::on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes) {
  neighbourhood_.on_sent(token, sent, frame_bytes);
}

void Links::set_credentials(RosterPtr roster, const KeyPair& key) {
  roster_ = std::move(roster);
  key_ = key;
  neighbourhood_.drop_revoked(*roster_);
}

// Until rates are known, every moment between two claims is costly, so a young survey keeps to the present.
// An older one surveys the instant of an earlier beacon, as frames have since passed on both sides of it.
Nanos Links::survey_instant(Counter now, bool young) const {
  const auto sent = neighbourhood_.sent(pace_.slow ? 0 : 1);
  return sent && !young && now - *sent < pace_.silence ? sent->ns : now.ns;
}

void Links::speak(const Speech& speech, Counter now, std::vector<Message>& out) {
  sweep_.update(neighbourhood_, speech.sweep_group, speech.member, now);
  Beacon beacon{.statement = {speech.claim},
                .depth = sweep_.depth(),
                .slot = sweep_.slot(),
                .leans = speech.leans,
                .payload = speech.payload};
  beacon.statement.claim.device = self_.device;
  beacon.statement.claim.boot = self_.boot;
  neighbourhood_.fill_exchange(beacon, now);
  out.push_back({MessageKind::beacon, seal(beacon, key_, roster_->scheme()), token_of(beacon.sequence)});
  last_round_ = now;
  next_round_ = sweep_.next(now, speech.course);
}

void Links::hurry(Counter now) {
  const Nanos window = 6 * pace_.slot;
  next_round_ = std::min(next_round_,
                         std::max(now + window, last_round_ + pace_.period / 8) + random_.below(2 * window));
}

void Links::restart_timers(Counter now) { last_round_ = next_round_ = now; }

std::size_t Links::payload_room() const {
  return std::min(kUsualRoom, static_cast<std::size_t>(roster_->rules().ratings.max_frame_bytes) / 2);
}

}  // namespace meshtime
