#include "device/log/pruner.h"

#include <algorithm>
#include <set>

#include "device/log/retry_keys.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxBlockRows = kBlockEntries * (kMaxParts + 2);
constexpr std::size_t kSweepRows = 1024;
constexpr Nanos kLookEvery = 250 * kMillisecond;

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
  for (Row& row : blobs) {
    if (!used.contains(Reader(ByteView(row.key).last(sizeof(Tag))).array<sizeof(Tag)>())) found.add(row);
  }
  return found;
}

}  // namespace

bool Pruner::free(const LogId& log, RangeSet::Range places) {
  if (queue_.size() >= kMaxQueued) return false;
  store_.mark_archived(log, places);
  queue_.push_back({log});
  queue_.back().places.add(places);
  if (queue_.size() == 1) find_block();
  return true;
}

bool Pruner::is_freeing(const LogId& log, Seq seq) const {
  return std::any_of(queue_.begin(), queue_.end(),
                     [&](const Job& job) { return job.log == log && job.places.contains(seq); });
}

bool Pruner::needs_room(const LogId& log) const {
  return !context_.disk.failure(context_.now).empty() || store_.is_nearly_full(log);
}

void Pruner::free_if_needed() {
  if (!queue_.empty() || context_.now < look_at_) return;
  look_at_ = context_.now + kLookEvery;
  const std::pair<const LogId, LogState>* oldest = nullptr;
  for (const auto& log : store_.logs()) {
    const LogState& state = log.second;
    if (state.nothing_to_free || state.archived.ranges().empty()) continue;
    if ((oldest == nullptr || state.order < oldest->second.order) && needs_room(log.first)) oldest = &log;
  }
  if (oldest == nullptr) return;
  queue_.push_back({oldest->first, oldest->second.archived, true});
  find_block();
}

void Pruner::find_block() {
  Job& job = queue_.front();
  const auto first = job.places.first_without({}, job.from);
  const Seq last = first ? job.places.ranges().back().end : 0;
  context_.disk.read({place_range(job.log, first.value_or(0), last, 1)}, [this, &job](DiskResult& result) {
    const bool found = !result.rows.empty() && !result.rows[0].empty();
    const auto place = found ? parse_place(result.rows[0][0].key) : std::nullopt;
    if (place && (!job.while_needed || job.from == 0 || needs_room(job.log))) {
      return read_block(place->seq / kBlockEntries * kBlockEntries);
    }
    if (!place && job.while_needed && error_.empty()) {
      store_.update(job.log, [&](LogState& state) {
        state.nothing_to_free = state.archived.count_without(job.places) == 0;
      });
    }
    const bool own_stamps = job.log.device == context_.self() && job.log.stream == Stream::stamps;
    if (own_stamps && !job.freed.ranges().empty()) return sweep_retries(table_key(Table::retries));
    end();
  });
}

void Pruner::read_block(Seq first) {
  const LogId& log = queue_.front().log;
  const LogState* state = store_.find(log);
  context_.disk.read({place_range(log, first, first + kBlockEntries, kMaxBlockRows),
                      keys_under(block_key(log, first), kMaxBlockRows)},
                     [this, first, order = state == nullptr ? 0 : state->order](DiskResult& block) {
                       erase_block(first, order, block);
                     });
}

void Pruner::erase_block(Seq first, std::uint64_t order, DiskResult& block) {
  Job& job = queue_.front();
  job.from = first + kBlockEntries;
  if (block.rows.size() != 2) {
    error_ = block.error;
    return find_block();
  }
  // An entry that was not among those read may need the blobs: one put since, or one that a full disk has yet
  // to take. Its own erasure will take them.
  const LogState* state = store_.find(job.log);
  const bool grew = state != nullptr &&
                    (state->order != order || (!context_.disk.blockage().empty() && state->end <= job.from));
  const bool all_archived = job.places.gap_from(first).first >= job.from;
  if (block.rows[0].size() == kMaxBlockRows) block.rows[0].clear();
  if ((grew && !all_archived) || block.rows[0].empty()) block.rows[1].clear();
  store_.forget_blobs(job.log);
  Erasable going = erasable(job.places, block.rows[0], block.rows[1]);
  context_.disk.erase(
      std::move(going.keys), [this, &job, bytes = going.bytes, places = going.places](DiskResult& result) {
        error_ = result.error;
        if (error_.empty()) {
          for (const RangeSet::Range range : places.ranges()) job.freed.add(range);
          store_.update(job.log, [&](LogState& changed) { changed.bytes -= std::min(bytes, changed.bytes); });
        }
        find_block();
      });
}

void Pruner::sweep_retries(Bytes from) {
  KeyRange page = keys_under(table_key(Table::retries), kSweepRows);
  page.from = std::move(from);
  context_.disk.read({page}, [this](DiskResult& result) {
    if (result.rows.empty() || result.rows[0].empty()) return end();
    const Job& job = queue_.front();
    std::vector<Bytes> keys;
    std::uint64_t bytes = 0;
    for (const Row& row : result.rows[0]) {
      const auto id = decode_retry(row.value);
      if (!id || id->log != job.log || !job.freed.contains(id->seq)) continue;
      keys.push_back(row.key);
      bytes += stored_size(row.key.size(), row.value.size());
    }
    if (!keys.empty()) context_.disk.erase(std::move(keys), [](DiskResult&) {});
    store_.update(job.log, [&](LogState& state) { state.bytes -= std::min(bytes, state.bytes); });
    sweep_retries(key_after(result.rows[0].back().key));
  });
}

/// Drops a log from the index if nothing of it is left, and goes on to the next job. The device's own logs of
/// stamps stay, or they would be fetched back.
void Pruner::end() {
  const LogId log = queue_.front().log;
  const LogState* state = store_.find(log);
  const bool stays =
      log.device == context_.self() && (log.stream == Stream::stamps || log.boot == context_.boot());
  context_.disk.read(
      {keys_under(log_key(Table::entries, log), 1), keys_under(log_key(Table::blobs, log), kMaxBlockRows)},
      [this, log, stays, order = state == nullptr ? 0 : state->order](DiskResult& result) {
        const LogState* now = store_.find(log);
        if (!stays && result.rows.size() == 2 && result.rows[0].empty() && now != nullptr &&
            now->order == order) {
          std::vector<Bytes> keys = store_.forget(log);
          for (Row& blob : result.rows[1]) keys.push_back(std::move(blob.key));
          context_.disk.erase(std::move(keys), [](DiskResult&) {});
        }
        queue_.pop_front();
        if (!queue_.empty()) find_block();
      });
}

}  // namespace meshtime
