#include "device/timekeeper/timekeeper.h"

#include "device/timekeeper/allegiance.h"
#include "device/timekeeper/forecast.h"
#include "device/timekeeper/politics.h"
#include "device/timekeeper/speech.h"
#include "device/timekeeper/status.h"
#include "device/timekeeper/steering.h"

namespace meshtime {
namespace {

// Calls may come slightly out of order with the readings that they carry.
constexpr Nanos kJumpedBack = 100 * kMillisecond;

}  // namespace

class Timekeeper::Impl {
 public:
  Impl(Identity identity, Counter now, CalendarTime calendar)
      : state(std::move(identity), now, calendar), latest_(now), last_round_(now), trailed_(now.ns) {}

  void on_message(MessageKind kind, ByteView body, Arrival arrival, Counter now) {
    check_counter(now);
    bool joined = false;
    if (kind == MessageKind::beacon) {
      const Neighbour* sender = state.links.receive(body, arrival, state.output.roster_doubt);
      joined =
          sender != nullptr && sender->group() != state.allegiance.group && join_better_group(state, now);
    } else if (kind == MessageKind::certificate) {
      joined = on_gossip(state, body, now);
    } else if (kind == MessageKind::map && !state.vehicle) {
      if (const auto map = open_hop_map(body, state.roster()))
        state.landmarks.receive(*map, state.links.neighbourhood(), now);
    }
    if (joined) state.links.hurry(now);
    reschedule();
  }

  void on_timer(Counter now) {
    check_counter(now);
    if (now >= state.links.next_round()) round(now);
    if (now >= handover_) handover_ = Counter::never();
    std::vector<Message>& out = state.output.messages;
    state.council.poll(out, now);
    if (state.courier.next_timer(state.ledger) <= now &&
        state.courier.poll(state.ledger, place_of(state, now), state.roster(), out, now)) {
      choose_surveys(state, now);
    }
    if (const auto map = state.landmarks.poll(now)) {
      out.push_back({MessageKind::map, seal(*map, state.identity.key, state.roster().scheme())});
    }
    save();
    reschedule();
  }

  void on_saved(bool durable, Counter now) {
    const auto lead_s = std::exchange(state.saving_lead_s, std::nullopt);
    if (durable && lead_s) state.floor.on_saved(*lead_s);
    if (state.held_vote && state.held_vote->saving) {
      if (durable) release_vote(state, now);
      state.held_vote.reset();
    }
    if (!durable) {
      state.unsaved = true;
      retry_save_ = now + state.pace.silence;
    }
    reschedule();
  }

  [[nodiscard]] Counter next_timer() const { return next_timer_; }

  KeeperState state;

 private:
  void round(Counter now) {
    if (state.unwitnessed(now)) {
      forget_measurements(now);
      state.clock_unchecked = true;
    }
    if (state.links.neighbourhood().review(now)) on_own_clock_fault(now);
    // Old fixes and links hold only if this counter kept to its ratings since.
    if (state.links.neighbourhood().disputed(now)) {
      state.links.neighbourhood().forget_silent(now);
      state.surveyor.clear();
    }
    const bool young = now - state.allegiance.joined < 4 * state.pace.period;
    const Nanos at = state.links.survey_instant(now, young);
    std::vector<Source> sources = state.links.neighbourhood().sources(now);
    if (std::any_of(sources.begin(), sources.end(), [](const Source& each) { return each.fresh; }))
      state.witnessed = now;
    if (!state.distrusts_own_clock(now)) {
      choose_surveys(state, now);
      state.surveyor.update(sources, state.roster().has_anchors(), at, now);
      state.links.neighbourhood().heed(sources, state.roster(), now);
      if (state.surveyor.blames_own_clock()) on_own_clock_fault(now);
    }
    review_group(state, now);
    join_better_group(state, now);
    deliberate(state, now);
    remember_first_time(state, now);
    vote(state, now);

    const Filing* newest = state.ledger.newest(state.allegiance.group);
    state.landmarks.follow(newest != nullptr ? newest->certificate.charter.map : 0, state.roster(),
                           state.links.neighbourhood(), now);
    take_part_in_ensemble(state, now - last_round_, now);
    Choice choice = choose(state, now);
    if (clock_has_jumped(state, choice, now)) {
      on_own_clock_fault(now);
      choice = choose(state, now);
    }
    steer_clock(state, choice, now);
    speak(choice, at, now);
  }

  void speak(const Choice& choice, Nanos at, Counter now) {
    KeeperOutput& output = state.output;
    state.links.speak(make_speech(state, choice, at, now), now, output.messages);
    state.courier.repair(state.ledger, state.links.neighbourhood(), place_of(state, now), now);
    for (Accusation& accusation : state.links.neighbourhood().take_accusations())
      output.accusations.push_back(std::move(accusation));

    const Nanos settled = now.ns - state.pace.period * 3 / 2;
    if (settled > trailed_) {
      auto trail = make_trail(state, trailed_, settled);
      trailed_ = trail ? settled + kSecond : settled;
      if (trail) output.trails.push_back(std::move(*trail));
    }

    last_round_ = now;
    const Nanos left =
        choice.mine_wide ? choice.mine->certificate.until - choice.mine_wide->time_line.latest : 0;
    handover_ = left > kHandover ? now + left - kHandover * 3 / 4 : Counter::never();
  }

  void forget_measurements(Counter trust_from) {
    state.links.neighbourhood().forget_links(trust_from);
    state.surveyor.clear();
    state.witnessed = trust_from;
  }

