#include "device/links/links.h"

#include <bit>
#include <cstdlib>

#include "common/base/codec.h"
#include "device/links/enclosure.h"
#include "device/wire/envelope.h"

namespace meshtime {
namespace {

// Beacons out of turn are rationed: this many at once, and one more after every so many rounds.
constexpr std::int64_t kMostSpare = 64;
constexpr std::int64_t kRoundsForSpare = 5;
constexpr std::uint64_t kRoundsBetweenBusy = 8;
constexpr std::size_t kBesidePayload = 64;  // Bytes: one datum's claims, and four short echoes.
constexpr std::size_t kDatumBytes = 17;
constexpr std::size_t kTruthBytes = 6;
constexpr std::size_t kAmpleBytes = 150;
constexpr std::int64_t kLongestBeaconFrames = 4;
// Each is sent at random within so many slots.
constexpr std::int64_t kHurrySlots = 4;
constexpr std::int64_t kCallSlots = 16;
constexpr std::int64_t kRoomSlots = 24;
constexpr std::int64_t kIntroductionSlots = 48;
constexpr std::size_t kSureEchoes = 7;
constexpr int kTurnsToCatchUp = 2;
constexpr Nanos kSlowSlot = 4 * kMillisecond;
constexpr DeviceId kLargeMine = 1000;
constexpr Nanos kOnTime = 500 * kMicrosecond;

bool is_vehicle(const Roster& roster, DeviceId device) {
  return roster.entry(device).value_or(RosterEntry{}).vehicle;
}

// Known only to the holder of the key, and new at every start.
SharedKey nonce_key(const KeyPair& key, BootId boot, const Scheme& scheme) {
  Writer secret;
  secret.raw(bytes_of("meshtime beacon nonce"));
  secret.raw(key.seed);
  secret.word(boot);
  const Digest digest = scheme.digest(secret.view());
  return Reader(digest).array<sizeof(SharedKey)>();
}

}  // namespace

Links::Links(Member self, RosterPtr roster, const KeyPair& key, Counter now, std::uint64_t seed)
    : self_(self),
      vehicle_(is_vehicle(*roster, self.device)),
      rules_(roster->rules()),
      pace_(rules_),
      budget_(rules_),
      random_(seed),
      nonce_key_(nonce_key(key, self.boot, roster->scheme())),
      contacts_({self.device, std::move(roster), key, pace_}, vehicle_, random_.next()),
      neighbourhood_(vehicle_, rules_),
      sweep_(self.device, rules_, vehicle_, random_.next()),
      writer_(pace_.format),
      clock_{now.ns, random_.below(pace_.period)},
      last_round_(now),
      last_turn_(now - pace_.period / 2),
      turn_(next_turn(now)),
      spare_(kMostSpare * kRoundsForSpare) {}

Neighbour* Links::receive(ByteView message, Arrival arrival, bool& roster_doubt) {
  // The frame that was timed must hold bytes of this beacon that nobody could know beforehand. Of several
  // frames that is the first, so the message must begin with the nonce, and is never an envelope.
  const ByteView body = arrival.in_fragments ? message : open_envelope(message).own;
  const Roster& roster = *contacts_.self().roster;
  const auto outline = outline_of(body, self_.device, pace_.format);
  if (!outline || (arrival.in_fragments && !outline->has_nonce)) return nullptr;
  const Counter now = arrival.counter;
  Contact* contact = contacts_.admit(outline->device, now);
  if (contact == nullptr) {
    roster_doubt = roster_doubt || outline->device >= roster.size();
    return nullptr;
  }
  const Opened opened = contacts_.receive(*contact, body, *outline, arrival, neighbourhood_.sent(), scratch_);
  if (opened == Opened::unproven && outline->entry && !contact->proven(pace_, now)) roster_doubt = true;
  if (contact->heard() == now && (opened == Opened::sound || !contact->deceived(now))) {
    const Counter began = now - rules_.ratings.floor(arrival.frame_bytes);
    contact->rhythm.observe(outline->timing, began, clock_, pace_);
    replan_ = true;  // It need not be waited for any longer.
    if (Neighbour* known = neighbourhood_.find(outline->device);
        known != nullptr && !known->vehicle && outline->timing.slot != kNoSlot) {
      known->slot = outline->timing.slot;
      known->slot_heard = now;
    }
  }
  if (opened == Opened::absurd) neighbourhood_.receive_absurd(outline->device, body, now);
  if (opened != Opened::sound) return nullptr;
  // News must be heard from two, and the second may have to wait for the air until the window has closed.
  if (arrival.in_fragments && !outline->timing.in_turn) stay_awake(now + pace_.period / 2, now);
  return neighbourhood_.receive(scratch_, outline->tags, body, arrival, roster);
}

Neighbour* Links::receive_enclosed(ByteView message, const Neighbour& carrier, Counter now) {
  const ByteView body = open_envelope(message).enclosed;
  if (body.empty() || vehicle_ || carrier.vehicle) return nullptr;
  const auto outline = outline_of(body, self_.device, pace_.format);
  Contact* contact = outline ? contacts_.find(outline->device) : nullptr;
  if (!outline || contact == nullptr || contact->moves() ||
      !contact->receive_enclosed(body, *outline, neighbourhood_.sent(), contacts_.self(), now, scratch_))
    return nullptr;
  return neighbourhood_.receive_enclosed(scratch_, outline->tags, body, now);
}

void Links::on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes) {
  neighbourhood_.sent().on_sent(token, sent, frame_bytes);
}

