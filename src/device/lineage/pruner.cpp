#include "device/lineage/pruner.h"

#include "common/base/error.h"
#include "device/lineage/retry_keys.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxBlockRows = kBlockEntries * (kMaxParts + 2);
constexpr std::size_t kSweepRows = 1024;

Seq block_start(Seq seq) { return seq / kBlockEntries * kBlockEntries; }

}  // namespace

void Pruner::acknowledge(const Acknowledgement& acknowledgement) {
  if (!verify_acknowledgement(acknowledgement, context_.roster())) {
    throw NotProven("the acknowledgement is not signed by a collector in this device's roster");
  }
  if (!store_.loaded() || queue_.size() >= kMaxQueued) {
    throw BadInput("the device is too busy to free space: send the acknowledgement again later");
  }
  queue_.push_back(acknowledgement);
  if (queue_.size() == 1) begin();
}

void Pruner::begin() {
  const Acknowledgement& archived = queue_.front();
  freed_ = {};
  if (archived.log.device == context_.self()) {
    // What an archive has need be neither fetched back nor copied.
    store_.update(archived.log, [&](LogState& state) {
      if (archived.first <= state.archived) state.archived = std::max(state.archived, archived.end);
      const bool live = archived.log.boot == context_.boot();
      state.have.add({archived.first, live ? std::min(archived.end, state.end) : archived.end});
      state.copied.add({archived.first, live ? std::min(archived.end, state.end) : archived.end});
    });
  }
  find_block(block_start(archived.first + kBlockEntries - 1));
}

Seq Pruner::limit() const {
  const Acknowledgement& archived = queue_.front();
  // The last block may go too, unless this device is still writing it.
  const bool live = archived.log.device == context_.self() && archived.log.boot == context_.boot();
  return block_start(archived.end + (live ? 0 : kBlockEntries - 1));
}

void Pruner::find_block(Seq from) {
  context_.disk.read({place_range(queue_.front().log, from, std::max(from, limit()), 1)},
                     [this](DiskResult& result) {
                       const bool found = !result.rows.empty() && !result.rows[0].empty();
                       if (const auto place = found ? parse_place(result.rows[0][0].key) : std::nullopt) {
                         return free_block(block_start(place->seq));
                       }
                       if (queue_.front().log.device == context_.self() && freed_.count_without({}) > 0) {
                         return sweep_retries(table_key(Table::retries));
                       }
                       end();
                     });
}

void Pruner::free_block(Seq first) {
  const LogId& log = queue_.front().log;
  store_.set_freeing(log);
  context_.disk.read({place_range(log, first, first + kBlockEntries, kMaxBlockRows),
                      keys_under(block_key(log, first), kMaxBlockRows)},
                     [this, first](DiskResult& block) { erase_block(first, block); });
}

void Pruner::erase_block(Seq first, DiskResult& block) {
  const Acknowledgement& archived = queue_.front();
  // A block stays whole if it holds anything that the archive may lack: a later entry, or a fork.
  bool stays = block.rows.size() != 2 || block.rows[0].size() == kMaxBlockRows;
  std::vector<Bytes> keys;
  std::uint64_t bytes = 0;
  for (std::vector<Row>& rows : block.rows) {
    for (Row& row : rows) {
      const auto place = parse_place(row.key);
      stays = stays || (place && (place->seq >= archived.end || place->kind == RowPlace::Kind::fork));
      bytes += row.key.size() + row.value.size();
      keys.push_back(std::move(row.key));
    }
  }
  if (stays) keys.clear();
  context_.disk.erase(std::move(keys), [this, first, bytes, stays](DiskResult& result) {
    store_.set_freeing(std::nullopt);
    if (!stays && result.error.empty()) {
      freed_.add({first, first + kBlockEntries});
      store_.update(queue_.front().log,
                    [&](LogState& state) { state.bytes -= std::min(bytes, state.bytes); });
    }
    find_block(first + kBlockEntries);
  });
}

void Pruner::sweep_retries(Bytes from) {
  KeyRange page = keys_under(table_key(Table::retries), kSweepRows);
  page.from = std::move(from);
  context_.disk.read({page}, [this](DiskResult& result) {
    if (result.rows.empty() || result.rows[0].empty()) return end();
    std::vector<Bytes> keys;
    for (const Row& row : result.rows[0]) {
      const auto id = decode_retry(row.value);
      if (id && id->log == queue_.front().log && freed_.contains(id->seq)) keys.push_back(row.key);
    }
    if (!keys.empty()) context_.disk.erase(std::move(keys), [](DiskResult&) {});
    sweep_retries(key_after(result.rows[0].back().key));
  });
}

/// Drops a neighbour's log from the index if nothing of it is left, and goes on to the next acknowledgement.
void Pruner::end() {
  const LogId log = queue_.front().log;
  const bool copy = log.device != context_.self();
  if (copy) store_.set_freeing(log);
  context_.disk.read({keys_under(log_key(Table::entries, log), 1)}, [this, log, copy](DiskResult& result) {
    if (copy && !result.rows.empty() && result.rows[0].empty()) {
      context_.disk.erase(store_.forget(log), [](DiskResult&) {});
    }
    store_.set_freeing(std::nullopt);
    queue_.pop_front();
    if (!queue_.empty()) begin();
  });
}

}  // namespace meshtime
