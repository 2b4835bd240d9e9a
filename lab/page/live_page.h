// The web page of a running mine: a map and plots to watch, and controls that disturb it.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "lab/check/rows.h"

namespace meshtime::page {

/// Something that a person asked for on the page. The device exists; the other fields are as typed.
struct Order {
  enum class Kind : std::uint8_t {
    cut,    ///< A collapse at `place`, until it is healed.
    heal,   ///< Ends the cut at `place`, or every cut if `place` is empty.
    lie,    ///< `device` lies in the manner `how`, by `offset_us`, for `for_s`.
    stamp,  ///< `device` stamps `text`.
  };

  Kind kind = Kind::stamp;
  std::string place;  ///< `tunnel@metres`.
  check::Device device = 0;
  std::string how;
  double offset_us = 0;
  double for_s = 0;
  std::string text;
};

struct VehiclePlace {
  check::Device device = 0;
  std::uint32_t tunnel = 0;  ///< An index into the setup's tunnels.
  double metres = 0;
};

/// The mine at about one instant.
struct Snapshot {
  Nanos true_ns = 0;
  std::vector<check::Observation> answers;  ///< One for each running device.
  std::vector<check::Device> flagged;       ///< Those that stand accused.
  std::vector<std::string> cuts;            ///< As `tunnel@metres`.
  std::vector<VehiclePlace> vehicles;
};

/// Serves on 127.0.0.1 from threads of its own, which take no signals, until it is destroyed. It answers only
/// requests that name it as their host and come from no other origin. Every call is quick and thread-safe.
class LivePage {
 public:
  /// Port 0 takes a free one. Throws BadInput if the port is in use.
  LivePage(check::Setup setup, std::uint16_t port);
  LivePage(const LivePage&) = delete;
  LivePage& operator=(const LivePage&) = delete;
  ~LivePage();

  /// Such as `http://127.0.0.1:8080/`.
  [[nodiscard]] std::string url() const;
  /// Whether a browser has asked for anything in the last few seconds. If not, snapshots can be rare.
  [[nodiscard]] bool watched() const;

  /// About once a second is enough.
  void show(const Snapshot& snapshot);
  /// The orders since the last call. Answer each with `say`.
  std::vector<Order> take_orders();
  /// Adds a line to the page's log, such as a stamp's id and bound, or why an order was refused.
  void say(std::string line);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace meshtime::page
