// Somewhere to read logs from: a recovered disk, a running device, or one device's share of an archive.
#pragma once

#include <filesystem>
#include <memory>

#include "device/log/store/owner.h"
#include "device/log/store/range_set.h"
#include "device/record/disk_reader.h"
#include "host/os/descriptor.h"
#include "host/store/reader.h"

namespace meshtime {

/// Logs are worked through in blocks of this many places, which bounds the memory of each thread.
inline constexpr Seq kBlockPlaces = 32;

/// The places of the blocks that have any of these.
RangeSet whole_blocks(const RangeSet& places);

/// Not thread-safe.
class Rows {
 public:
  virtual ~Rows() = default;
  /// Leaves out rows that fail their checksum, and adds their keys to `damaged`.
  virtual std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) = 0;

  /// The device whose own disk it says that it is.
  virtual std::optional<DiskOwner> owner();
  /// That device's logs which its disk had lost, and got back from their copies.
  virtual std::vector<LogId> refilled();
  /// Whether the source may yet get receipts for an entry, or has some that it has not written.
  [[nodiscard]] virtual bool may_await_receipts(const Entry& /*entry*/) const { return false; }

  [[nodiscard]] DiskView view();
  /// Visits the rows whose keys start with `prefix`.
  void scan(const Bytes& prefix, const std::function<void(const Row&)>& visit);
  /// The same for all in a range, whatever its limit.
  void scan(KeyRange rest, const std::function<void(const Row&)>& visit);
  /// Every log, or those of one device.
  virtual std::vector<LogSpan> logs(std::optional<DeviceId> device);
  std::vector<LogSpan> logs() { return logs(std::nullopt); }
  /// Visits the span of each block of the log that holds any row, sound or not.
  void blocks(const LogId& log, const std::function<void(const LogSpan&)>& visit);
  /// The same for their parts in a span.
  void blocks(const LogSpan& span, const std::function<void(const LogSpan&)>& visit);
  /// As `walk_log`, but rows that fail their checksum are reported too, after the rest of the span.
  virtual void walk(const LogSpan& span, const LogVisitor& visitor);
  /// The same for a whole log.
  void walk(const LogId& log, const LogVisitor& visitor);
  void walk(const LogId& log, const RangeSet& places, const LogVisitor& visitor);
  /// The entry at a place, unverified. Of a fork, the one that was stored first.
  std::optional<Entry> entry(const LogId& log, Seq seq);

 protected:
  /// With a roster, the entries that it gives have the whole names of their timescales.
  explicit Rows(RosterPtr roster = nullptr) : roster_(std::move(roster)) {}
  void name(Entry& entry) const;

 private:
  RosterPtr roster_;
};

/// A store's files, which are never changed. See `StoreReader`.
class StoredRows final : public Rows {
 public:
  /// Keeps `lock` for as long as it reads.
  explicit StoredRows(const std::filesystem::path& file, Descriptor lock = {},
                      StoreReader::Check check = StoreReader::Check::quick)
      : lock_(std::move(lock)), reader_(file, check) {}

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) override;
  /// What was found wrong with the files, and what that may have cost; empty if nothing was.
  [[nodiscard]] std::string breakage() const;
  /// No damage has been found, and no read has failed.
  [[nodiscard]] bool is_sound() const { return !failed_ && reader_.damage().empty(); }

 private:
  Descriptor lock_;
  StoreReader reader_;
  bool failed_ = false;
};

/// Where a volume keeps a checkpoint: under the first key, or under the second if its issuer had signed the
/// same with another key, and that came first.
std::array<Bytes, 2> checkpoint_keys(const Checkpoint& checkpoint);

/// Thrown by a read that says nothing about the rows, as when a device stops answering. It is no
/// std::runtime_error, which `walk_log` would take for damage.
class SourceLost : public std::exception {
 public:
  explicit SourceLost(std::string cause) : cause_(std::move(cause)) {}
  [[nodiscard]] const char* what() const noexcept override { return cause_.c_str(); }

 private:
  std::string cause_;
};

/// The problem that `Rows::walk` reports for a receipt starts with this, and that for an entry never does.
inline constexpr std::string_view kReceiptProblem = "a receipt";

}  // namespace meshtime
