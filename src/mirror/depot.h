// A mirror's archive, as the threads that fill it share it.
#pragma once

#include <semaphore>

#include "host/os/host_clock.h"
#include "inquiry/intake/intake.h"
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
    std::uint64_t scars = 0;  ///< The depot's, when it began.
    bool at_end = false;
    std::string problem;     ///< The first, at which its bookmark stays.
    archive::Places lacked;  ///< What it has retired, unless this archive has all of that.
    HostTime look_at;        ///< For those again.
  };

  /// Throws BadInput for an archive that a gateway or another mirror fills.
  Depot(const std::filesystem::path& path, std::size_t threads);

  [[nodiscard]] RosterPtr roster() const;
  /// Takes an untrusted file, if it is a later version of the mine's.
  void keep_roster(Bytes file);
  /// Those in service.
  [[nodiscard]] std::vector<DeviceId> gateways() const;
  [[nodiscard]] std::optional<DeviceId> gateway_with(const PublicKey& key) const;
  [[nodiscard]] std::optional<Address> last_address(DeviceId gateway) const;
  /// With nothing of any one gateway.
  [[nodiscard]] Standing standing() const;

  Reading begin(DeviceId gateway, const Address& address);
  /// Takes the haul's roster and packs out of it. `sender` must still be a gateway's key.
  void take(Haul& haul, const PublicKey& sender, Reading& reading);
  /// The same, and no bookmark moves.
  void keep(Haul& haul, const PublicKey& sender, DeviceId gateway);
  /// By its files as they are now. False while any is damaged or gone.
  [[nodiscard]] bool holds(const archive::Places& places) const;
  /// Saves how far it has got, and tidies the files until `gives_up`. One thread should call it now and then.
  /// It throws nothing, and leaves a remark instead.
  void keep_up(const std::function<bool()>& gives_up);

 private:
  struct Progress {
    Bookmarks bookmarks;
    std::map<DeviceId, MeshTime> reached;      ///< Of those that were read to their ends.
    std::map<DeviceId, std::string> problems;  ///< Empty once there is none.
  };

  void follow_roster();
  void save();

  inquiry::Archive archive_;
  Descriptor lock_;
  inquiry::Intake intake_{archive_};
  std::ptrdiff_t threads_;
  /// One is held while the archive's roster is in use, and all while it is changed.
  std::counting_semaphore<> turns_{threads_};
  std::mutex queue_;  ///< For turns, so that whoever needs them all gets them.

  mutable std::mutex mutex_;
  RosterPtr roster_;
  std::vector<DeviceId> gateways_;
  std::uint64_t scars_ = 0;
  Progress progress_;
  std::string trouble_;

  Progress saved_;  ///< Only `keep_up` uses it.
};

}  // namespace meshtime::mirror
