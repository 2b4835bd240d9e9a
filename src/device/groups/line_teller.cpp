#include "device/groups/line_teller.h"

#include "common/base/random.h"
#include "device/wire/line_change.h"

namespace meshtime {
namespace {

constexpr int kEagerTries = 6;
constexpr int kTriesInTurn = 2;
constexpr int kLongestWait = 8;  // Rounds. Two neighbours' tellings must fall within one window.
constexpr std::size_t kTellingHead = 2;

// One that is a little ahead will tell this device instead.
bool lacks(const Peer& peer, const Datum& datum, std::size_t member) {
  const Serials* theirs = peer.serials(datum.group);
  const auto& line = datum.lines[member];
  if (theirs == nullptr || !line) return false;
  const int ahead = serials_ahead(line->serial, (*theirs)[member]);
  return (*theirs)[member] == 0 || (ahead > 0 && ahead < 13);
}

bool fixed_peer_lacks(const Peers& peers, const Datum& datum, std::size_t member) {
  return std::any_of(peers.all().begin(), peers.all().end(),
                     [&](const Peer& peer) { return !peer.vehicle && lacks(peer, datum, member); });
}

Telling whole(const Datum& datum) {
  Telling telling{LinesOf::chartered, datum.charter};
  for (std::size_t m = 0; m < datum.size(); ++m) {
    if (const auto& line = datum.lines[m])
      telling.lines[m] = encode_line(*line, std::nullopt, datum.charter.born);
  }
  return telling;
}

}  // namespace

Serials serials_of(const Datum& datum) {
  Serials serials{};
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    if (const auto& line = datum.lines[m]) serials[m] = line->serial;
  }
  return serials;
}

void LineTeller::Succession::note(const Datum& datum, std::size_t member) {
  if (std::exchange(group, datum.group) != datum.group) newest.reset();
  if (newest != datum.lines[member]) last = std::exchange(newest, datum.lines[member]);
}

// A change will do if all that lack the line hold the one before.
Bytes LineTeller::shortest_form(const Datum& datum, std::size_t member, const Succession& lines,
                                const Peers& peers) {
  const bool known = lines.last && lines.newest &&
                     std::all_of(peers.all().begin(), peers.all().end(), [&](const Peer& peer) {
                       const Serials* theirs = peer.serials(datum.group);
                       return theirs == nullptr || ((*theirs)[member] != 0 &&
                                                    serials_ahead((*theirs)[member], lines.last->serial) < 4);
                     });
  return lines.newest ? encode_line(*lines.newest, known ? lines.last : std::nullopt, datum.charter.born)
                      : Bytes{};
}

bool LineTeller::is_due(Effort& effort, std::uint64_t subject, Counter heard, Counter now) const {
  if (effort.subject != subject) effort = {subject};
  if (effort.tries == 0) return true;
  const int rounds = std::clamp(effort.tries - kEagerTries, 0, kLongestWait);
  return (heard > effort.last || now - effort.last > 5 * period_ / 2) &&
         now - effort.last >= rounds * period_;
}

bool LineTeller::lacks_line(const Datum& datum, std::size_t member, Effort& effort, const Peers& peers,
                            bool eager, Counter now) const {
  const auto& line = datum.lines[member];
  return line && std::any_of(peers.all().begin(), peers.all().end(), [&](const Peer& peer) {
           return lacks(peer, datum, member) &&
                  (is_due(effort, mix(datum.group) + line->serial, peer.heard, now) ||
                   (eager && effort.tries < kEagerTries));
         });
}

bool LineTeller::should_invite(const Datum& datum, std::uint8_t rank, const Peers& peers, Counter now) {
  std::erase_if(outsiders_, [&](const auto& each) { return peers.find(each.first) == nullptr; });
  const auto outside = [&](const Peer& peer) {
    return peer.followed != datum.group && (peer.position.orphan || peer.position.rank <= rank) &&
           peer.former != datum.group && now - peer.heard < 6 * period_;
  };
  bool due = false;
  for (const Peer& peer : peers.all()) {
    const auto is_its = [&](const auto& each) { return each.first == peer.member.device; };
    if (!outside(peer)) {
      std::erase_if(outsiders_, is_its);
      continue;
    }
    auto found = std::find_if(outsiders_.begin(), outsiders_.end(), is_its);
    if (found == outsiders_.end()) found = outsiders_.insert(found, {peer.member.device, {}});
    due = is_due(found->second, mix(datum.group) ^ peer.followed, peer.heard, now) || due;
  }
  for (auto& [device, effort] : outsiders_) {
    if (due) effort = {effort.subject, effort.tries + 1, now};
  }
  return due;
}

void LineTeller::fill(News& news, const Holdings& holdings, const Peers& peers, Room room, Counter now) {
  audience_.clear();
  const bool asked_for_room = held_back_;
  const auto efforts = outsiders_;
  if (holdings.invitation != nullptr) news.tellings.push_back(whole(*holdings.invitation));
  bool invite =
      holdings.followed != nullptr && should_invite(*holdings.followed, news.position.rank, peers, now);
  if (invite) news.tellings.push_back(whole(*holdings.followed));
  held_back_ = !news.tellings.empty() && encode(news).size() > room.bytes;
  if (held_back_) {
    news.tellings.clear();
    outsiders_ = efforts;
    invite = false;
  }

  // Every device tells the lines in the same order, so that the next hears each from two of them at once.
  std::vector<std::tuple<int, std::size_t, std::size_t>> wanted;
  const std::array<const Datum*, 2> datums{holdings.followed, holdings.former};
  for (std::size_t d = invite ? 1 : 0; d < datums.size(); ++d) {
    for (std::size_t m = 0; datums[d] != nullptr && m < datums[d]->size(); ++m) {
      told_[d][m].note(*datums[d], m);
      if (lacks_line(*datums[d], m, lines_[d][m], peers, room.ample || (room.out_of_turn && asked_for_room),
                     now))
        wanted.emplace_back(lines_[d][m].tries, d, m);
    }
  }
  // One line every third round cannot catch up with a neighbour that has fallen behind, so all go at once.
  held_back_ =
      held_back_ ||
      (room.more_to_spare && std::any_of(wanted.begin(), wanted.end(), [&](const auto& each) {
         const auto& [tries, d, m] = each;
         return tries >= kTriesInTurn && tries < 2 * kEagerTries && fixed_peer_lacks(peers, *datums[d], m);
       }));
  if (room.catching_up) std::erase_if(wanted, [](const auto& each) { return std::get<0>(each) > 0; });
  std::sort(wanted.begin(), wanted.end());
  std::array<Telling, 2> tellings{Telling{LinesOf::followed}, Telling{LinesOf::former}};
  std::array<bool, 2> used{};
  std::size_t size = wanted.empty() ? 0 : encode(news).size();
  for (const auto& [tries, d, m] : wanted) {
    Bytes line = shortest_form(*datums[d], m, told_[d][m], peers);
    size += line.size() + kTellingHead;
    if (size > room.bytes) {
      held_back_ = held_back_ || holdings.urgent || !(used[0] || used[1]);
      break;
    }
    tellings[d].lines[m] = std::move(line);
    used[d] = true;
    for (const Peer& peer : peers.all()) {
      if (lacks(peer, *datums[d], m)) audience_.push_back(peer.member.device);
    }
    lines_[d][m].tries = tries + 1;
    lines_[d][m].last = now;
  }
  for (std::size_t d = 0; d < tellings.size(); ++d) {
    if (used[d]) news.tellings.push_back(std::move(tellings[d]));
  }
}

}  // namespace meshtime
