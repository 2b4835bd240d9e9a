// The web page of a running mine: a map and plots to watch, and controls that disturb it.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "lab/run/control.h"

namespace meshtime::page {

/// Serves on 127.0.0.1 from threads of its own, which take no signals, until it is destroyed. It answers only
/// requests that name it as their host and come from no other origin.
class LivePage {
 public:
  /// Port 0 takes a free one. Throws BadInput if the port is in use. `mine` must outlive the page.
  /// `folder` is the mine's, for the commands that the page offers.
  LivePage(lab::Control& mine, const std::filesystem::path& folder, std::uint16_t port);
  LivePage(const LivePage&) = delete;
  LivePage& operator=(const LivePage&) = delete;
  ~LivePage();

  /// Such as `http://127.0.0.1:8080/`.
  [[nodiscard]] std::string url() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace meshtime::page
