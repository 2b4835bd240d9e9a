// All that pairs ask of an archive.
#include "inquiry/catalogue/catalogue.h"
#include "inquiry/judge/covers.h"
#include "inquiry/pairs/pair_book.h"
#include "verify/neighbourhoods.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

/// Two that share no neighbourhood may both lie, and make up a link, and only a survey shows who does. A
/// forger could name a roster from before any survey, so the newest stands in for that.
bool may_be_made_up(DeviceId one, DeviceId other, const Roster& named, const Roster& newest,
                    Believed believed) {
  const Neighbourhoods then(named, newest);
  const Neighbourhoods survey(then.is_surveyed(one) && then.is_surveyed(other) ? named : newest, newest);
  // A vehicle is in no survey, and a gap says when it takes one's word.
  const auto is_placed = [&](DeviceId each) {
    return survey.is_surveyed(each) || newest.entry(each).value_or(RosterEntry{}).vehicle;
  };
  return survey.are_apart(one, other) ||
         (believed == Believed::surveyed_links && newest.rules().tolerated_faults > 0 &&
          !(is_placed(one) && is_placed(other)));
}

std::vector<LoggedLinks> believed_links(const Entry& entry, const Roster& newest, Believed believed) {
  std::vector<LoggedLinks> trails = logged_links(entry, newest);
  if (believed == Believed::every_link) return trails;
  const RosterPtr named = named_roster(entry, newest);
  std::map<DeviceId, bool> apart;
  for (LoggedLinks& trail : trails) {
    std::erase_if(trail.links, [&](const DenseLink& link) {
      const auto [known, is_new] = apart.try_emplace(link.device);
      if (is_new)
        known->second =
            may_be_made_up(entry.log.device, link.device, named ? *named : newest, newest, believed);
      return known->second;
    });
  }
  return trails;
}

}  // namespace

TrailSource trails_of(const Archive& archive, const Catalogue* catalogue, Believed believed) {
  using Minutes = std::pair<Nanos, Nanos>;
  constexpr Nanos kMinute = 60 * kSecond;
  return [&archive, catalogue, believed, covers = std::make_shared<const CoverBook>(archive),
          last = std::make_shared<std::pair<Minutes, archive::Places>>()](DeviceId device,
                                                                          Interval<Nanos> span) {
    const Verifier verifier(archive.roster());
    std::vector<LoggedLinks> found;
    const auto take = [&](const Entry& entry) {
      const auto is_wanted = [&](Interval<Nanos> each) { return each.overlaps(span); };
      if (std::ranges::any_of(trailed_spans(entry), is_wanted) && covers->stands(entry) &&
          is_signed(verifier, entry))
        std::ranges::move(believed_links(entry, *archive.roster(), believed), std::back_inserter(found));
    };
    auto volume = archive.volume(device);
    archive::Places places =
        catalogue == nullptr ? all_places(volume, device, Stream::journal) : archive::Places();
    // Many devices are asked for in turn, about one span.
    const Minutes minutes{span.earliest / kMinute, span.latest / kMinute + 1};
    if (catalogue != nullptr && last->first != minutes)
      *last = {minutes,
               catalogue->during(Stream::journal, {{minutes.first * kMinute}, {minutes.second * kMinute}})};
    add_places(places, last->second, device);
    for (const auto& [log, its] : places) volume.walk(log, its, {.on_entry = take});
    return found;
  };
}

PairBook::PairBook(const Archive& archive, const Catalogue* catalogue, Believed believed)
    : PairBook(archive.roster(), trails_of(archive, catalogue, believed)) {}

}  // namespace meshtime::inquiry
