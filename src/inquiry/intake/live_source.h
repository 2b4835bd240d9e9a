// A running device as a source of logs, through its local socket.
#pragma once

#include "host/ipc/connection.h"
#include "inquiry/archive.h"

namespace meshtime::inquiry {

struct Collector {
  DeviceId device = 0;
  KeyPair key;
};

struct Freed {
  std::size_t spans = 0;
  std::uint64_t kept = 0;         ///< Its own stamps that stay, as no gateway is known to have them.
  bool is_short_of_room = false;  ///< And some stay that would have gone if unsent ones might.
  /// The stamps of each such entry, its own or a neighbour's, that went all the same, as it needs the room.
  std::map<std::pair<LogId, Seq>, std::size_t> unsent;
};

/// Calls throw SourceLost if the device refuses or stops answering.
class LiveSource final : public Rows {
 public:
  /// Signs the device's challenge. Throws ipc::Unreachable if no daemon listens in the folder.
  LiveSource(const std::filesystem::path& folder, const Collector& collector);

  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged) override;
  std::optional<DiskOwner> owner() override { return DiskOwner{device_}; }
  std::vector<LogId> refilled() override;
  [[nodiscard]] bool may_await_receipts(const Entry& entry) const override;
  [[nodiscard]] DeviceId device() const { return device_; }
  /// Of the rows that it has sent so far, in order. Absent if there were none.
  [[nodiscard]] const std::optional<Digest>& digest() const { return digest_; }
  /// Has the device free what the archive proves of these spans, and waits until it has. It keeps
  /// the stamps and accusations that it may still have to send to a gateway, unless `unsent_too` and it is
  /// short of room. It always keeps such alarms.
  Freed free(const std::vector<LogSpan>& spans, const Archive& archive, bool unsent_too);

 private:
  void scan_if_served(Table table, const std::function<void(const LogId&, const Row&)>& visit);
  void acknowledge(Acknowledgement archived);
  ipc::ReplyBody call(const ipc::RequestBody& request);

  std::filesystem::path folder_;
  ipc::Connection connection_;
  Collector collector_;
  Signature proof_{};
  DeviceId device_ = 0;
  ipc::Captured began_;  ///< Just before the device wrote out all that it had.
  std::optional<Digest> digest_;
};

/// The daemons of earlier releases serve fewer tables.
bool is_unserved(const SourceLost& refusal);

}  // namespace meshtime::inquiry
