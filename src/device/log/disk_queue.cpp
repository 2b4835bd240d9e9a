#include "device/log/disk_queue.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

constexpr std::size_t kMaxLazyRows = 128;

void append(std::vector<Row>& rows, std::vector<Row> more) {
  rows.insert(rows.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
}

void overlay(std::vector<Row>& rows, const std::vector<Row>& newer, const KeyRange& range) {
  for (const Row& row : newer) {
    const auto place = std::find_if(rows.begin(), rows.end(), [&](const Row& old) {
      return range.descending ? old.key <= row.key : old.key >= row.key;
    });
    if (place != rows.end() && place->key == row.key) {
      *place = row;
    } else {
      rows.insert(place, row);
    }
  }
  if (rows.size() > range.limit) rows.resize(range.limit);
}

}  // namespace

DiskQueue::Job& DiskQueue::open_write() {
  if (waiting_.empty() || waiting_.back().kind != Kind::write) waiting_.push_back({Kind::write});
  // Lazy rows go first, so that they never replace a newer row.
  append(waiting_.back().request.puts, std::exchange(lazy_, {}));
  flush_at_.clear();
  return waiting_.back();
}

void DiskQueue::write(std::vector<Row> rows, OnFailure on_failure, Done done) {
  Job& job = open_write();
  if (on_failure == OnFailure::keep) append(job.kept, rows);
  append(job.request.puts, std::move(rows));
  if (done) job.done.push_back(std::move(done));
}

void DiskQueue::write_lazily(Row row, Uptime now) {
  std::erase_if(lazy_, [&](const Row& old) { return old.key == row.key; });
  if (lazy_.size() < 2 * kMaxLazyRows) lazy_.push_back(std::move(row));
  flush_at_.no_later_than(lazy_.size() < kMaxLazyRows ? now + kIdleFlush : now);
}

void DiskQueue::erase(std::vector<Bytes> keys, Done done) {
  failing_until_ = {};
  std::erase_if(lazy_,
                [&](const Row& row) { return std::find(keys.begin(), keys.end(), row.key) != keys.end(); });
  waiting_.push_back({Kind::erase, {.erases = std::move(keys)}, {}, {std::move(done)}});
}

void DiskQueue::read(std::vector<KeyRange> ranges, Done done) {
  std::vector<std::vector<Row>> lazy;
  lazy.reserve(ranges.size());
  for (const KeyRange& range : ranges) lazy.push_back(lazy_rows(range));
  auto merge = [ranges, lazy = std::move(lazy), done = std::move(done)](DiskResult& result) {
    for (std::size_t i = 0; i < std::min(lazy.size(), result.rows.size()); ++i)
      overlay(result.rows[i], lazy[i], ranges[i]);
    done(result);
  };
  waiting_.push_back({Kind::read, {.reads = std::move(ranges)}, {}, {std::move(merge)}});
}

std::vector<Row> DiskQueue::lazy_rows(const KeyRange& range) const {
  std::vector<Row> rows;
  std::copy_if(lazy_.begin(), lazy_.end(), std::back_inserter(rows),
               [&](const Row& row) { return row.key >= range.from && row.key < range.to; });
  return rows;
}

const Row* DiskQueue::blocked_row(const Bytes& key) const {
  const auto found = std::ranges::find(kept_, key, &Row::key);
  return found == kept_.end() ? nullptr : &*found;
}

void DiskQueue::pump(Uptime now, std::vector<DiskRequest>& out) {
  if (next_timer().due(now)) open_write();
  while (!waiting_.empty() && !(writing_ && waiting_.front().kind == Kind::write)) {
    Job& job = waiting_.front();
    if (job.kind == Kind::write) {
      writing_ = true;
      job.request.puts.insert(job.request.puts.begin(), kept_.begin(), kept_.end());
    }
    const std::uint64_t token = job.request.token = ++last_token_;
    out.push_back(std::exchange(job.request, {.token = token}));
    running_.splice(running_.end(), waiting_, waiting_.begin());
  }
}

void DiskQueue::on_result(DiskResult& result, Uptime now) {
  const auto found = std::find_if(running_.begin(), running_.end(),
                                  [&](const Job& job) { return job.request.token == result.token; });
  if (found == running_.end()) return;
  Job job = std::move(*found);
  running_.erase(found);
  if (job.kind == Kind::write) {
    writing_ = false;
    error_ = result.error;
    if (error_.empty()) {
      kept_.clear();
    } else {
      append(kept_, std::move(job.kept));
      failing_until_ = now + kRetryAfter;
    }
  }
  for (const Done& done : job.done) done(result);
}

Deadline DiskQueue::next_timer() const {
  if (writing_) return {};
  return kept_.empty() ? flush_at_ : failing_until_;
}

std::string_view DiskQueue::failure(Uptime now) const {
  return kept_.empty() && now >= failing_until_ ? std::string_view() : error_;
}

}  // namespace meshtime
