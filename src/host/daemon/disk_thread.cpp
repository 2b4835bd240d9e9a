#include "host/daemon/disk_thread.h"

#include <spdlog/spdlog.h>

#include "host/store/store.h"

namespace meshtime {
namespace {

std::size_t bytes_written(const DiskRequest& request) {
  constexpr std::size_t kOverhead = 64;
  std::size_t bytes = 0;
  for (const Row& row : request.puts) bytes += kOverhead + row.key.size() + row.value.size();
  for (const Bytes& key : request.erases) bytes += kOverhead + key.size();
  return bytes;
}

}  // namespace

DiskThread::DiskThread(std::filesystem::path folder, Deliver deliver)
    : deliver_(std::move(deliver)), thread_([this, where = std::move(folder)] { work(where); }) {}

DiskThread::~DiskThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void DiskThread::submit(std::vector<DiskRequest> requests, bool full) {
  {
    const std::lock_guard lock(mutex_);
    for (DiskRequest& request : requests) {
      const std::size_t bytes = bytes_written(request);
      if (bytes > 0 && (full || waiting_.bytes >= kMaxWaitingBytes)) {
        waiting_.refusals.emplace_back(waiting_.requests.size(),
                                       full ? "the disk is full" : "the disk has stalled, or cannot keep up");
        waiting_.requests.push_back({.token = request.token});
      } else {
        waiting_.bytes += bytes;
        waiting_.requests.push_back(std::move(request));
      }
    }
  }
  changed_.notify_one();
}

void DiskThread::run(std::function<void()> chore) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.chores.push_back(std::move(chore));
  }
  changed_.notify_one();
}

void DiskThread::work(const std::filesystem::path& folder) {
  Store store(folder, [](const std::string& damage) { spdlog::error("damage on the disk: {}", damage); });
  for (;;) {
    Batch batch;
    {
      std::unique_lock lock(mutex_);
      const auto busy = [this] { return !waiting_.requests.empty() || !waiting_.chores.empty(); };
      changed_.wait(lock, [&] { return stopping_ || busy(); });
      if (!busy()) return;
      std::swap(batch, waiting_);
    }
    for (const auto& chore : batch.chores) chore();
    if (batch.requests.empty()) continue;
    std::vector<DiskResult> results = store.apply(batch.requests);
    for (const auto& [place, why] : batch.refusals) results[place].error = why;
    deliver_(std::move(results));
    store.tidy();
  }
}

}  // namespace meshtime