void Links::set_credentials(RosterPtr roster, const KeyPair& key) {
  neighbourhood_.drop_revoked(*roster);
  contacts_.set_credentials(std::move(roster), key);
}

// Until rates are known, every moment between two claims is costly, so a young survey keeps to the present.
// An older one surveys the instant of an earlier turn, as the echoes of that beacon are now in.
Nanos Links::survey_instant(Counter now, bool young) const {
  const Counter turn = now < turn_ ? last_turn_ : now;
  const Counter oldest = turn - pace_.claim_lag * pace_.period - pace_.period * 3 / 2;
  std::optional<Counter> instant;
  for (std::size_t back = 0; back < kEchoReach && !young; ++back) {
    const SentBeacon& beacon = neighbourhood_.sent().back(back);
    if (!beacon.in_turn || !beacon.at || *beacon.at >= turn || now - *beacon.at >= pace_.silence) continue;
    if (!instant || *beacon.at > oldest) instant = beacon.at;
  }
  return divide_down(instant.value_or(now).ns, kTimeUnit) * kTimeUnit;
}

Windows Links::windows(Counter now) const {
  return {contacts_, clock_, vehicle_ ? kNoSlot : sweep_.slot(), now};
}

Counter Links::next_turn(Counter now) const {
  const Counter soonest = std::max(now + pace_.slot, last_turn_ + pace_.period / (vehicle_ ? 3 : 2));
  const Counter turn = next_phase(clock_, sweep_.slot() * pace_.slot, pace_.period, soonest);
  if (!vehicle_) return turn;
  const Windows around = windows(now);
  const auto sleepers = around.sleepers_clock();
  if (!sleepers) return turn;
  // Vehicles must not all want the first windows after the sweep, and votes go first.
  const Nanos scatter =
      static_cast<Nanos>(mix(self_.boot + static_cast<std::uint64_t>(now.ns)) >> 1U) % (pace_.period / 2);
  return around.next_window(*sleepers, turn + scatter, pace_.slot) + Windows::kSpread;
}

void Links::follow(const std::optional<Trend>& course, Counter now) {
  if (!course) return;
  const Nanos jump = centred(course->at(now.ns) - clock_.at(now.ns), pace_.period);
  if (sleep_ && std::abs(jump) > pace_.lateness / 8) sleep_->unsettle(now);
  clock_ = *course;
}

