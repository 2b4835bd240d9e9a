// Serves a device's metrics over HTTP, and on a gateway the mine's page. meshtimed starts it if its
// configuration has [http]. As a program of its own, it costs other devices no memory, and no request can
// hold up the time.
#include <fmt/core.h>

#include <atomic>
#include <mutex>

#include "common/base/text.h"
#include "host/ipc/connection.h"
#include "host/monitor/ask_mine.h"
#include "host/monitor/metrics.h"
#include "host/monitor/mine_page.h"
#include "host/monitor/surveyed_mesh.h"
#include "host/os/child.h"
#include "host/planning/weak_spots_text.h"
#include "host/web/server.h"

namespace meshtime {
namespace {

using httplib::Request;
using httplib::Response;

constexpr Nanos kDaemonPatience = 2 * kSecond;
constexpr const char* kNoGateway = "This device is not a gateway, so it serves only /metrics.\n";

/// An address as it is written in a URL, less its port and brackets.
std::string host_in(const std::string& authority) {
  if (authority.starts_with('[')) return authority.substr(1, authority.find(']') - 1);
  return authority.substr(0, authority.find(':'));
}

class WebSite {
 public:
  WebSite(std::filesystem::path folder, const std::string& listen, Nanos within)
      : folder_(std::move(folder)),
        within_(within),
        address_(host_in(listen)),
        server_(address_, parse_number<int>(listen.substr(listen.rfind(':') + 1)).value_or(-1),
                [this](const Request& request, Response& response) { return admit(request, response); }) {
    server_.routes().Get("/metrics", [this](const Request&, Response& response) {
      response.set_content(monitor::to_prometheus(metrics()) + "\n",
                           "text/plain; version=0.0.4; charset=utf-8");
    });
    serve_mine("/", monitor::mine_page, web::kHtml);
    serve_mine("/mine.json", monitor::mine_json, web::kJson);
    server_.routes().Get("/alarms.json",
                         [this](const Request&, Response& response) { serve_alarms(response); });
    server_.routes().Get("/weak-spots.json",
                         [this](const Request&, Response& response) { serve_weak_spots(response); });
    server_.start();
  }

 private:
  bool admit(const Request& request, Response& response) const {
    // A page from elsewhere can point a name of its own at the loopback address, but that name then shows in
    // Host.
    const std::string asked = host_in(request.get_header_value("Host"));
    if ((address_.starts_with("127.") || address_ == "::1") && asked != address_ && asked != "localhost") {
      web::refuse(response, 403, "On the loopback address, ask for that address or for localhost.\n");
    } else if (request.method != "GET" && request.method != "HEAD") {
      web::refuse(response, 405, "Only GET is served.\n");
    } else {
      return true;
    }
    return false;
  }

  template <class Expected>
  [[nodiscard]] Expected ask(ipc::RequestBody request) const {
    ipc::ReplyBody reply = ipc::Connection(folder_).call(std::move(request), kDaemonPatience);
    if (auto* expected = std::get_if<Expected>(&reply)) return std::move(*expected);
    throw ipc::Unreachable("the daemon refuses to answer");
  }

  [[nodiscard]] std::optional<monitor::Sighting> sight() const {
    ipc::Connection daemon(folder_);
    auto seen = monitor::ask_mine(daemon, folder_, kDaemonPatience, roster_.load());
    if (seen) roster_ = seen->roster;
    return seen;
  }

  [[nodiscard]] std::optional<monitor::MineView> mine() const {
    const auto seen = sight();
    return seen ? std::optional(seen->judge(within_)) : std::nullopt;
  }

  /// They can take seconds to find. So they are kept for a while, and never hold up a second worker.
  void serve_weak_spots(Response& response) {
    constexpr Nanos kKeptFor = 30 * kSecond;
    const std::unique_lock finding(finding_, std::try_to_lock);
    if (!finding) return web::refuse(response, 503, "The weak spots are being found: ask again shortly.\n");
    try {
      if (weak_spots_.empty() || monitor::roll_clock() > found_at_ + kKeptFor) {
        const auto seen = sight();
        if (!seen) return web::refuse(response, 404, kNoGateway);
        const auto [mesh, spots] = monitor::judge_survey(*seen, within_);
        weak_spots_ = planning::weak_spots_json(spots, mesh);
        found_at_ = monitor::roll_clock();
      }
      response.set_content(weak_spots_, web::kJson);
    } catch (const std::runtime_error& error) {
      web::refuse(response, 503, fmt::format("{}\n", error.what()));
    }
  }

  [[nodiscard]] ipc::Alarms alarms() const { return ask<ipc::Alarms>(ipc::AskAlarms{}); }

  /// These cost next to nothing, so the page can ask for them far more often than for the mine.
  void serve_alarms(Response& response) const {
    try {
      const ipc::Alarms all = alarms();
      if (!all.is_gateway) return web::refuse(response, 404, kNoGateway);
      response.set_content(monitor::alarms_json(all), web::kJson);
    } catch (const std::runtime_error& error) {
      web::refuse(response, 503, fmt::format("{}\n", error.what()));
    }
  }

  [[nodiscard]] std::vector<monitor::Metric> metrics() const {
    try {
      std::vector<monitor::Metric> all = monitor::list_metrics(ask<ipc::Report>(ipc::AskReport{}));
      if (const auto view = mine()) {
        monitor::add_mine_metrics(all, *view);
        monitor::add_alarm_metrics(all, alarms());
      }
      return all;
    } catch (const ipc::Unreachable&) {
      return monitor::metrics_without_daemon();
    }
  }

  void serve_mine(const char* path, decltype(&monitor::mine_page) render, const char* type) {
    server_.routes().Get(path, [=, this](const Request&, Response& response) {
      try {
        const auto view = mine();
        if (!view) return web::refuse(response, 404, kNoGateway);
        response.set_content(render(*view, alarms()), type);
      } catch (const std::runtime_error& error) {
        // The page goes on asking, so it comes back to life with the daemon.
        if (render != monitor::mine_page)
          return web::refuse(response, 503, fmt::format("{}\n", error.what()));
        response.status = 503;
        response.set_content(render({.gateway = "this gateway", .summary = error.what()}, {}), type);
      }
    });
  }

  std::filesystem::path folder_;
  Nanos within_;
  std::string address_;
  mutable std::atomic<RosterPtr> roster_;
  std::mutex finding_;  ///< Guards the next two.
  std::string weak_spots_;
  Nanos found_at_ = 0;
  web::Server server_;
};

}  // namespace
}  // namespace meshtime

int main(int count, char** words) {
  const auto within = count == 4 ? meshtime::parse_number<meshtime::Nanos>(words[3]) : std::nullopt;
  if (!within) {
    (void)std::fputs("meshtimed starts this program itself: put [http] in its configuration\n", stderr);
    return 2;
  }
  meshtime::serve_daemon([&] { return meshtime::WebSite(words[1], words[2], *within); });
}