  void on_own_clock_fault(Counter now) {
    state.clock_fault = now;
    state.clock.unset();
    state.voter.on_own_clock_fault();
    forget_measurements(now + state.pace.probation());
    state.ensemble.enrol_afresh();
    state.natural_ppb.reset();
  }

  // After a counter that jumped back, every timer is far off, so all that they belong to starts afresh.
  void check_counter(Counter now) {
    if (now < latest_ - kJumpedBack) {
      state.started = state.started - (latest_ - now);
      state.allegiance.joined = last_round_ = latest_ = retry_save_ = now;
      state.links.restart_timers(now);
      state.allegiance.orphaned = now;
      state.council.restart_timers(now);
      trailed_ = now.ns;
      on_own_clock_fault(now);
      reschedule();
    }
    latest_ = std::max(latest_, now);
  }

  void save() {
    const std::int64_t lead_s = state.floor.wanted_s();
    if (!state.restored || state.saving_lead_s || latest_ < retry_save_) return;
    if (!state.unsaved && lead_s == state.floor.saved_s()) return;
    state.saved.lead_s = lead_s;
    state.saved.pledge = state.voter.pledge();
    if (state.saved.pledge && state.clock_fault) state.saved.pledge->ends.reset();
    if (state.held_vote) state.held_vote->saving = true;
    state.output.save = encode_saved(state.saved, state.counter_zero);
    state.saving_lead_s = lead_s;
    state.unsaved = false;
  }

  void reschedule() {
    next_timer_ = std::min({state.links.next_round(), handover_, state.council.next_timer(),
                            state.courier.next_timer(state.ledger), state.landmarks.next_timer()});
  }

  Counter latest_;
  Counter last_round_;
  Nanos trailed_;
  Counter next_timer_ = state.links.next_round();
  Counter handover_ = Counter::never();
  Counter retry_save_ = latest_;
};

Timekeeper::Timekeeper(Identity identity, Counter now, CalendarTime calendar)
    : impl_(std::make_unique<Impl>(std::move(identity), now, calendar)) {}

Timekeeper::~Timekeeper() = default;

void Timekeeper::restore(ByteView saved, Counter /*now*/) {
  KeeperState& state = impl_->state;
  const Saved restored = decode_saved(saved, state.counter_zero);
  state.saved.history = state.saved.history || restored.history;
  state.saved.recall = restored.recall;
  state.floor.restore(restored.lead_s);
  state.voter.restore(restored.history, restored.pledge);
  state.restored = true;
}

void Timekeeper::on_saved(bool durable, Counter now) { impl_->on_saved(durable, now); }

void Timekeeper::on_message(MessageKind kind, ByteView body, Arrival arrival, Counter now) {
  impl_->on_message(kind, body, arrival, now);
}

void Timekeeper::on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) {
  impl_->state.links.on_sent(stamp_token, sent, frame_bytes);
}

void Timekeeper::on_feed(const FeedPulse& pulse) {
  KeeperState& state = impl_->state;
  if (pulse.error < 0 || pulse.error > kMaxCounter / 2 || pulse.time.ns < 0 ||
      pulse.time.ns > kMaxTime - pulse.error)
    return;
  if (!state.roster().entry(state.identity.device).value_or(RosterEntry{}).anchor) return;
  state.surveyor.on_pulse({pulse.counter.ns, {pulse.time.ns - pulse.error, pulse.time.ns + pulse.error}});
}

void Timekeeper::on_timer(Counter now) { impl_->on_timer(now); }

void Timekeeper::on_roster(RosterPtr roster, const KeyPair& key) {
  KeeperState& state = impl_->state;
  if (const std::uint32_t seating = state.roster().seating(); roster->seating() != seating) {
    // Before `restored`, the update comes from the disk, and an earlier boot may have voted in its seating.
    const bool next = state.restored && roster->seating() == seating + 1;
    state.outgoing_seating = next ? std::optional(seating) : std::nullopt;
  }
  state.identity.roster = std::move(roster);
  state.identity.key = key;
  state.links.set_credentials(state.identity.roster, key);
}

Counter Timekeeper::next_timer() const { return impl_->next_timer(); }

Links& Timekeeper::links() { return impl_->state.links; }
const Links& Timekeeper::links() const { return impl_->state.links; }

KeeperOutput& Timekeeper::output() { return impl_->state.output; }

Answer Timekeeper::answer(Counter at) const {
  return answer_from(impl_->state, choose(impl_->state, at), at);
}

std::optional<Answer> Timekeeper::answer_for(Member neighbour, Counter their_reading) const {
  const Neighbour* known = impl_->state.links.neighbourhood().find(neighbour.device);
  if (known == nullptr || known->member() != neighbour) return std::nullopt;
  if (their_reading.ns < 0 || their_reading.ns > kMaxCounter) return std::nullopt;
  const auto crossing = known->link.crossing(their_reading.ns);
  if (!crossing) return std::nullopt;
  const Interval<Nanos> own = crossing->at(their_reading.ns, known->link.freedom());
  return spanning(answer({own.earliest}), answer({own.latest + impl_->state.rules.ratings.tick_ns}));
}

Evidence Timekeeper::evidence(Counter at) const {
  return evidence_from(impl_->state, choose(impl_->state, at), at);
}

Outlook Timekeeper::outlook(Counter now) const { return make_outlook(impl_->state, now); }

KeeperReport Timekeeper::report(Counter now) const { return make_report(impl_->state, now); }

std::vector<NeighbourReport> Timekeeper::neighbours(Counter now) const {
  return report_neighbours(impl_->state, now);
}

}  // namespace meshtime