BeaconTiming Links::timing(Counter now) const {
  if (vehicle_) return {};
  const bool in_turn = now >= turn_;
  const Nanos phase = remainder_of(clock_.at(now.ns), pace_.period);
  const Nanos late = centred(phase - sweep_.slot() * pace_.slot, pace_.period);
  return {.slot = sweep_.slot(),
          .phase = in_turn && late > -kOnTime / 4 && late < kOnTime ? std::nullopt : std::optional(phase),
          .in_turn = in_turn,
          .sleeps = sleep_ && sleep_->sleeps()};
}

// Each neighbour needs the timestamp of the last beacon that it opened, and may have lost the one that had
// it.
void Links::fill_timestamps(Beacon& beacon) const {
  const bool roomy = pace_.format.frame_bytes > 2 * kBesidePayload + beacon.payload.size();
  std::uint32_t wanted = roomy ? 3 : 0;
  for (const Echo& echo : std::span(beacon.echoes).first(std::min(beacon.echoes.size(), kSureEchoes))) {
    const std::uint32_t served = contacts_.find(echo.device)->served();
    wanted |= served & (~served + 1);
  }
  for (std::size_t back = 0; back < beacon.sent.size(); ++back) {
    const auto& at = neighbourhood_.sent().back(back).at;
    if (!at) continue;
    const bool free = divide_down(at->ns, kTimeUnit) * kTimeUnit == beacon.claim.at;
    if (free || (wanted >> back & 1U) != 0) beacon.sent[back] = at->ns;
  }
}

Beacon Links::compose(const Speech& speech, Counter now) {
  Beacon beacon{.claim = speech.claim,
                .sequence = neighbourhood_.sent().latest() + 1,
                .timing = timing(now),
                .depth = sweep_.depth(),
                .depth_in_former = speech.claim.former && speech.claim.former->group == speech.sweep_group,
                .leans = speech.leans,
                .payload = speech.payload};
  beacon.claim.device = self_.device;
  beacon.claim.boot = self_.boot;
  Writer sequence;
  sequence.word(beacon.sequence);
  beacon.nonce = contacts_.self().roster->scheme().mac(nonce_key_, sequence.view());
  const std::pair busy(sweep_.slot(), sweep_.busy(neighbourhood_, now));
  if (std::exchange(told_busy_, busy) != busy) busy_repeats_ = 2;
  if (!vehicle_ && beacon.timing.in_turn && !is_long(beacon.payload) &&
      (busy_repeats_-- > 0 || (beacon.sequence + self_.device) % kRoundsBetweenBusy == 0))
    beacon.busy = busy.second;
  if (!vehicle_) beacon.ousted = sweep_.ousted(neighbourhood_, now);
  busy_repeats_ = std::max(busy_repeats_, 0);
  if (beacon.timing.in_turn && !is_long(beacon.payload))
    beacon.named = neighbourhood_.name_next(pace_.slow ? kNamedPerBeacon : 1, now);
  contacts_.choose_echoes(beacon, speech.audience, neighbourhood_, now);
  fill_timestamps(beacon);
  return beacon;
}

Message Links::utter(const Speech& speech, bool in_turn, Counter now) {
  const Scheme& scheme = contacts_.self().roster->scheme();
  Beacon beacon = compose(speech, now);
  if (editor_) editor_(beacon);
  const std::size_t wanted_echoes = beacon.echoes.size();
  Bytes body = writer_.seal(beacon, scheme);
  if (in_turn)
    catching_up_ = is_long(beacon.payload) && beacon.echoes.size() < wanted_echoes
                       ? kTurnsToCatchUp
                       : std::max(catching_up_ - 1, 0);
  neighbourhood_.on_spoken(name_of(body, scheme), in_turn);
  contacts_.on_spoken(beacon, in_turn, now);
  if (in_turn && !vehicle_ && body.size() + kEnvelopeBytes < pace_.envelope_bytes) {
    const std::size_t room = std::min(pace_.envelope_bytes - body.size() - kEnvelopeBytes, kLongestEnclosed);
    const ByteView enclosed = choose_enclosure(neighbourhood_, sweep_.depth(), room, pace_, now);
    if (!enclosed.empty()) body = encode_envelope({enclosed, body});
  }
  budget_.spend(body.size(), now);
  return {MessageKind::beacon, std::move(body), token_of(beacon.sequence)};
}

