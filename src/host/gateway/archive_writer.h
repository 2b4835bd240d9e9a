// The thread that adds a gateway's batches to an archive, so that timekeeping never waits for it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <thread>

#include "archive/keepers.h"
#include "host/daemon/platform.h"
#include "host/gateway/kept_archive.h"
#include "host/os/mailbox.h"

namespace meshtime {

/// It tells the device that its cable is up for as long as the archive takes writes, and answers each batch.
/// An archive that has gone is begun again after a while, unless its file system has gone too.
/// For use on the loop's thread.
class ArchiveWriter {
 public:
  /// Batches are refused while this many wait. Their issuers send them again.
  static constexpr std::size_t kMaxWaiting = 4096;

  /// Hears of each batch once it is durable.
  using Archived = std::function<void(const ArchiveBatch&)>;

  /// Makes the archive if there is none. `note`, if given, is a file of the gateway's own in which it
  /// remembers which archive is its own, and on which disk. Emulated gateways have none, and only they may
  /// share an archive. Nothing is called once `port` is gone.
  ArchiveWriter(std::filesystem::path archive, std::filesystem::path note, Port& port, Platform& platform,
                Archived archived = {}, std::optional<inquiry::Retention> keep = std::nullopt);
  ~ArchiveWriter();
  ArchiveWriter(const ArchiveWriter&) = delete;
  ArchiveWriter& operator=(const ArchiveWriter&) = delete;

  void add(ArchiveBatch batch);
  /// Call when the device has a new roster, which the archive must learn of even if no record comes.
  void follow_roster();
  /// Call every few seconds. A disk that never answers must count as one that fails.
  void look_for_stall();
  /// False if the thread is stuck on the disk. This object must then never be destroyed.
  [[nodiscard]] bool stop();
  /// Why some or all records cannot be archived. Empty if all can.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

 private:
  void work(DeviceId self);
  /// A second thread closes, merges and scrubs, which may take minutes.
  void keep_up();
  void require_running();
  /// Throws unless that is its own archive, or may take its place.
  void require_own() const;
  void open(const RosterPtr& roster, DeviceId self, const inquiry::Provenance& source);
  /// Remembers the open one as its own. A full disk only puts that off.
  void note_own();
  /// Tells the device, and the log, how the archive stands.
  void tell(bool up, const std::string& problem);
  void show_state();
  /// Answers all the batches, or none if another program keeps the archive busy.
  void write(std::vector<ArchiveBatch>& batches, const RosterPtr& roster);
  /// With no holdings, the batches have failed.
  void answer(std::vector<ArchiveBatch> batches, std::vector<LogHolding> holdings);

  std::filesystem::path path_;
  std::filesystem::path note_;
  archive::Keepers keepers_;  ///< The thread's own.
  Port& port_;
  Platform& platform_;
  Archived archived_;
  std::optional<inquiry::Retention> keep_;
  bool up_ = false;   ///< As the thread last told,
  std::string told_;  ///< with this problem.
  enum class Disk : std::uint8_t { answers, slow, stalled } disk_ = Disk::answers;
  HostTime looked_ = host_now();
  std::string trouble_;
  std::atomic<HostTime> progress_ = host_now();  ///< When the thread last finished a step.
  std::atomic<MeshTime> time_;                   ///< The device's, when it last had one.
  // The thread's own.
  std::shared_ptr<KeptArchive> archive_;
  bool opened_ = false;
  HostTime note_at_;
  bool failed_ = false;  ///< Since it was last opened.
  std::chrono::steady_clock::time_point last_seen_;
  Mailbox mailbox_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<ArchiveBatch> waiting_;
  RosterPtr roster_;
  std::shared_ptr<KeptArchive> to_keep_up_;
  std::condition_variable ending_;
  bool stopping_ = false;
  int running_ = 2;
  std::thread thread_;
  std::thread upkeep_{[this] { keep_up(); }};
};

}  // namespace meshtime
