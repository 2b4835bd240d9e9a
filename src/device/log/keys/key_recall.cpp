#include "device/log/keys/key_recall.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxSources = 256;
/// No sound holder keeps more.
constexpr std::uint64_t kMostRows = 2 * ErasedKeys::kMostBytesOfOne / ErasedKeys::kLeastRowBytes;

/// What to write of a key that a neighbour tells of, given the row that the disk has for it.
std::optional<RecalledKey> merged(const std::vector<Row>& had, const RecalledKey& told, const LogState& log) {
  if (had.empty()) return told;
  // Only the index said that the entry was erased, and a bad page can take its row.
  const Seq seq = told.id.seq;
  const bool is_placed = log.stored.contains(seq) || log.lost.contains(seq) || log.erased.contains(seq);
  if (!is_placed && decode_retry(had[0].value) == told.id) return told;
  const std::optional<RecalledKey> first = decode_recalled(had[0].value);
  const bool agrees = first && first->id == told.id && first->teller && first->teller != told.teller;
  return agrees ? std::optional(RecalledKey{told.id, told.date}) : std::nullopt;
}

}  // namespace

void KeyRecall::doubt() {
  sources_.clear();
  store_.doubt_past();
}

void KeyRecall::doubt(const LogId& log) {
  doubted_.insert(log);
  doubt();
}

KeyRecall::SourcePtr KeyRecall::source_of(DeviceId neighbour) {
  if (const auto known = sources_.find(neighbour); known != sources_.end()) return known->second;
  if (sources_.size() == kMaxSources)
    std::erase_if(sources_, [&](const auto& one) { return context_.peer(one.first) == nullptr; });
  return sources_[neighbour] = std::make_shared<Source>(Source{.log = {context_.self()}});
}

void KeyRecall::note(DeviceId neighbour, bool may_keep_keys) {
  std::optional<bool>& known = source_of(neighbour)->may_keep_keys;
  known = known.value_or(false) || may_keep_keys;
}

bool KeyRecall::has_heard(DeviceId neighbour) const {
  const auto known = sources_.find(neighbour);
  return known != sources_.end() && known->second->done;
}

void KeyRecall::run(const std::vector<DeviceId>& listed) {
  // What they said while the disk lacked one thing does not hold for the next.
  if (std::exchange(doubts_, store_.doubts()) != store_.doubts()) sources_.clear();
  // The keys come last, as a holder may erase an entry before that is fetched. A second holder is worth
  // asking at any time.
  if ((!store_.may_lack_entries() && recalled_ == 0 && !wants_a_second_) || restorer_.is_vital()) return;
  for (const DeviceId neighbour : listed) {
    const SourcePtr source = source_of(neighbour);
    source->done = source->done || !source->may_keep_keys.value_or(true);
    if (!source->done && !source->asking && context_.now >= source->not_before &&
        context_.peer(neighbour) != nullptr)
      ask(neighbour, source);
  }
}

void KeyRecall::fail(Source& source) const {
  source.asking = false;
  source.not_before = context_.now + (kSecond << std::min(source.failures++, 6));
}

void KeyRecall::ask(DeviceId neighbour, const SourcePtr& source) {
  source->asking = true;
  replicator_.start({.heading = net::Heading::to(neighbour),
                     .log = source->log,
                     .request = {.wants_keys = true, .span = source->from},
                     .patience = (2 * kSecond + 10 * context_.air.hop_time(context_.usual_bytes()))
                                 << std::min(source->failures, 2)},
                    [this, neighbour, source](const Replicator::Outcome& outcome) {
                      const Statement* said = outcome.by(neighbour);
                      if (said == nullptr) return fail(*source);
                      std::optional<KeyRun> run = said->keys ? decode_key_run(*said->keys) : std::nullopt;
                      source->done = !run || run->log.device != context_.self() || source->rows == kMostRows;
                      if (!source->done) take(neighbour, source, std::move(*run));
                    });
}

void KeyRecall::take(DeviceId neighbour, const SourcePtr& source, KeyRun run) {
  std::vector<KeyRange> reads;
  for (const KeyedStamp& stamp : run.keys) reads.push_back(keys_under(retry_row_key(stamp.key), 1));
  const auto write = [this, neighbour, source, run = std::move(run), writes = writes_](DiskResult& had) {
    // Two that tell of one key must see each other's word.
    if (writes != writes_) return take(neighbour, source, run);
    if (had.rows.size() != run.keys.size()) return fail(*source);
    std::vector<Row> rows;
    for (std::size_t i = 0; i < run.keys.size(); ++i) {
      const StampId& id = run.keys[i].id;
      if (const auto key = merged(had.rows[i], {id, run.date, neighbour}, store_.state(id.log)))
        rows.push_back({retry_row_key(run.keys[i].key), encode_recalled(*key)});
    }
    if (rows.empty()) return go_past(neighbour, source, run);
    ++writes_;
    const auto done = [this, neighbour, source, run, count = rows.size()](DiskResult& result) {
      if (!result.error.empty()) return fail(*source);
      recalled_ += count;
      go_past(neighbour, source, run);
    };
    store_.put_keys(std::move(rows), done);
  };
  context_.disk.read(std::move(reads), write);
}

void KeyRecall::go_past(DeviceId neighbour, const SourcePtr& source, const KeyRun& run) {
  const LogState& state = store_.state(run.log);
  // The disk has the keys of the entries that it has had. A collector's word may cover others too.
  const RangeSet had = state.stored | (state.erased - state.collected);
  const Seq known = doubted_.contains(run.log) ? 0 : had.gap_from(0).first;
  const Seq last = run.places.end - 1;
  source->log = run.log;
  source->from = known > last ? RangeSet::Range{known, known}
                              : RangeSet::Range{last, last + (run.places.end - run.places.first) + 1};
  source->failures = 0;
  ++source->rows;
  ask(neighbour, source);
}

}  // namespace meshtime