bool Links::skips_turn(const Speech& speech, Counter now) {
  // Among sleepers a vehicle's beacon takes a shared window, so one that is in touch speaks every other
  // round.
  const std::uint64_t next = neighbourhood_.sent().latest() + 1;
  if (vehicle_) {
    return skipped_ = !skipped_ && among_sleepers(now) && contacts_.established(next, now) &&
                      contacts_.to_introduce(next, now).empty();
  }
  const std::int64_t round =
      divide_down(clock_.at(now.ns) - sweep_.slot() * pace_.slot + pace_.period / 2, pace_.period);
  // The budget is a mean. In a large mine few devices carry votes, and all the others depend on their
  // beacons.
  return speech.calm && contacts_.self().roster->size() < kLargeMine && budget_.skips_turn(round, now);
}

void Links::speak(const Speech& speech, Counter now, std::vector<Message>& out) {
  const bool in_turn = now >= turn_;
  follow(speech.course, now);
  const GroupId followed = speech.claim.followed ? speech.claim.followed->group : 0;
  const bool regrouped = std::exchange(followed_, followed) != followed;
  if (regrouped && sleep_) sleep_->unsettle(now);
  const std::int64_t last_slot = sweep_.slot();
  // A new slot must be announced when all are listening, unless the device has just changed its group.
  if (in_turn || regrouped)
    sweep_.update(neighbourhood_,
                  {speech.sweep_group, speech.member, contacts_.unheard(now), among_sleepers(now)}, now);
  // Slots move in waves, and a neighbour whose word of it was lost would not be heard again.
  if (sleep_ && sweep_.slot() != last_slot && sweep_.depth() != kUnknownDepth)
    sleep_->stay_awake(now + 4 * pace_.period);
  if (sleep_)
    sleep_->review(contacts_, windows(now),
                   speech.sweep_group != 0 && (sweep_.depth() != kUnknownDepth || speech.claim.former), now);

  // Others may have told the news meanwhile.
  const bool needless =
      !in_turn && only_for_news_ && !regrouped && speech.audience.empty() && !is_long(speech.payload);
  if (needless) spare_ += kRoundsForSpare;
  if (in_turn ? !skips_turn(speech, now) : !needless) out.push_back(utter(speech, in_turn, now));

  last_round_ = now;
  if (in_turn) last_turn_ = now;
  spare_ = std::min(spare_ + (in_turn ? 1 : 0), kMostSpare * kRoundsForSpare);
  turn_ = next_turn(now);
  out_of_turn_ = Counter::never();
  replan_ = true;
  // A sleeper that does not know when this device speaks can only be reached in its windows.
  if (const Contact* missed = in_turn && !vehicle_ ? contacts_.sleeper_to_call() : nullptr)
    speak_out_of_turn(windows(now).clock_of(*missed), kCallSlots, now);
  if (const auto owed = contacts_.owed_introduction(); in_turn && owed != Contacts::Owed::nothing)
    speak_out_of_turn(owed == Contacts::Owed::to_a_sleeper ? clock_for_news(now) : std::nullopt,
                      kIntroductionSlots, now);
}

void Links::speak_out_of_turn(const std::optional<RoundClock>& sleepers, std::int64_t within_slots,
                              Counter now) {
  only_for_news_ = false;
  if (spare_ < kRoundsForSpare || out_of_turn_ != Counter::never()) return;
  const Windows around = windows(now);
  const Nanos air = kLongestBeaconFrames * pace_.slot;
  // Neighbours often have the same news at the same moment, and wait for the same sweep to pass.
  const Counter clear = around.next_clear(std::max(now + pace_.slot, last_round_ + pace_.period / 8), air);
  const Counter soon = clear + random_.below(std::min(within_slots * pace_.slot, pace_.period / 2));
  const Counter when = sleepers ? around.next_window(*sleepers, soon, air) : around.next_clear(soon, air);
  if (when >= turn_) return;
  out_of_turn_ = when;
  replan_ = true;
  spare_ -= kRoundsForSpare;
}

