// What only the lab's supervisor knows: whom each event hits, who is faulty, and who is connected.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "common/base/answer.h"
#include "lab/world/mine.h"

namespace meshtime::lab {

/// How long a device stays exempt from the promises after its fault ends.
inline constexpr Nanos kFaultAftermath = 60 * kSecond;

struct DeviceAnswer {
  DeviceNumber device = 0;
  Answer answer;
  bool member = false;  ///< Of its own datum, where the driver can see that.
};

/// A spell of lying, or of a faulty clock or feed.
struct Spell {
  DeviceNumber device = 0;
  Nanos from = 0;
  Nanos to = kForever;
  std::string_view kind;
};

/// The mine must outlive it, and be planned up to each instant asked about.
class Director {
 public:
  struct Span {
    Nanos from = 0;
    Nanos to = 0;
  };

  explicit Director(const Mine& mine);

  /// The devices that an event hits, by number; none for a cut. Call it once for each event, in order; it may
  /// be early. `answers` are the running devices' latest, and are needed only if the choice `needs_answers`.
  std::vector<DeviceNumber> choose(const Event& event, std::span<const DeviceAnswer> answers = {});

  /// The same for an event whose devices are known. It changes no later choice's draws.
  void note(const Happening& event, std::span<const DeviceNumber> chosen);
  /// For each of those, the nearest other fixed device that works, by way of which the authority acts.
  [[nodiscard]] std::vector<DeviceNumber> couriers(std::span<const DeviceNumber> chosen, Nanos at) const;

  /// Whom `role = "voter"` chooses from now on.
  void set_voters(std::vector<DeviceNumber> voters) { voters_ = std::move(voters); }
  /// The running devices that working links join to `device`, itself included.
  std::vector<DeviceNumber> reachable(DeviceNumber device, Nanos at);

  [[nodiscard]] bool faulty(DeviceNumber device, Nanos at) const;
  [[nodiscard]] const std::vector<Spell>& spells() const { return spells_; }
  /// False before it is switched on, and while a `kill` that was chosen lasts. A paused device is running.
  [[nodiscard]] bool running(DeviceNumber device, Nanos at) const;
  [[nodiscard]] Nanos time_running(DeviceNumber device, Nanos from, Nanos to) const;
  /// For each device, the number of the part of the mine that working links join it to. Running devices'
  /// parts are numbered from 0. Keeps what it can from call to call. No link works between `parted` devices.
  using Parted = std::function<bool(DeviceNumber, DeviceNumber)>;
  const std::vector<std::uint32_t>& components(Nanos at, const Parted& parted = nullptr);

 private:
  [[nodiscard]] std::vector<DeviceNumber> candidates(const Event& event,
                                                     std::span<const DeviceAnswer> answers) const;
  [[nodiscard]] std::vector<DeviceNumber> one_per_neighbourhood(const std::vector<DeviceNumber>& shuffled,
                                                                Nanos at) const;
  void find_fixed_neighbours(Nanos at);
  [[nodiscard]] bool linked(DeviceNumber device, Nanos at) const;

  /// For one device, the spans in which it is off, faulty, or shut out of the mesh.
  struct History {
    std::vector<Span> off;
    std::vector<Span> faulty;
    std::vector<Span> unheard;
    std::vector<Span> paused;
  };
  static bool within(const std::vector<Span>& spans, Nanos at);

  const Mine* mine_;
  std::uint64_t events_chosen_ = 0;
  std::vector<DeviceNumber> voters_;
  std::vector<Spell> spells_;
  std::vector<History> histories_;
  std::vector<std::vector<DeviceNumber>> fixed_neighbours_;
  std::vector<Place> blockages_;  ///< Those for which `fixed_neighbours_` holds.
  std::vector<std::uint32_t> components_;
};

}  // namespace meshtime::lab
