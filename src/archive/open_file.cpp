#include "archive/open_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "archive/commit_log.h"
#include "archive/old_open_file.h"
#include "archive/reserve.h"
#include "common/base/text.h"
#include "host/os/entropy.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kNumberDigits = 12;
constexpr unsigned kOpensCommit = 1;
constexpr unsigned kCommitGoesOn = 2;

}  // namespace

std::shared_ptr<const Parcel> Parcel::read(std::uint64_t first, ByteView stored, std::uint64_t offset) {
  Reader in(stored);
  const auto salt = in.word<std::uint64_t>();
  const unsigned flags = in.byte();
  Parcel parcel{.first = first,
                .salt = salt,
                .opens_commit = (flags & kOpensCommit) != 0,
                .ends_commit = (flags & kCommitGoesOn) == 0,
                .pack = {in.rest().begin(), in.rest().end()},
                .offset = offset};
  const Items items = parcel.items();
  if (items.empty() || first >> (4 * kNumberDigits) != 0) return nullptr;
  parcel.end = first + items.size();
  parcel.first_key = items.front().key;
  parcel.last_key = items.back().key;
  return std::make_shared<const Parcel>(std::move(parcel));
}

Bytes Parcel::stored() const {
  Writer out;
  out.word(salt);
  out.byte((opens_commit ? kOpensCommit : 0) | (ends_commit ? 0 : kCommitGoesOn));
  out.raw(pack);
  return out.take();
}

fs::path OpenFile::create(const fs::path& folder, std::uint64_t first, bool for_retiring) {
  fs::path path = folder / fmt::format("{:012x}-{:016x}{}", first, random_word(), kEnding);
  publish_with_reserve(for_retiring ? folder : fs::path(), path, CommitLog::empty(path), true);
  return path;
}

std::optional<std::uint64_t> OpenFile::first_in(const std::string& name) {
  return name.ends_with(kEnding) ? parse_number<std::uint64_t>(name.substr(0, kNumberDigits), 16)
                                 : std::nullopt;
}

std::shared_ptr<OpenFile> OpenFile::at(const fs::path& path) {
  if (CommitLog::is_one(path)) return std::make_shared<CommitLog>(path);
  return old_open_file(path);
}

OpenFile::OpenFile(fs::path path)
    : path_(std::move(path)), first_(first_in(path_.filename()).value_or(0)), condition_{first_, first_} {}

std::shared_ptr<const Parcel> OpenFile::last() const { return parcels_.empty() ? nullptr : parcels_.back(); }

void OpenFile::take(Parcels parcels, Condition now) {
  const std::lock_guard lock(mutex_);
  now.end = parcels.empty() ? condition_.end : parcels.back()->end;
  now.durable_end = std::min(now.durable_end, now.end);
  now.bytes = condition_.bytes;
  for (auto& parcel : parcels) {
    now.bytes += parcel->pack.size();
    by_device_[log_in(parcel->first_key).device].push_back(parcel);
    parcels_.push_back(std::move(parcel));
  }
  condition_ = now;
}

bool OpenFile::make_durable() {
  const FileMark mark = FileMark::of(path_);
  if (synced_ == mark) return false;
  sync_if_there(path_);
  synced_ = mark;
  return true;
}

OpenFile::Condition OpenFile::condition() const {
  const std::lock_guard lock(mutex_);
  return condition_;
}

Parcels OpenFile::of(DeviceId device, std::uint64_t end) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_device_.find(device);
  if (found == by_device_.end()) return {};
  const Parcels& all = found->second;
  return {all.begin(), std::ranges::lower_bound(all, end, {}, &Parcel::first)};
}

Parcels OpenFile::between(std::uint64_t from, std::uint64_t end) const {
  const std::lock_guard lock(mutex_);
  const auto first = std::ranges::upper_bound(parcels_, from, {}, &Parcel::end);
  return {first, std::max(first, std::ranges::lower_bound(parcels_, end, {}, &Parcel::first))};
}

std::vector<DeviceId> OpenFile::devices(std::uint64_t end) const {
  const std::lock_guard lock(mutex_);
  std::vector<DeviceId> devices;
  for (const auto& [device, parcels] : by_device_) {
    if (parcels.front()->first < end) devices.push_back(device);
  }
  return devices;
}

}  // namespace meshtime::archive
