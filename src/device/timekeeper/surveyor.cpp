#include "device/timekeeper/surveyor.h"

namespace meshtime {

void Watch::update(std::span<Source> sources, const std::optional<Pulse>& pulse, Nanos at, Counter now) {
  const bool renewed = survey.update(sources, pulse, at, now);
  const Fix* fix = survey.fix();
  if (renewed || fix == nullptr) parts = {};
  if (fix == nullptr) return;
  if (renewed) consensus.observe(*fix);
  consensus.average(survey.view(), sources);
}

Surveyor::Surveyor(Member self, bool vehicle, const MineRules& rules)
    : view_{.self = self, .vehicle = vehicle, .rules = rules}, pace_(rules), truth_(make(kTrueTime, {})) {}

Watch Surveyor::make(Subject subject, std::optional<Charter> charter) const {
  Viewpoint view = view_;
  view.subject = subject;
  view.charter = std::move(charter);
  return {Survey(std::move(view), std::max(3 * kSecond, 3 * pace_.period))};
}

void Surveyor::update(std::span<Source> sources, bool mine_has_anchors, Nanos at, Counter now) {
  const std::optional<Pulse> own = pulse(now);
  const auto tells = [](const Source& source) { return source.statement->claim.truth.has_value(); };
  if (mine_has_anchors && (own || std::any_of(sources.begin(), sources.end(), tells)))
    truth_.update(sources, own, at, now);
  for (const auto& datum : datums_) datum->update(sources, {}, at, now);
}

bool Surveyor::blames_own_clock() const {
  return std::any_of(datums_.begin(), datums_.end(),
                     [](const auto& datum) { return datum->survey.blames_own_clock(); });
}

Watch& Surveyor::watch(GroupId group, const Charter& charter) {
  for (const auto& datum : datums_) {
    if (datum->survey.view().subject == group) return *datum;
  }
  auto begun = std::make_unique<Watch>(make(group, charter));
  for (const auto& datum : datums_) begun->survey.inherit(datum->survey);
  return *datums_.emplace_back(std::move(begun));
}

void Surveyor::keep_only(std::span<const GroupId> groups) {
  std::erase_if(datums_, [&](const auto& datum) {
    return std::find(groups.begin(), groups.end(), datum->survey.view().subject) == groups.end();
  });
}

void Surveyor::clear() {
  truth_ = make(kTrueTime, {});
  datums_.clear();
  pulse_.reset();
}

const Watch* Surveyor::find(GroupId group) const {
  for (const auto& datum : datums_) {
    if (datum->survey.view().subject == group) return datum->survey.fix() != nullptr ? datum.get() : nullptr;
  }
  return nullptr;
}

bool Surveyor::truth_is_live(Counter now) const {
  return truth_.survey.fix() != nullptr && truth_.survey.silence(now) < pace_.silence;
}

std::optional<Pulse> Surveyor::pulse(Counter now) const {
  return pulse_ && now.ns - pulse_->reading < pace_.silence ? pulse_ : std::nullopt;
}

std::optional<RulerClaim> Surveyor::truth_claim(Nanos at, Counter now) const {
  const std::optional<Pulse> own = pulse(now);
  if (!own) return truth_.survey.claims(at)[0];
  const Fix* fix = truth_.survey.fix();
  Interval<Nanos> bounds = carry(*own, fix != nullptr ? fix->baselines[0] : std::nullopt, at, view_);
  // A feed that contradicts the past is reported all the same, so that the neighbours can flag it.
  if (bounds.width() < 0) bounds = carry(*own, std::nullopt, at, view_);
  if (!RulerClaim::fits(bounds)) return std::nullopt;
  return RulerClaim{bounds, own->time.earliest >> kOriginShift};
}

}  // namespace meshtime
