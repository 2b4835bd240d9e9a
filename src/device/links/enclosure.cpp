#include "device/links/enclosure.h"

namespace meshtime {
namespace {

bool serves(const Neighbour& sender, const Neighbour& receiver) {
  const auto& [tags, low_sequence] = sender.echoed_tags[0];
  return tags[tag_of(receiver.claim().device, low_sequence)];
}

}  // namespace

ByteView choose_enclosure(const Neighbourhood& neighbourhood, std::int64_t depth, std::size_t room,
                          const Pace& pace, Counter now) {
  ByteView chosen;
  std::pair<bool, std::ptrdiff_t> best{false, 0};
  for (const auto& sender : neighbourhood.all()) {
    if (sender->vehicle || sender->flag || sender->depth() > depth || sender->body.size() > room) continue;
    const auto served = std::ranges::count_if(neighbourhood.all(), [&](const auto& receiver) {
      return !receiver->vehicle && receiver->depth() > depth && serves(*sender, *receiver);
    });
    const std::pair worth(now - sender->renewed < pace.period, served);
    if (served == 0 || worth <= best || now - sender->renewed > 3 * pace.period) continue;
    best = worth;
    chosen = sender->body;
  }
  return chosen;
}

}  // namespace meshtime
