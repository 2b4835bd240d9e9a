#include "inquiry/catalogue/search.h"

namespace meshtime::inquiry {

Search::Search(const Judge& judge, const std::optional<Interval<MeshTime>>& during,
               const std::optional<Digest>& digest, bool each_undated)
    : judge_(judge),
      catalogue_(during || digest ? judge.catalogue() : nullptr),
      during_(digest ? std::nullopt : during),
      each_undated_(each_undated) {
  if (catalogue_ == nullptr) return;
  found_ = digest ? catalogue_->with_digest(*digest)
                  : catalogue_->during(Stream::stamps, during.value_or(kAllTime));
  if (!digest) undated_ = catalogue_->undated(judge.flags().is_astray());
}

bool Search::concerns(DeviceId device) const {
  return catalogue_ == nullptr || found_.lower_bound({device}) != found_.lower_bound({device + 1}) ||
         (during_ && (undated_.contains(device) || !judge_.archive().notes(device).empty()));
}

NoteBook Search::notes(DeviceId device, const Dossier& dossier, NoteUse distant) const {
  if (catalogue_ == nullptr) return {judge_, device, dossier};
  const auto is_wanted = [&](const OpenNote& note) {
    const LogId log{device, note.issuer.boot};
    if ((during_ && may_bear_on(note, *during_)) ||
        (found_.contains(log) && !(found_.at(log) & catalogue_->at_readings(log, note.span)).empty()))
      return NoteUse::full;
    const auto is_in_span = [&](const Catalogue::Block& block) { return block.readings.overlaps(note.span); };
    return undated_.contains(device) &&
                   std::ranges::any_of(catalogue_->undated_blocks(log, judge_.flags().is_astray()),
                                       is_in_span)
               ? distant
               : NoteUse::none;
  };
  return {judge_, device, dossier, {}, is_wanted};
}

archive::Places Search::stamps(Rows& volume, DeviceId device, const NoteBook& notes) const {
  // Where two devices had one number, it takes the entries to tell whose an undated stamp is.
  if (catalogue_ == nullptr || holders_of(device, *judge_.archive().roster()).size() > 1)
    return all_places(volume, device, Stream::stamps);
  archive::Places places;
  add_places(places, found_, device);
  if (!during_) return places;
  for (const OpenNote& note : notes.notes()) {
    const LogId log{device, note.issuer.boot};
    if (!note.passage) places[log] = places[log] | catalogue_->at_readings(log, note.span);
  }
  if (!undated_.contains(device)) return places;
  // A later try is no event of its own.
  add_places(places, catalogue_->with_tries(device), device);
  for (const LogSpan& span : each_undated_ ? volume.logs(device) : std::vector<LogSpan>()) {
    for (const Catalogue::Block& block : catalogue_->undated_blocks(span.log, judge_.flags().is_astray()))
      places[span.log].add(block.places);
  }
  return places;
}

std::uint64_t Search::undated_beside(DeviceId device, std::uint64_t seen) const {
  return undated_.contains(device) ? undated_.at(device) - std::min(seen, undated_.at(device)) : 0;
}

archive::Places Search::for_excerpt(Rows& volume, DeviceId device, const NoteBook& notes) const {
  archive::Places places = stamps(volume, device, notes);
  if (catalogue_ == nullptr) {
    places.merge(all_places(volume, device, Stream::journal));
    return places;
  }
  std::call_once(journals_found_,
                 [&] { journals_ = catalogue_->during(Stream::journal, during_.value_or(kAllTime)); });
  add_places(places, journals_, device);
  add_places(places, catalogue_->with_tries(device), device);
  return places;
}

archive::Places Search::checkpoints(Rows& volume, DeviceId device) const {
  archive::Places places = all_places(volume, device, Stream::stamps);
  if (catalogue_ == nullptr) return places;
  // Devices sign them far more often than this.
  constexpr Nanos kMargin = 3600 * kSecond;
  const Interval<MeshTime> span = during_.value_or(kAllTime);
  for (auto& [log, its] : places) {
    its = {};
    for (const Catalogue::Block& block :
         catalogue_->blocks(log, judge_.flags().is_astray(),
                            {span.earliest - kMargin, std::min(span.latest, MeshTime{kMaxTime}) + kMargin}))
      its.add(block.places);
  }
  return places;
}

}  // namespace meshtime::inquiry
