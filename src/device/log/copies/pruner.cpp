#include "device/log/copies/pruner.h"

#include <algorithm>
#include <set>

namespace meshtime {
namespace {

constexpr std::size_t kMaxBlockRows = kBlockEntries * (kMaxParts + 2);
/// Each issuer has asked its holders within this time.
constexpr Nanos kMadeRoomLasts = 2 * 3600 * kSecond;
constexpr Nanos kLookEvery = 250 * kMillisecond;
constexpr Nanos kShortestRest = 2 * kSecond;

/// What can go of one block, given its entries with their receipts, and its blobs.
struct Erasable {
  std::vector<Bytes> keys;
  std::uint64_t bytes = 0;
  RangeSet places;

  void add(Row& row) {
    bytes += stored_size(row.key.size(), row.value.size());
    keys.push_back(std::move(row.key));
  }
};

Erasable erasable(const RangeSet& archived, std::vector<Row>& entries, std::vector<Row>& blobs) {
  // The archive may have only one of two entries for the same place.
  std::set<Seq> forked;
  for (const Row& row : entries) {
    if (const auto place = parse_place(row.key); place && place->kind == RowPlace::Kind::fork)
      forked.insert(place->seq);
  }
  Erasable found;
  std::set<Tag> used;
  for (Row& row : entries) {
    const auto place = parse_place(row.key);
    if (place && archived.contains(place->seq) && !forked.contains(place->seq)) {
      found.places.add({place->seq, place->seq + 1});
      found.add(row);
    } else if (const auto head = peek_packed(row.value);
               head && place && place->kind != RowPlace::Kind::receipt) {
      used.insert(head->tags.begin(), head->tags.end());
    }
  }
  // A twin's key goes on past the tag.
  const std::size_t tag_at = block_key({}, 0).size();
  for (Row& row : blobs) {
    if (!used.contains(Reader(ByteView(row.key).subspan(tag_at)).array<sizeof(Tag)>())) found.add(row);
  }
  return found;
}

}  // namespace

void Pruner::add(Job job) {
  queue_.push_back(std::move(job));
  if (queue_.size() == 1) find_block();
}

RangeSet Pruner::freeable(const LogId& log) const {
  if (log.device != context_.self() || log.stream != Stream::stamps) return {0, kMaxSeq + 1};
  const LogState& state = store_.state(log);
  return state.stored | state.erased | (keys_.is_whole() ? state.lost : RangeSet());
}

bool Pruner::free_collected(const Acknowledgement& acknowledgement) {
  if (queue_.size() >= kMaxQueued) return false;
  const LogId& log = acknowledgement.log;
  const RangeSet places = RangeSet(acknowledgement.first, acknowledgement.end) & freeable(log);
  store_.note_collected(acknowledgement, places);
  // The collector cannot have receipts that came after it began to read, or have yet to come.
  const LogState& state = store_.state(log);
  add({log, places - state.awaited - state.uncollected, context_.now + kWordLasts, {}, true});
  return true;
}

bool Pruner::free_copies(const Acknowledgement& acknowledgement, const RangeSet& spared,
                         std::function<void()> done) {
  if (!following_.emplace(acknowledgement.log, context_.now + kWordLasts).second) return false;
  follow_links(acknowledgement, spared, acknowledgement.end, acknowledgement.last, std::move(done));
  return true;
}

/// The collector has the entries from `end` on that this disk has, and before them one with this hash.
void Pruner::follow_links(const Acknowledgement& acknowledgement, const RangeSet& spared, Seq end,
                          const Digest& hash, std::function<void()> done) {
  auto step = [this, same = acknowledgement, spared, end, hash, done = std::move(done)](
                  Seq /*seq*/, const std::optional<StoredEntry>& stored) mutable {
    const LogId log = same.log;
    const bool is_linked = stored && stored->parcel.hash == hash;
    const Uptime until = following_.at(log);
    // What the links show stays true however long they take, so the next visit need not follow them again.
    const RangeSet before = store_.state(log).stored & RangeSet(same.first, end - 1);
    if (is_linked && !(before - store_.state(log).collected).empty())
      return follow_links(same, spared, end - 1, stored->entry.previous, std::move(done));
    following_.erase(log);
    if (stored && !is_linked && !store_.state(log).collected.contains(end - 1)) {
      store_.owe_archives(log, {end - 1, end});
      watch_.adopt(log);
    }
    const RangeSet linked(is_linked ? end - 1 : end, same.end);
    if (!linked.empty()) store_.note_collected(same, linked);
    if (queue_.size() >= kMaxQueued || context_.now >= until) return done();
    const LogState& state = store_.state(log);
    add({log, (state.collected & RangeSet(same.first, same.end)) - spared - state.awaited - state.uncollected,
         until, std::move(done)});
  };
  store_.load(acknowledgement.log, {end - 1, end}, Check::none, std::move(step));
}

void Pruner::on_collector() {
  for (Job& job : queue_) {
    if (job.is_collectors) job.until = context_.now + kWordLasts;
  }
}

void Pruner::on_stall() {
  for (auto& [log, until] : following_) until = context_.now;
  for (Job& job : queue_) {
    if (!job.is_collectors) job.until = context_.now;
  }
}

bool Pruner::is_freeing(const LogId& log, Seq seq) const {
  return std::any_of(queue_.begin(), queue_.end(),
                     [&](const Job& job) { return job.log == log && job.places.contains(seq); });
}

bool Pruner::needs_room(const LogId& log) const {
  return context_.disk.is_full(context_.now) || store_.room().is_nearly_full(log.device);
}

void Pruner::free_if_needed() {
  if (!queue_.empty() || surveying_ || context_.now < look_at_ || !watch_.has_heard_a_gateway()) return;
  look_at_ = context_.now + kLookEvery;
  std::erase_if(turns_, [&](const auto& turn) { return !store_.logs().contains(turn.first); });
  const LogIndex::value_type* oldest = nullptr;
  for (const auto& log : store_.logs()) {
    const auto turn = turns_.find(log.first);
    if (log.second.stored.empty() || (turn != turns_.end() && context_.now < turn->second.not_before))
      continue;
    if ((oldest == nullptr || log.second.order < oldest->second.order) && needs_room(log.first))
      oldest = &log;
  }
  if (oldest == nullptr) return;
  const LogId log = oldest->first;
  const RangeSet& stored = oldest->second.stored;
  const Seq from = turns_[log].from < stored.end() ? turns_[log].from : 0;
  const Seq first = stored.run_from(from).first;
  const RangeSet::Range span{first, (first / kBlockEntries + 1) * kBlockEntries};
  survey(log, span);
}

void Pruner::survey(const LogId& log, RangeSet::Range span) {
  surveying_ = true;
  context_.disk.read({place_range(log, span.first, span.end, kMaxBlockRows)},
                     [this, log, span, asked = store_.state(log).stored & RangeSet(span)](DiskResult& block) {
                       EntrySignatures here =
                           block.rows.empty() ? EntrySignatures() : signatures_in(block.rows[0]);
                       RangeSet compared;
                       for (const auto& [seq, signature] : here) compared.add({seq, seq + 1});
                       surveying_ = archives_.survey(
                           log, span, compared,
                           [this, log, asked, compared, here = std::move(here),
                            until = context_.now + kWordLasts](const Archives::Result& result) {
                             on_survey(log, asked, result,
                                       safely_archived(with_the_same(log, here, compared, result)), until);
                           });
                     });
}

std::vector<Copy> Pruner::with_the_same(const LogId& log, const EntrySignatures& here,
                                        const RangeSet& compared, const Archives::Result& result) {
  std::vector<Copy> same;
  for (const Copy& copy : result.fresh) {
    const auto said =
        std::ranges::find_if(result.proofs, [&](const Archives::Proof& one) { return one.by.is_at(copy); });
    if (said == result.proofs.end()) continue;
    const RangeSet places = compared & said->by.held;
    if (said->proof == proof_of(here, places, said->nonce, context_.scheme())) {
      same.push_back(copy.with(copy.held & (places | said->elsewhere)));
    } else if (RangeSet& disputed = turns_[log].disputed; !(places - disputed).empty()) {
      store_.owe_archives(log, places - disputed);
      disputed = disputed | places;
      watch_.adopt(log);
    }
  }
  return same;
}

void Pruner::on_survey(const LogId& log, const RangeSet& asked, const Archives::Result& result,
                       const RangeSet& proven, Uptime until) {
  surveying_ = false;
  const LogState& state = store_.state(log);
  const RangeSet safe = safely_archived(result.fresh);
  const RangeSet going = (proven & asked) - state.awaited - state.unwritten - state.bettered;
  if (!going.empty() && log.device != context_.self()) made_room_until_ = context_.now + kMadeRoomLasts;
  if (!going.empty()) add({log, going, until});
  // Next comes whatever else the archives have. Failing that it rests, and starts again from the oldest.
  Turn& turn = turns_[log];
  const RangeSet unstated(result.until, kMaxSeq + 1);
  const RangeSet::Range next =
      ((safe | unstated) & state.stored).run_from(std::min(asked.end(), result.until));
  turn.from = next.first < next.end ? next.first : 0;
  turn.failures = going.count() == asked.count() || (turn.from > 0 && !going.empty())
                      ? 0
                      : turn.failures + (turn.from == 0 ? 1 : 0);
  if (turn.from == 0) turn.not_before = context_.now + (kShortestRest << std::min(turn.failures, 7));
  const RangeSet blocked = asked - safe - unstated;
  if (!result.answered || blocked.empty()) return;
  // A gateway that cannot be asked does not count, so another must have these.
  for (const Copy& copy : std::vector(state.copies)) {
    if (copy.kind >= Copy::Kind::archive && find_copy(result.fresh, copy) == nullptr)
      store_.note_copy(log, copy.with(copy.held - blocked));
  }
  // Its issuer has gone on past them, so it is left to this holder.
  if (log.device != context_.self() &&
      blocked.first() < (held_once(result.fresh, Copy::Kind::archive) | result.unsent).end())
    watch_.adopt(log);
}

void Pruner::find_block() {
  Job& job = queue_.front();
  const Seq first = job.places.run_from(job.from).first;
  context_.disk.read({place_range(job.log, first, std::max(first, job.places.end()), 1)},
                     [this](DiskResult& result) {
                       const bool found = !result.rows.empty() && !result.rows[0].empty();
                       if (const auto place = found ? parse_place(result.rows[0][0].key) : std::nullopt)
                         return read_block(place->seq / kBlockEntries * kBlockEntries);
                       end();
                     });
}

void Pruner::read_block(Seq first) {
  const LogId& log = queue_.front().log;
  context_.disk.read({place_range(log, first, first + kBlockEntries, kMaxBlockRows),
                      keys_under(block_key(log, first), kMaxBlockRows)},
                     [this, first, last_put = store_.state(log).last_put](DiskResult& block) {
                       erase_block(first, last_put, block);
                     });
}

void Pruner::erase_block(Seq first, std::uint64_t last_put, DiskResult& block) {
  Job& job = queue_.front();
  if (context_.now >= job.until) return end();
  job.from = first + kBlockEntries;
  if (block.rows.size() != 2) {
    // A bad page waits for the room that the other blocks make.
    if (!block.skipped_rows) error_ = block.error;
    return find_block();
  }
  // An entry that was put since the block was read may need the blobs. Its own erasure will take them.
  const bool grew = store_.state(job.log).last_put != last_put;
  const bool all_archived = job.places.gap_from(first).first >= job.from;
  if (block.rows[0].size() == kMaxBlockRows) block.rows[0].clear();
  if (((grew || block.skipped_rows) && !all_archived) || block.rows[0].empty()) block.rows[1].clear();
  store_.forget_blobs(job.log);
  Erasable going = erasable(job.places, block.rows[0], block.rows[1]);
  erase(going.keys, going.places, going.bytes, true);
}

void Pruner::erase(const std::vector<Bytes>& keys, const RangeSet& places, std::uint64_t bytes,
                   bool with_index) {
  const LogId log = queue_.front().log;
  std::vector<Row> rows;
  if (with_index && store_.logs().contains(log) && !places.empty())
    rows.push_back(store_.row_without(log, places, bytes));
  const bool alone = rows.empty();
  context_.disk.write_alone(keys, std::move(rows),
                            [this, keys, log, places, bytes, alone](DiskResult& result) {
                              if (!result.error.empty() && !alone && context_.now < queue_.front().until)
                                return erase(keys, places, bytes, false);
                              const bool done = result.error.empty();
                              if (done || !result.skipped_rows) error_ = result.error;
                              store_.note_erased(log, done ? places : RangeSet(), done ? bytes : 0);
                              if (done) keys_.note_erased(log, places.count());
                              find_block();
                            });
}

bool Pruner::keep_only_row(const LogId& log) {
  const LogState& state = store_.state(log);
  const auto is_later = [&](const auto& other) {
    return other.first.stream == Stream::stamps && other.second.order > state.order;
  };
  if (log.stream != Stream::stamps || state.erased.empty() ||
      std::ranges::any_of(store_.logs_of(log.device), is_later))
    return false;
  for (const auto& [other, its] : store_.logs_of(log.device)) {
    if (other != log && its.stored.empty() && queue_.size() < kMaxQueued)
      queue_.push_back({other, {}, context_.now + kWordLasts});
  }
  store_.forget_blobs(log);
  if (state.bytes > 0) store_.note_erased(log, {}, state.bytes);
  return true;
}

/// Drops a log from the index if nothing of it is left, and goes on to the next job. The device's own logs of
/// stamps stay, or they would be fetched back. So does the row of each other issuer's latest, which may be
/// all that can tell that issuer of entries which its disk lacks.
void Pruner::end() {
  const LogId log = queue_.front().log;
  const bool stays =
      log.device == context_.self() && (log.stream == Stream::stamps || log.boot == context_.boot());
  context_.disk.read(
      {keys_under(log_key(Table::entries, log), 1), keys_under(log_key(Table::blobs, log), kMaxBlockRows)},
      [this, log, stays, last_put = store_.state(log).last_put](DiskResult& result) {
        if (!stays && result.rows.size() == 2 && result.rows[0].empty() && !result.skipped_rows &&
            store_.logs().contains(log) && store_.state(log).last_put == last_put) {
          std::vector<Bytes> keys =
              keep_only_row(log) ? std::vector<Bytes>{log_key(Table::checkpoints, log)} : store_.forget(log);
          for (Row& blob : result.rows[1]) keys.push_back(std::move(blob.key));
          context_.disk.write_alone(std::move(keys), {}, [](DiskResult&) {});
        }
        context_.disk.flush();
        const std::function<void()> done = std::move(queue_.front().done);
        queue_.pop_front();
        if (!queue_.empty()) find_block();
        if (done) done();
      });
}

}  // namespace meshtime
