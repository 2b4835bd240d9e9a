#include "device/log/store/disk_queue.h"

#include <algorithm>
#include <utility>

#include "common/base/text.h"

namespace meshtime {
namespace {

constexpr std::size_t kFlushAtRows = 128;
constexpr std::size_t kMaxLazyRows = 4096;
/// More than any one write needs.
constexpr std::uint64_t kAmpleRoom = 32 << 20;
constexpr Nanos kRetryLazyAfter = 5 * kSecond;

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

DiskQueue::Job& DiskQueue::open_write(bool with_lazy) {
  if (!has_open_write()) waiting_.push_back({Kind::write});
  Job& job = waiting_.back();
  if (!with_lazy) return job;
  for (auto& [key, row] : std::exchange(lazy_, {})) {
    job.request.puts.push_back(row);
    job.lazy.insert_or_assign(key, std::move(row));
  }
  flush_at_.clear();
  return job;
}

void DiskQueue::supersede(const Bytes& key) {
  const std::string name(as_text(key));
  lazy_.erase(name);
  for (std::list<Job>* jobs : {&running_, &waiting_}) {
    for (Job& job : *jobs) job.lazy.erase(name);
  }
}

void DiskQueue::write(std::vector<Row> rows, OnFailure on_failure, Done done) {
  for (const Row& row : rows) supersede(row.key);
  Job& job = open_write(!lazy_failed_);
  if (on_failure == OnFailure::keep) append(job.kept, rows);
  append(job.request.puts, std::move(rows));
  if (done) job.done.push_back(std::move(done));
}

void DiskQueue::keep_too(std::vector<Row> rows) { append(kept_, std::move(rows)); }

bool DiskQueue::write_lazily(Row row, Uptime now, Nanos within) {
  std::string name(as_text(row.key));
  if (lazy_.size() >= kMaxLazyRows && !lazy_.contains(name)) return false;
  supersede(row.key);
  lazy_.emplace(std::move(name), std::move(row));
  flush_at_.no_later_than(lazy_failed_ || lazy_.size() < kFlushAtRows ? now + within : now);
  return true;
}

void DiskQueue::write_alone(std::vector<Bytes> keys, std::vector<Row> with, Done done) {
  if (!keys.empty()) failing_until_ = {};
  for (const Bytes& key : keys) supersede(key);
  for (const Row& row : with) supersede(row.key);
  waiting_.push_back(
      {Kind::alone, {.erases = std::move(keys), .puts = std::move(with)}, {}, {std::move(done)}});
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
  for (auto row = lazy_.lower_bound(std::string(as_text(range.from)));
       row != lazy_.end() && row->first < as_text(range.to); ++row)
    rows.push_back(row->second);
  return rows;
}

const Row* DiskQueue::blocked_row(const Bytes& key) const {
  const auto found = std::ranges::find(kept_, key, &Row::key);
  return found == kept_.end() ? nullptr : &*found;
}

void DiskQueue::pump(Uptime now, std::vector<DiskRequest>& out) {
  if (next_timer().due(now)) open_write(true);
  while (!waiting_.empty() && !(writing_ && waiting_.front().kind == Kind::write)) {
    Job& job = waiting_.front();
    if (job.kind == Kind::write) {
      writing_ = true;
      job.request.puts.insert(job.request.puts.begin(), kept_.begin(), kept_.end());
    }
    job.started = now;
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
  if (result.free_bytes) free_bytes_ = result.free_bytes;
  if (job.kind == Kind::write) on_written(job, result, now);
  if (job.kind == Kind::read) read_error_ = result.error;
  for (const Done& done : job.done) done(result);
}

void DiskQueue::on_written(Job& job, const DiskResult& result, Uptime now) {
  writing_ = false;
  if (result.error.empty()) {
    kept_.clear();
    if (!job.lazy.empty() || lazy_.empty()) lazy_failed_ = false;
    return;
  }
  error_ = result.error;
  append(kept_, std::move(job.kept));
  failing_until_ = now + kRetryAfter;
  if (job.lazy.empty()) return;
  lazy_.merge(job.lazy);
  lazy_failed_ = true;
  flush_at_ = now + kRetryLazyAfter;
}

Deadline DiskQueue::next_timer() const {
  if (writing_) return {};
  if (!kept_.empty()) return failing_until_;
  return lazy_.empty() ? Deadline() : flush_at_;
}

std::string_view DiskQueue::failure(Uptime now) const {
  return kept_.empty() && now >= failing_until_ ? std::string_view() : error_;
}

bool DiskQueue::is_full(Uptime now) const {
  return !failure(now).empty() && free_bytes_.value_or(0) < kAmpleRoom;
}

std::string_view DiskQueue::trouble(Uptime now) const {
  if (has_stalled(now)) return "the disk has stalled";
  if (!failure(now).empty() || (lazy_failed_ && !lazy_.empty())) return error_;
  return read_error_;
}

}  // namespace meshtime