std::optional<RoundClock> Links::clock_for_news(Counter now) const {
  const Windows around = windows(now);
  const Contact* left_behind = around.sleeper_out_of_step();
  return left_behind != nullptr ? around.clock_of(*left_behind) : around.sleepers_clock();
}

void Links::tell_within(std::int64_t slots, Counter now) {
  if (out_of_turn_ != Counter::never()) return;
  speak_out_of_turn(clock_for_news(now), slots, now);
  only_for_news_ = true;
}

void Links::hurry(Counter now) { tell_within(kHurrySlots, now); }

void Links::ask_for_room(Counter now) { tell_within(kRoomSlots, now); }

void Links::restart_timers(Counter now) {
  last_round_ = last_turn_ = turn_ = now;
  out_of_turn_ = Counter::never();
  contacts_.clear();
  if (sleep_) allow_sleep(now);
}

Room Links::room(const Claim& claim, Counter now) const {
  const std::size_t frame = pace_.format.frame_bytes;
  const std::size_t used =
      kBesidePayload + (claim.former ? kDatumBytes : 0) + (claim.truth ? kTruthBytes : 0);
  const std::size_t bytes = frame - std::min(frame, used);
  const bool ample = bytes >= kAmpleBytes;
  const bool more_to_spare = !ample && spare_ > kMostSpare / 4 * kRoundsForSpare;
  if (now < turn_)
    return {.bytes = kMaxPayloadBytes, .ample = ample, .more_to_spare = more_to_spare, .out_of_turn = true};
  return {std::min(bytes, kMaxPayloadBytes), ample, catching_up_ > 0, more_to_spare};
}

// A vehicle meets a new neighbour every few seconds, and has an engine.
void Links::allow_sleep(Counter now) {
  if (!vehicle_) sleep_.emplace(rules_, now, random_.next());
  replan_ = true;
}

void Links::stay_awake(Counter until, Counter now) {
  if (sleep_ && until > now && sleep_->stay_awake(until)) replan_ = true;
}

void Links::listen_for_records(Counter until, Counter now) {
  if (sleep_ && sleep_->listen_for_records(until, now)) replan_ = true;
}

std::optional<ListeningPlan> Links::take_plan(Counter now) {
  if (!sleep_ || !std::exchange(replan_, false)) return std::nullopt;
  return sleep_->plan(contacts_, windows(now), clock_, next_round(), now);
}

std::vector<std::pair<DeviceId, Counter>> Links::overheard() const {
  std::vector<std::pair<DeviceId, Counter>> heard;
  heard.reserve(contacts_.all().size());
  for (const auto& contact : contacts_.all()) heard.emplace_back(contact->device(), contact->heard());
  return heard;
}

std::optional<Counter> Links::call_time(DeviceId neighbour, Counter now, Nanos air) const {
  const Windows around = windows(now);
  const Contact* contact = contacts_.find(neighbour);
  std::optional<RoundClock> clock;
  if (contact == nullptr || !around.is_expected(*contact)) {
    clock = around.sleepers_clock();
  } else if (contact->rhythm.sleeps()) {
    clock = around.clock_of(*contact);
  }
  return clock ? std::optional(around.next_call(neighbour, *clock, now, air)) : std::nullopt;
}

std::optional<Counter> Links::send_time(Counter now, Nanos air, Way way) const {
  const Windows around = windows(now);
  const auto sleepers = around.sleepers_clock();
  // On a fast radio a beacon loses little by waiting, and a stamp would lose much.
  if (!sleepers && pace_.slot < kSlowSlot) return std::nullopt;
  if (way == Way::to_those_awake || !sleepers) return around.next_clear(now, air);
  const Counter window = around.next_window(*sleepers, now, air);
  return window > now && way == Way::late_in_window ? window + Windows::kSpread : window;
}

}  // namespace meshtime
