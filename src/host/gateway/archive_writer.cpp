#include "host/gateway/archive_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <map>

#include "common/base/memory_rows.h"
#include "inquiry/intake.h"

namespace meshtime {
namespace {

constexpr auto kRetryAfter = std::chrono::seconds(5);

class BatchRows final : public inquiry::Rows {
 public:
  explicit BatchRows(const std::vector<ArchiveBatch>& batches) {
    for (const ArchiveBatch& batch : batches) apply_request(rows_, {.puts = batch.rows});
  }
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& /*damaged*/) override {
    return read_range(rows_, range);
  }

 private:
  MemoryRows rows_;
};

bool holds_all(const std::vector<LogSpan>& safe, const ArchiveBatch& batch) {
  return std::all_of(batch.rows.begin(), batch.rows.end(), [&](const Row& row) {
    const auto place = parse_place(row.key);
    return !place || std::any_of(safe.begin(), safe.end(), [&](const LogSpan& span) {
      return span.log == place->log && span.first <= place->seq && place->seq < span.end;
    });
  });
}

}  // namespace

/// An open archive. What it throws means that the archive as a whole takes no writes.
class ArchiveWriter::Worker {
 public:
  Worker(ArchiveWriter& writer, const RosterPtr& roster, std::string name)
      : writer_(writer), name_(std::move(name)), archive_(prepared(writer.path_, *roster)) {
    archive_.keep_roster(roster);
    archive_.add_sources({inquiry::taken_now("gateway", name_)});
  }

  /// Answers each batch, unless it throws. `batches` then keeps those that it has not.
  void take(std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
    if (roster->version() > archive_.roster()->version()) archive_.keep_roster(roster);
    while (!batches.empty()) {
      const auto issuer = issuer_of(batches[0].rows.at(0).key);
      const auto others = std::stable_partition(
          batches.begin(), batches.end(),
          [&](const ArchiveBatch& each) { return issuer_of(each.rows.at(0).key) == issuer; });
      std::vector<ArchiveBatch> of_issuer(batches.begin(), others);
      const bool durable = take_one_issuer(of_issuer);
      batches.erase(batches.begin(), others);
      writer_.answer(std::move(of_issuer), durable);
    }
  }

 private:
  static const std::filesystem::path& prepared(const std::filesystem::path& path, const Roster& roster) {
    inquiry::Archive::create(path, roster);
    return path;
  }

  bool take_one_issuer(const std::vector<ArchiveBatch>& batches) {
    try {
      BatchRows rows(batches);
      const std::vector<LogSpan> safe = inquiry::Intake(archive_).take(rows, name_);
      return std::all_of(batches.begin(), batches.end(),
                         [&](const ArchiveBatch& each) { return holds_all(safe, each); });
    } catch (const inquiry::SourceLost& busy) {
      spdlog::warn("the archive: {}", busy.what());
    } catch (const DatabaseError& error) {
      if (!error.damage) throw;
      spdlog::error("the archive: {}", error.what());
    }
    return false;
  }

  ArchiveWriter& writer_;
  std::string name_;
  inquiry::Archive archive_;
};

ArchiveWriter::ArchiveWriter(std::filesystem::path archive, Port& port, Platform& platform, Archived archived)
    : path_(std::move(archive)),
      port_(port),
      platform_(platform),
      archived_(std::move(archived)),
      roster_(port.device().roster()),
      thread_([this, name = "device " + std::to_string(port.report().device)] { work(name); }) {
  port.watch(mailbox_.fd(), [this] { mailbox_.run(); });
}

ArchiveWriter::~ArchiveWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void ArchiveWriter::add(ArchiveBatch batch) {
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= kMaxWaiting) return answer({std::move(batch)}, false);
  roster_ = port_.device().roster();
  waiting_.push_back(std::move(batch));
  lock.unlock();
  changed_.notify_one();
}

void ArchiveWriter::answer(std::vector<ArchiveBatch> batches, bool durable) {
  mailbox_.post([this, done = std::move(batches), durable] {
    for (const ArchiveBatch& batch : done) {
      if (durable && archived_) archived_(batch);
      port_.device().on_archived(batch.token, durable, platform_.now());
    }
  });
}

void ArchiveWriter::work(const std::string& name) {
  std::optional<Worker> worker;
  std::vector<ArchiveBatch> batches;
  std::optional<std::string> trouble;  // Absent at first, and empty while all is well.
  for (std::unique_lock lock(mutex_); !stopping_;) {
    // A batch that failed is tried again by itself, to learn when the archive is back.
    if (batches.empty()) batches.swap(waiting_);
    const RosterPtr roster = roster_;
    lock.unlock();
    std::string problem;
    try {
      if (!worker) worker.emplace(*this, roster, name);
      worker->take(batches, roster);
    } catch (const std::runtime_error& error) {
      worker.reset();
      problem = error.what();
    }
    if (std::exchange(trouble, problem) != problem) {
      problem.empty() ? spdlog::info("records go to the archive {}", path_.string())
                      : spdlog::error("records wait in the mine, as the archive takes none: {}", problem);
      mailbox_.post([this, up = problem.empty()] { port_.device().set_cable(up, platform_.now()); });
    }
    lock.lock();
    if (problem.empty()) {
      changed_.wait(lock, [this] { return stopping_ || !waiting_.empty(); });
    } else {
      changed_.wait_for(lock, kRetryAfter, [this] { return stopping_; });
    }
  }
}

}  // namespace meshtime
