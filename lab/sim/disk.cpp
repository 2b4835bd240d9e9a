#include "lab/sim/disk.h"

namespace meshtime::lab {
namespace {

constexpr Nanos kReadTime = 50 * kMicrosecond;

}  // namespace

void SimulatedDisk::submit(DiskRequest request, Nanos now) {
  requests_.push_back(std::move(request));
  if (requests_.size() == 1) start_oldest(now);
}

void SimulatedDisk::start_oldest(Nanos now) {
  if (requests_.empty()) {
    next_done_ = kForever;
  } else {
    next_done_ = now + (writes(requests_.front()) ? std::max<Nanos>(sync_, 1) : kReadTime);
  }
}

DiskResult SimulatedDisk::finish(bool full) {
  const Nanos now = next_done_;
  DiskRequest request = std::move(requests_.front());
  requests_.pop_front();
  start_oldest(now);
  DiskResult result{.token = request.token};
  if (full && writes(request)) {
    result.error = "the disk is full";
    return result;
  }
  for (const Bytes& key : request.erases) write(memory_key(key), std::nullopt, now);
  for (Row& row : request.puts) write(memory_key(row.key), std::move(row.value), now);
  for (const KeyRange& range : request.reads) result.rows.push_back(read(range));
  return result;
}

void SimulatedDisk::write(std::string key, std::optional<Bytes> value, Nanos now) {
  if (memory_ > 0) {
    while (!undo_.empty() && undo_.front().at < now - memory_) undo_.pop_front();
    const auto row = rows_.find(key);
    undo_.push_back({now, key, row == rows_.end() ? std::nullopt : std::optional(row->second)});
  }
  if (value) {
    value->shrink_to_fit();
    rows_.insert_or_assign(std::move(key), std::move(*value));
  } else {
    rows_.erase(key);
  }
}

void SimulatedDisk::lose_power() {
  requests_.clear();
  next_done_ = kForever;
}

void SimulatedDisk::take_back(Nanos then, Nanos now) {
  std::vector<Undo> latest_first;
  for (auto undo = undo_.rbegin(); undo != undo_.rend() && undo->at > then; ++undo)
    latest_first.push_back(*undo);
  for (Undo& undo : latest_first) write(std::move(undo.key), std::move(undo.value), now);
}

void SimulatedDisk::wipe(Nanos now) {
  while (!rows_.empty()) write(rows_.begin()->first, std::nullopt, now);
}

std::vector<Row> SimulatedDisk::read(const KeyRange& range) const { return read_range(rows_, range); }

std::size_t SimulatedDisk::stored_bytes() const { return total_bytes(rows_); }

}  // namespace meshtime::lab
