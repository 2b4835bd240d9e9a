#include "device/groups/lease/surveyor.h"

#include "device/steering/averages.h"

namespace meshtime {

namespace {

// A neighbour may use the claim for `kSourceWindow` more, and a feed's fault must be gone in a minute.
constexpr Nanos kLongestPulse = 39 * kSecond;

void update_watch(Watch& watch, Sightings& sightings, const std::optional<Pulse>& pulse, Counter now) {
  const bool renewed = watch.survey.update(sightings.sources, pulse, sightings.at, now, sightings.ahead);
  const Fix* fix = watch.survey.fix();
  if (fix == nullptr) return;
  if (renewed) {
    Bearing bearing = bearing_of(*fix);
    bearing.left_out = sightings.left_out;
    watch.bearing = std::make_shared<const Bearing>(std::move(bearing));
    watch.consensus.observe(*fix);
  }
  watch.consensus.average(watch.survey.view(), sightings.sources);
}

// A ruler is a member's raw counter, so a claim on it under one group's name holds for any other that it is
// in. Neighbours that have joined the heir therefore need make no claim for its parent.
void update_parent(Watch& parent, const Viewpoint& heir, Sightings& sightings, Counter now) {
  const Viewpoint& view = parent.survey.view();
  std::vector<Claim> claims(sightings.sources.size());
  std::vector<const Claim*> as_said(claims.size());
  for (std::size_t s = 0; s < claims.size(); ++s) {
    as_said[s] = std::exchange(sightings.sources[s].claim, &claims[s]);
    const Claim& said = *as_said[s];
    DatumClaim rulers{view.subject};
    for (std::size_t r = 0; view.charter && heir.charter && r < view.rulers(); ++r) {
      const RulerClaim* found = said.find(view.subject, r);
      const auto shared = heir.charter->index_of(view.charter->members[r]);
      if (found == nullptr && shared) found = said.find(heir.subject, *shared);
      if (found != nullptr) rulers.rulers[r] = *found;
    }
    claims[s] = said;
    claims[s].former = rulers;
  }
  update_watch(parent, sightings, {}, now);
  for (std::size_t s = 0; s < claims.size(); ++s) sightings.sources[s].claim = as_said[s];
}

}  // namespace

Nanos usual_half_width(const Bearing& bearing) {
  std::array<Nanos, kMaxMembers> half_widths{};
  std::size_t count = 0;
  for (const auto& bounds : bearing.bounds) {
    if (bounds) half_widths[count++] = bounds->half_width();
  }
  return count == 0 ? 0 : median(std::span(half_widths).first(count));
}

Surveyor::Surveyor(Member self, bool vehicle, const MineRules& rules)
    : view_{.self = self, .vehicle = vehicle, .rules = rules}, pace_(rules), truth_(make(kTrueTime, {})) {}

Watch Surveyor::make(Subject subject, std::optional<Charter> charter) const {
  Viewpoint view = view_;
  view.subject = subject;
  view.charter = std::move(charter);
  return {Survey(std::move(view), std::max(3 * kSecond, 3 * pace_.period))};
}

void Surveyor::on_pulse(Pulse pulse) {
  const Nanos gap = pulse_ ? pulse.reading - pulse_->reading : kLongestPulse - pace_.silence;
  if (gap > pace_.silence / 2 && gap + pace_.silence <= kLongestPulse) pulse.awaited = gap;
  pulse_ = pulse;
}

void Surveyor::update(Sightings& sightings, bool mine_has_anchors, Counter now) {
  const std::optional<Pulse> own = pulse(now);
  const auto tells = [](const Source& source) { return source.claim->truth.has_value(); };
  if (mine_has_anchors && (own || std::any_of(sightings.sources.begin(), sightings.sources.end(), tells))) {
    update_watch(truth_, sightings, own, now);
    if (const auto live = live_truth(now); live && live->rate_doubt_ppb < kKnownRatePpb) last_truth_ = live;
    // True time cannot jump, so bounds that fresh ones contradict came of a fault nearer home.
    if (truth_.survey.fix() == nullptr) truth_.bearing.reset();
  }
  for (const auto& datum : datums_) update_datum(*datum, sightings, now);
}

void Surveyor::update_datum(Watch& watch, Sightings& sightings, Counter now) {
  const auto heir = std::ranges::find_if(datums_, [&](const auto& each) {
    const auto& charter = each->survey.view().charter;
    return charter && charter->parent == watch.survey.view().subject;
  });
  heir == datums_.end() ? update_watch(watch, sightings, {}, now)
                        : update_parent(watch, (*heir)->survey.view(), sightings, now);
}

void Surveyor::on_slip(Slip found, Slip lately) {
  const auto widen = [&](Watch& watch) {
    watch.survey.on_slip(found, lately);
    add_slip(watch.bearing, found);
  };
  widen(truth_);
  for (const auto& datum : datums_) widen(*datum);
}

bool Surveyor::blames_own_clock() const {
  return std::any_of(datums_.begin(), datums_.end(),
                     [](const auto& datum) { return datum->survey.blames_own_clock(); });
}

const Watch& Surveyor::try_out(const Datum& datum, Sightings& sightings, Counter now,
                               const Samples& earlier) {
  auto watch = std::find_if(datums_.begin(), datums_.end(),
                            [&](const auto& each) { return each->survey.view().subject == datum.group; });
  if (watch == datums_.end()) {
    auto begun = std::make_unique<Watch>(make(datum.group, datum.charter));
    for (std::size_t m = 0; m < datum.size(); ++m) {
      if (const auto& sample = earlier[m]) begun->survey.seed(m, *sample);
    }
    begun->survey.inherit(truth_.survey);
    for (const auto& other : datums_) begun->survey.inherit(other->survey);
    watch = datums_.insert(watch, std::move(begun));
  }
  update_datum(**watch, sightings, now);
  return **watch;
}

void Surveyor::keep_only(std::span<const GroupId> groups) {
  std::erase_if(datums_, [&](const auto& datum) {
    return std::find(groups.begin(), groups.end(), datum->survey.view().subject) == groups.end();
  });
}

void Surveyor::clear() {
  truth_ = make(kTrueTime, {});
  last_truth_.reset();
  datums_.clear();
  pulse_.reset();
}

const Watch* Surveyor::find(GroupId group) const {
  for (const auto& datum : datums_) {
    if (datum->survey.view().subject == group && datum->bearing) return datum.get();
  }
  return nullptr;
}

// A young filter is still misled by its first, wide intervals, so its guess is held to what is proven.
std::optional<LiveTruth> Surveyor::live_truth(Counter now) const {
  const auto guess = truth_.consensus.trends()[0];
  const auto bounds = truth_.bearing ? truth_.bearing->bounds[0] : std::nullopt;
  if (!guess || !bounds || truth_.survey.silence(now) >= pace_.silence) return std::nullopt;
  const Bearing& bearing = *truth_.bearing;
  LiveTruth truth{
      {bearing.at, std::clamp(guess->at(bearing.at), bounds->earliest, bounds->latest), guess->ppb},
      bounds->half_width(),
      static_cast<double>(bearing.freedom.slope_ppb)};
  if (const auto& baseline = bearing.baselines[0]) {
    const Nanos span = bearing.at - baseline->x;
    const auto per_span = [&](Nanos gain) {
      return static_cast<double>(gain) * 1e9 / static_cast<double>(span);
    };
    const double mean = per_span(bounds->middle() - baseline->y.middle() - span);
    truth.rate_doubt_ppb =
        std::min(truth.rate_doubt_ppb, per_span(truth.half_width + baseline->y.half_width()));
    const double room = truth.rate_doubt_ppb + static_cast<double>(bearing.freedom.shock_ppb);
    truth.course.ppb = truth_.consensus.steady() ? std::clamp(guess->ppb, mean - room, mean + room)
                       : truth.rate_doubt_ppb < kKnownRatePpb ? mean
                                                              : guess->ppb;
  }
  return truth;
}

std::optional<Pulse> Surveyor::pulse(Counter now) const {
  return pulse_ && now.ns - pulse_->reading < pulse_->awaited + pace_.silence ? pulse_ : std::nullopt;
}

std::optional<RulerClaim> Surveyor::truth_claim(Nanos at, Counter now, Nanos ahead) const {
  const std::optional<Pulse> own = pulse(now);
  if (!own) return truth_.survey.claims(at, ahead)[0];
  const Nanos leaves = at + ahead;
  const auto by = [&](const std::optional<Sample>& baseline) {
    return claim_between({at, carry(*own, baseline, at, view_).latest},
                         {leaves, carry(*own, baseline, leaves, view_).earliest}, baseline, view_.freedom());
  };
  const Fix* fix = truth_.survey.fix();
  auto claim = by(fix != nullptr ? fix->aged(leaves + kGainLasts).baselines[0] : std::nullopt);
  // A feed that contradicts the past is reported all the same, so that the neighbours can flag it.
  if (!claim) claim = by(std::nullopt);
  if (claim) claim->origin = own->origin(at);
  return claim;
}

}  // namespace meshtime
