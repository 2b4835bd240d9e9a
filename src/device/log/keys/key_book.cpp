#include "device/log/keys/key_book.h"

#include <algorithm>

#include "device/log/store/retry_keys.h"
#include "device/log/store/row_scan.h"

namespace meshtime {
namespace {

constexpr std::size_t kPageRows = 1024;
constexpr std::size_t kOldPageRows = 64;
constexpr Seq kEntriesOfAnAge = 16;
constexpr Nanos kBetweenSweeps = 2 * kSecond;

std::uint64_t size_of_a_key() { return stored_size(1 + sizeof(RetryKey), sizeof(RetryKey)); }

}  // namespace

std::optional<KeyBook::Age> KeyBook::Tally::age_of(const Row& row, const LogStore& store) const {
  const std::optional<StampId> id = decode_retry(row.value);
  if (!id) return Age{};
  const auto log = logs.find(id->log);
  if (log == logs.end() || !store.state(id->log).erased.contains(id->seq)) return std::nullopt;
  return Age{log->second.order, id->seq / kEntriesOfAnAge};
}

void KeyBook::check() {
  ++checks_;
  give_up_at_.clear();
  go_on(Stage::count, 0);
}

void KeyBook::open() {
  // Version 0.4 kept its neighbours' keys too.
  const auto erase = [this](const std::vector<Row>& rows) {
    std::vector<Bytes> keys(rows.size());
    std::ranges::transform(rows, keys.begin(), &Row::key);
    if (!keys.empty()) context_.disk.write_alone(std::move(keys), {}, [](DiskResult&) {});
    return true;
  };
  scan_rows(context_.disk, keys_under(table_key(Table::erased_keys), kOldPageRows), erase, [](bool) {});
  check();
}

void KeyBook::go_on(Stage stage, Nanos after) {
  stage_ = stage;
  busy_ = false;
  due_ = stage == Stage::whole ? Deadline() : context_.now + after;
}

void KeyBook::note_erased(const LogId& log, Seq entries) {
  erased_keys_ += std::min(entries * kMaxStamps, store_.state(log).keys);
}

std::uint64_t KeyBook::most_kept() const {
  const std::optional<std::uint64_t> capacity = store_.capacity();
  if (!capacity || !(context_.disk.is_full(context_.now) || store_.room().is_left_for_alarms()))
    return kKeysKept;
  return std::clamp(*capacity / 6 / size_of_a_key(), kFewestKeysKept, kKeysKept);
}

bool KeyBook::may_be_retried(const StampId& id) const {
  return id.log.boot == context_.boot() ? id.seq >= old_end_ : context_.now < Uptime{kRetriesWithin};
}

void KeyBook::run() {
  if (context_.now - dated_at_ >= kRetriesWithin) {
    dated_at_ = context_.now;
    old_end_ = std::exchange(dated_end_, store_.state({context_.self(), context_.boot()}).end);
  }
  if (busy_ || stage_ == Stage::unopened) return;
  // Rows that are held up cannot be counted, and may need the room of old keys.
  const bool held_up = stage_ == Stage::recount && !context_.disk.blockage().empty();
  if (const std::uint64_t kept = most_kept();
      (is_whole() || held_up) && erased_keys_ > kept + kept / 2 && context_.now >= sweep_at_)
    return count([this, kept](const TallyPtr& tally) { forget_oldest(tally, kept); });
  if (!due_.due(context_.now)) return;
  if (held_up) return go_on(stage_, DiskQueue::kRetryAfter);
  if (stage_ == Stage::rewrite) return rewrite_next();
  count([this](const TallyPtr& tally) { on_count(*tally); });
}

void KeyBook::scan(std::function<void(const std::vector<Row>&)> visit, std::function<void(bool whole)> then) {
  busy_ = true;
  scan_rows(
      context_.disk, keys_under(table_key(Table::retries), kPageRows),
      [this, checks = checks_, visit = std::move(visit)](const std::vector<Row>& rows) {
        if (checks == checks_) visit(rows);
        return checks == checks_;
      },
      [this, checks = checks_, then = std::move(then)](bool whole) {
        if (checks == checks_) then(whole);
      });
}

void KeyBook::count(std::function<void(const TallyPtr&)> then) {
  const auto tally = std::make_shared<Tally>();
  for (const auto& [log, state] : store_.own_logs()) {
    if (log.stream == Stream::stamps)
      tally->logs[log] = {state.stored | state.lost | state.erased, state.order, state.keys,
                          state.keys_in_doubt_from.value_or(kMaxSeq + 1)};
  }
  erased_keys_ = 0;
  const auto visit = [this, tally](const std::vector<Row>& rows) {
    for (const Row& row : rows) {
      const std::optional<StampId> id = decode_retry(row.value);
      const auto log = id ? tally->logs.find(id->log) : tally->logs.end();
      // The keys of entries that come meanwhile must not make up for missing ones.
      if (id && log != tally->logs.end() && log->second.places.contains(id->seq)) {
        ++log->second.found;
        log->second.found_in_doubt += id->seq >= log->second.in_doubt_from ? 1U : 0U;
      }
      if (const std::optional<Age> age = tally->age_of(row, store_)) {
        ++tally->erased[*age];
        ++erased_keys_;
      }
    }
  };
  scan(visit, [tally, then = std::move(then)](bool whole) {
    tally->whole = whole;
    then(tally);
  });
}

void KeyBook::on_count(const Tally& tally) {
  give_up_at_.no_later_than(context_.now + kGoneAfter);
  const bool patient = !give_up_at_.due(context_.now);
  if (!tally.whole) return go_on(patient ? stage_ : Stage::whole, DiskQueue::kRetryAfter);
  short_.clear();
  for (const auto& [log, counted] : tally.logs) {
    const LogState& state = store_.state(log);
    const bool has_too_few = counted.found - counted.found_in_doubt < counted.expected;
    if (stage_ == Stage::count && (has_too_few || state.keys_in_doubt_from)) {
      short_.push_back({log, has_too_few ? 0 : state.keys_in_doubt_from.value_or(0)});
    } else {
      store_.note_keys(log, counted.found + state.keys - std::min(state.keys, counted.expected));
    }
  }
  go_on(short_.empty() ? Stage::whole : Stage::rewrite, 0);
}

void KeyBook::rewrite_next() {
  if (short_.empty()) {
    give_up_at_ = context_.now + kGoneAfter;
    // The rows just written must be on the disk, or known to be held up.
    busy_ = true;
    return context_.disk.read({keys_under(table_key(Table::retries), 1)},
                              [this, checks = checks_](DiskResult&) {
                                if (checks == checks_) go_on(Stage::recount, 0);
                              });
  }
  const Place next = short_.back();
  const RangeSet::Range span{next.seq, store_.state(next.log).end};
  if (span.first >= span.end) {
    short_.pop_back();
    return go_on(stage_, 0);
  }
  busy_ = true;
  // The head's hash is taken only from an entry whose signature has been checked.
  store_.load(next.log, span, span.first + 1 < span.end ? Check::none : Check::signature,
              [this, checks = checks_](Seq seq, const std::optional<StoredEntry>& stored) {
                if (checks != checks_) return;
                if (!context_.disk.read_failure().empty() && !give_up_at_.due(context_.now))
                  return go_on(stage_, DiskQueue::kRetryAfter);
                short_.back().seq = seq + 1;
                if (std::vector<Row> rows = stored && !context_.is_anothers(stored->entry)
                                                ? retry_rows(stored->entry)
                                                : std::vector<Row>();
                    !rows.empty())
                  context_.disk.write(std::move(rows), DiskQueue::OnFailure::keep, {});
                go_on(stage_, 0);
              });
}

void KeyBook::forget_oldest(const TallyPtr& tally, std::uint64_t kept) {
  const auto end = [this](bool /*whole*/) {
    // Until the index says so too, a power cut would make those keys seem lost.
    context_.disk.flush();
    sweep_at_ = context_.now + kBetweenSweeps;
    go_on(stage_, 0);
  };
  auto oldest_kept = tally->erased.rbegin();
  for (std::uint64_t newer = 0; oldest_kept != tally->erased.rend() && newer < kept; ++oldest_kept)
    newer += oldest_kept->second;
  if (oldest_kept == tally->erased.rend()) return end(true);
  const auto visit = [this, tally, newest_going = oldest_kept->first](const std::vector<Row>& rows) {
    std::vector<Bytes> keys;
    std::map<LogId, std::uint64_t> going;
    for (const Row& row : rows) {
      const std::optional<Age> age = tally->age_of(row, store_);
      if (!age || *age > newest_going) continue;
      keys.push_back(row.key);
      const std::optional<StampId> id = decode_retry(row.value);
      if (id && may_be_retried(*id)) forgetful_until_ = context_.now + kRetriesWithin;
      // No log counts a key that came back without its entry.
      ++going[id.value_or(StampId{}).log];
    }
    if (keys.empty()) return;
    context_.disk.write_alone(std::move(keys), {}, [this, going](DiskResult& result) {
      for (const auto& [log, count] : result.error.empty() ? going : decltype(going)()) {
        const std::uint64_t had = store_.state(log).keys;
        store_.note_keys(log, had - std::min(had, count), count * size_of_a_key());
        erased_keys_ -= std::min(erased_keys_, count);
      }
    });
  };
  scan(visit, end);
}

}  // namespace meshtime
