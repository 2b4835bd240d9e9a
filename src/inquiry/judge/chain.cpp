#include "inquiry/judge/chain.h"

#include <fmt/core.h>

#include "inquiry/names.h"
#include "inquiry/volume.h"
#include "verify/cover.h"
#include "verify/verify.h"

namespace meshtime::inquiry {
namespace {

/// Every device stores each cover, and an archive may hold a journal in any number of pieces.
constexpr std::size_t kMaxJournalCovers = 32;

}  // namespace

Chains::Chains(Rows& volume, DeviceId device, const RosterPtr& roster, std::optional<DeviceId> issuer)
    : device_(device), scheme_(roster->scheme()) {
  const Verifier verifier(roster);
  const auto take = [&](const Entry& entry) {
    if ((!issuer || issuer == issuer_now(entry, *roster)) && is_signed(verifier, entry))
      links_[{entry.log, entry.seq}][entry_hash(encode_payload(entry), scheme_)] = {entry.previous,
                                                                                    entry.follows};
  };
  for (const LogSpan& span : volume.logs(device)) volume.walk(span.log, {.on_entry = take});
}

const Chains::Link* Chains::find(const Place& place, const Digest& hash) const {
  const auto held = links_.find(place);
  return held != links_.end() && held->second.contains(hash) ? &held->second.at(hash) : nullptr;
}

std::vector<Digest> Chains::back_from(const LogId& log, const Head& head, Seq first) const {
  std::vector<Digest> hashes;
  Digest hash = head.hash;
  for (Seq end = head.size; end > first; --end) {
    hashes.push_back(hash);
    const Link* link = find({log, end - 1}, hash);
    if (link == nullptr) break;
    hash = link->previous;
  }
  std::ranges::reverse(hashes);
  return hashes;
}

std::vector<LogCover> Chains::covers_through(std::vector<Head> trusted) const {
  std::vector<LogCover> covers;
  std::set<Digest> done;
  for (std::size_t next = 0; next < trusted.size(); ++next) {
    const Head head = trusted[next];
    if (head.size == 0 || done.contains(head.hash)) continue;
    const LogId log{device_, head.boot};
    const std::vector<Digest> hashes = back_from(log, head);
    Seq seq = head.size - hashes.size();
    covers.push_back(CoverTree(log, seq, hashes, scheme_).cover());
    for (const Digest& hash : hashes) {
      const Link* link = find({log, seq++}, hash);
      if (done.insert(hash).second && link != nullptr)
        trusted.insert(trusted.end(), link->follows.begin(), link->follows.end());
    }
  }
  return covers;
}

std::vector<LogCover> Chains::covers_of_all() const {
  std::vector<LogCover> covers;
  std::vector<Digest> run;
  for (const auto& [place, held] : links_) {
    const auto& [log, seq] = place;
    const auto& [hash, link] = *held.begin();
    if (held.size() > 1 || (!run.empty() && link.previous != run.back())) {
      throw NotProven(
          fmt::format("the key has signed two histories at {}, so somebody else has used it: name "
                      "the last trusted record with --through",
                      to_string({log, seq})));
    }
    run.push_back(hash);
    if (links_.contains({log, seq + 1})) continue;
    covers.push_back(CoverTree(log, seq + 1 - run.size(), run, scheme_).cover());
    run.clear();
  }
  const auto journals = std::stable_partition(covers.begin(), covers.end(), [](const LogCover& each) {
    return log_of(each).stream == Stream::stamps;
  });
  std::stable_sort(journals, covers.end(),
                   [](const LogCover& a, const LogCover& b) { return a.end - a.first > b.end - b.first; });
  covers.resize(
      std::min(covers.size(), static_cast<std::size_t>(journals - covers.begin()) + kMaxJournalCovers));
  return covers;
}

std::vector<LogSpan> Chains::runs_outside(const std::vector<LogCover>& covers) const {
  std::map<LogId, RangeSet> covered;
  for (const LogCover& cover : covers) covered[log_of(cover)].add({cover.first, cover.end});
  // An entry shows that all before it were made, whether or not this archive holds them.
  std::map<LogId, Seq> ends;
  const auto reaches = [&](const LogId& log, Seq end) { ends[log] = std::max(ends[log], end); };
  for (const auto& [place, held] : links_) {
    reaches(place.first, place.second + 1);
    for (const auto& [hash, link] : held) {
      for (const Head& head : link.follows) reaches({device_, head.boot}, head.size);
    }
  }
  std::vector<LogSpan> runs;
  for (const auto& [log, end] : ends) {
    if (log.stream != Stream::stamps) continue;
    for (const RangeSet outside = RangeSet(0, end) - covered[log];
         const auto [first, past] : outside.ranges())
      runs.push_back({log, first, past});
  }
  return runs;
}

Head Chains::head_at(const StampId& id) const {
  const auto held = links_.find({id.log, id.seq});
  if (held == links_.end()) throw BadInput(fmt::format("the archive does not hold {}", to_string(id)));
  if (held->second.size() > 1)
    throw BadInput(fmt::format("two records have the id {}: give the file of the true one", to_string(id)));
  return {id.log.boot, id.seq + 1, held->second.begin()->first};
}

}  // namespace meshtime::inquiry
