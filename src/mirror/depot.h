// A mirror's archive, as the threads that fill it share it.
#pragma once

#include <semaphore>

#include "host/os/host_clock.h"
#include "inquiry/intake/intake.h"
#include "inquiry/intake/readings.h"
#include "mirror/bookmarks.h"
#include "mirror/messages.h"
#include "mirror/mirror.h"

namespace meshtime::mirror {

inline constexpr Nanos kSaveEvery = 2 * kSecond;

/// A bookmark passes only what is durable, so a kill costs no more than reading a little twice. Safe from any
/// thread. Calls throw std::runtime_error.
class Depot {
 public:
  /// One connection's way through a gateway's archive.
  struct Reading {
    DeviceId gateway = 0;
    std::string address;
    archive::Cursor cursor;
    bool at_end = false;
    std::vector<Gap> due;    ///< Those of this pass over its gaps,
    std::vector<Gap> gaps;   ///< and those of the next,
    HostTime again_at;       ///< which begins then, or once the roster is not
    Digest roster{};         ///< this.
    Nanos pause = 0;         ///< Between passes.
    std::string problem;     ///< Why it was not read in full, unless that is only `lacked`.
    bool is_spoilt = false;  ///< A problem has been met since this pass began.
    archive::Places lacked;  ///< What it has retired, and this archive lacks.
    std::optional<MeshTime> retired_until;
    HostTime look_at;  ///< For those again.
    bool has_skipped = false;
    MeshTime reached;
    std::optional<inquiry::Shortfall> shortfall;  ///< As last listed.

    /// Empty if the archive has all that the gateway has had.
    [[nodiscard]] std::string trouble() const;
    /// See `Ask`. A gap that only retired records leave can never be filled, so it does not count.
    [[nodiscard]] archive::Cursor stored() const;
  };

  /// Throws BadInput for an archive that a gateway or another mirror fills.
  Depot(const std::filesystem::path& path, std::size_t threads);

  /// See `Ask`.
  [[nodiscard]] std::uint64_t place() const { return place_; }
  [[nodiscard]] archive::Keeper keeper() const { return inquiry::Archive::keeper_at(archive_.path()); }
  /// Why this host would have nothing given up to it. It remembers its keepers beside the key.
  [[nodiscard]] std::string objection_to(const archive::Keeper& keeper,
                                         const std::filesystem::path& key_file);
  [[nodiscard]] RosterPtr roster() const;
  /// Takes an untrusted file, if it is a later version of the mine's.
  void keep_roster(Bytes file, std::optional<DeviceId> gateway = std::nullopt);
  /// Those in service.
  [[nodiscard]] std::vector<DeviceId> gateways() const;
  [[nodiscard]] std::optional<DeviceId> gateway_with(const PublicKey& key) const;
  [[nodiscard]] std::optional<Address> last_address(DeviceId gateway) const;
  /// With nothing of any one gateway.
  [[nodiscard]] Standing standing() const;

  Reading begin(DeviceId gateway, const Address& address);
  /// Where to ask again, if it is time to.
  std::optional<archive::Cursor> next_gap(Reading& reading) const;
  /// Takes the haul's roster and packs out of it. `sender` must still be a gateway's key. It is the answer
  /// for `next_gap`, or else the news.
  void take(Haul& haul, const PublicKey& sender, Reading& reading, bool is_for_a_gap);
  /// Whether its disk proves all of an answer in a relief, once it has taken any packs that it lacked.
  bool secure(const Haul& haul, DeviceId gateway, const std::function<void()>& step);
  /// The archive has lost something, or another is in its place. It then takes and saves nothing more, and a
  /// new object must begin from what is there.
  [[nodiscard]] bool is_overtaken() const { return is_overtaken_; }
  /// Saves how far it has got, and tidies the files until `gives_up`. One thread should call it now and then.
  /// It throws nothing, and leaves a remark instead.
  void keep_up(const std::function<bool()>& gives_up);

 private:
  struct Progress {
    Bookmarks bookmarks;
    std::map<DeviceId, MeshTime> reached;      ///< Of those that were read to their ends.
    std::map<DeviceId, std::string> problems;  ///< Empty once there is none.
    std::map<DeviceId, inquiry::Lack> lacks;   ///< Where that is all that the problem is.
  };

  void follow_roster();
  void take_packs(Haul& haul, DeviceId gateway, bool may_be_old);
  void take_shortfall(const Haul& haul, Reading& reading);
  void note(Reading& reading, MeshTime reached);
  void save();
  /// Throws unless it has only grown since the start.
  void require_same(const archive::Snapshot& now);
  void require_same_history(const std::string& source) const;

  inquiry::Archive archive_;
  std::uint64_t place_ = 0;
  Descriptor lock_;
  archive::FileMark lock_mark_;
  std::uint64_t scars_ = 0;
  std::uint64_t setbacks_ = 0;
  std::atomic<bool> is_overtaken_ = false;
  inquiry::Intake intake_{archive_, [this](const std::string& source) { require_same_history(source); }};
  std::ptrdiff_t threads_;
  /// One is held while the archive's roster is in use, and all while it is changed.
  std::counting_semaphore<> turns_{threads_};
  std::mutex queue_;  ///< For turns, so that whoever needs them all gets them.

  std::mutex keepers_mutex_;
  mutable std::mutex mutex_;
  RosterPtr roster_;
  std::vector<DeviceId> gateways_;
  std::map<std::string, RosterPtr> parted_;  ///< By source, the last roster that was of another history.
  Progress progress_;
  std::string trouble_;

  Progress saved_;  ///< Only `keep_up` uses it.
};

}  // namespace meshtime::mirror
