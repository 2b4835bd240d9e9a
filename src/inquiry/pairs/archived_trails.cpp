// All that pairs ask of an archive.
#include "inquiry/catalogue/catalogue.h"
#include "inquiry/judge/covers.h"
#include "inquiry/pairs/pair_book.h"

namespace meshtime::inquiry {

TrailSource trails_of(const Archive& archive, const Catalogue* catalogue) {
  using Minutes = std::pair<Nanos, Nanos>;
  constexpr Nanos kMinute = 60 * kSecond;
  return [&archive, catalogue, covers = std::make_shared<const CoverBook>(archive),
          last = std::make_shared<std::pair<Minutes, archive::Places>>()](DeviceId device,
                                                                          Interval<Nanos> span) {
    const Verifier verifier(archive.roster());
    std::vector<LoggedLinks> found;
    const auto take = [&](const Entry& entry) {
      const auto is_wanted = [&](Interval<Nanos> each) { return each.overlaps(span); };
      if (std::ranges::any_of(trailed_spans(entry), is_wanted) && covers->stands(entry) &&
          is_signed(verifier, entry))
        std::ranges::move(logged_links(entry, *archive.roster()), std::back_inserter(found));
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

PairBook::PairBook(const Archive& archive, const Catalogue* catalogue)
    : PairBook(archive.roster(), trails_of(archive, catalogue)) {}

}  // namespace meshtime::inquiry
