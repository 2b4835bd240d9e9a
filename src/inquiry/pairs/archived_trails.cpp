// All that pairs ask of an archive.
#include "inquiry/covers.h"
#include "inquiry/pairs/pair_book.h"

namespace meshtime::inquiry {

TrailSource trails_of(const Archive& archive) {
  return
      [&archive, covers = std::make_shared<const CoverBook>(archive)](DeviceId device, Interval<Nanos> span) {
        const Verifier verifier(archive.roster());
        std::vector<LoggedLinks> found;
        const auto take = [&](const Entry& entry) {
          const auto is_wanted = [&](Interval<Nanos> each) { return each.overlaps(span); };
          if (std::ranges::any_of(trailed_spans(entry), is_wanted) && covers->stands(entry) &&
              is_signed(verifier, entry))
            std::ranges::move(logged_links(entry, *archive.roster()), std::back_inserter(found));
        };
        auto volume = archive.volume(device);
        for (const LogSpan& each : volume.logs(device)) {
          if (each.log.stream == Stream::journal) volume.walk(each.log, {.on_entry = take});
        }
        return found;
      };
}

PairBook::PairBook(const Archive& archive) : PairBook(archive.roster(), trails_of(archive)) {}

}  // namespace meshtime::inquiry
