#include "device/groups/voter.h"

#include "device/bounds/timeline.h"
#include "device/evidence/grounds.h"

namespace meshtime {

std::optional<Interval<Counter>> instant_of(const Certificate& certificate, const Fix& fix, MeshTime time,
                                            Counter now) {
  const Footing footing{&certificate, &fix};
  // More than the counter can gain on mesh time, which is the inverse of `widening_rate`.
  const std::int64_t rate = 2 * widening_rate(fix.view.rules.ratings);
  Counter guess = now;
  std::optional<Interval<Counter>> instant;
  for (int pass = 0; pass < 3; ++pass) {
    const auto bounds = footing.at(guess);
    if (!bounds) return std::nullopt;
    const Nanos soonest = time - bounds->latest;
    const Nanos latest = time - bounds->earliest;
    if (soonest < -kMaxCounter / 4 || latest > kMaxCounter / 4) return std::nullopt;
    instant = {guess + (soonest - drift(soonest, rate)), guess + (latest + drift(latest, rate))};
    guess = instant->middle();
  }
  return instant;
}

void Voter::restore(bool history, const std::optional<Pledge>& pledge) {
  restored_history_ = history;
  if (!pledge_) pledge_ = pledge;
}

void Voter::on_own_clock_fault() {
  if (pledge_) pledge_->ends.reset();
}

Nanos Voter::furthest_signed() const { return pace_.span + pace_.longest_lead + kGrace; }

void Voter::pledge_to(const Filing& entry, const Fix& fix, Counter now) {
  const Certificate& certificate = entry.certificate;
  const MeshTime unanchored =
      std::min(certificate.anchored_from.value_or(MeshTime::never()) - kGrace, certificate.until);
  pledge_ = {entry.group, certificate.number, certificate.until,
             instant_of(certificate, fix, certificate.until, now),
             std::max(unanchored, pledge_ ? pledge_->unanchored_until : MeshTime{})};
}

void Voter::observe(const Filing& entry, const Fix& fix, Counter now) {
  const Certificate& certificate = entry.certificate;
  if (pledge_ && pledge_->group == entry.group && pledge_->number == certificate.number) {
    const auto ends = instant_of(certificate, fix, certificate.until, now);
    if (ends && (!pledge_->ends || ends->width() < pledge_->ends->width())) pledge_->ends = ends;
  } else if (entry.mine_wide() && (!pledge_ || certificate.until >= pledge_->until)) {
    // Whatever it signed before can be joined to this one, or never won a quorum.
    pledge_to(entry, fix, now);
  }
  // A certificate that ends later than any that it could have signed before it started brings it up to date.
  if (ready_ || !entry.mine_wide() || !pledge_ || !pledge_->ends) return;
  ready_ = pledge_->until == certificate.until && pledge_->ends->earliest - start_ > furthest_signed();
}

bool Voter::continues(const Filing& entry, const Fix& fix, Counter now) const {
  const Certificate& certificate = entry.certificate;
  if (!pledge_) return true;
  const bool pledged = pledge_->group == entry.group && pledge_->number == certificate.number;
  if (certificate.binding && certificate.anchored_from && !pledged &&
      *certificate.anchored_from < pledge_->unanchored_until + kGrace) {
    return false;
  }
  // The members of a datum keep their own group's time line whole.
  if (pledge_->group == entry.group) return certificate.number >= pledge_->number;

  const MeshTime start = certificate.binding ? certificate.from : certificate.until;
  const auto starts = instant_of(certificate, fix, start, now);
  const auto& ends = pledge_->ends;
  if (!starts || !ends) return false;
  // A poll only asks whether the certificate after it is likely to pass.
  if (!certificate.binding)
    return reachable(starts->middle() - ends->middle(), start - pledge_->until, ratings_);
  return reachable(starts->earliest - ends->latest, start - pledge_->until, ratings_) &&
         reachable(starts->latest - ends->earliest, start - pledge_->until, ratings_);
}

bool Voter::agree(const Filing& entry, const Fix& fix, Counter now) {
  const Certificate& certificate = entry.certificate;
  // After a blackout every voter has restarted, and only their disks are left to go by.
  const bool waited = now - start_ > furthest_signed() + pace_.span;
  if (!ready_ && !waited) return false;

  const auto ends = instant_of(certificate, fix, certificate.until, now);
  if (!ends || ends->latest < now) return false;
  if (certificate.binding && ends->latest - now > furthest_signed()) return false;
  if (!continues(entry, fix, now)) return false;
  if (certificate.binding) pledge_to(entry, fix, now);
  return true;
}

}  // namespace meshtime
