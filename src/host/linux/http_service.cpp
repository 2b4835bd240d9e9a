#include "host/linux/http_service.h"

#include <future>

#include "host/monitor/metrics.h"
#include "host/monitor/mine_page.h"
#include "host/os/mailbox.h"
#include "host/web/server.h"

namespace meshtime {
namespace {

using httplib::Request;
using httplib::Response;

constexpr auto kLoopPatience = std::chrono::seconds(2);

/// An address as it is written in a URL, less its port and brackets.
std::string host_in(const std::string& authority) {
  if (authority.starts_with('[')) return authority.substr(1, authority.find(']') - 1);
  return authority.substr(0, authority.find(':'));
}

struct Snapshot {
  ipc::Report device;
  std::optional<MineReport> mine;
  RosterPtr roster;
};

}  // namespace

struct HttpService::State {
  State(const HttpConfig& config, Platform& host)
      : platform(host),
        within(config.within),
        address(host_in(config.listen.text())),
        server(address, std::stoi(config.listen.text().substr(config.listen.text().rfind(':') + 1)),
               [this](const Request& request, Response& response) { return admit(request, response); }) {
    serve("/metrics", [this](const Snapshot& now, Response& response) {
      std::vector<monitor::Metric> metrics = monitor::list_metrics(now.device);
      if (now.mine) monitor::add_mine_metrics(metrics, judge(now));
      response.set_content(monitor::to_prometheus(metrics) + "\n",
                           "text/plain; version=0.0.4; charset=utf-8");
    });
    serve_mine("/", [](const monitor::MineView& mine, Response& response) {
      response.set_content(monitor::mine_page(mine), web::kHtml);
    });
    serve_mine("/mine.json", [](const monitor::MineView& mine, Response& response) {
      response.set_content(monitor::mine_json(mine), web::kJson);
    });
  }

  bool admit(const Request& request, Response& response) const {
    // A page from elsewhere can point a name of its own at the loopback address, but that name then shows in
    // Host.
    const std::string asked = host_in(request.get_header_value("Host"));
    if ((address.starts_with("127.") || address == "::1") && asked != address && asked != "localhost") {
      web::refuse(response, 403, "On the loopback address, ask for that address or for localhost.\n");
    } else if (request.method != "GET" && request.method != "HEAD") {
      web::refuse(response, 405, "Only GET is served.\n");
    } else {
      return true;
    }
    return false;
  }

  [[nodiscard]] monitor::MineView judge(const Snapshot& now) const {
    return monitor::judge_mine(*now.mine, *now.roster, now.device.device, within);
  }

  /// The loop only copies its state. All else is done on the request's own thread.
  void serve(const char* path, std::function<void(const Snapshot&, Response&)> respond) {
    server.routes().Get(path, [this, respond = std::move(respond)](const Request&, Response& response) {
      const auto promise = std::make_shared<std::promise<Snapshot>>();
      std::future<Snapshot> snapshot = promise->get_future();
      mailbox.post([this, promise] {
        promise->set_value(
            {port->report(), port->device().mine_report(platform.now()), port->device().roster()});
      });
      if (snapshot.wait_for(kLoopPatience) != std::future_status::ready)
        return web::refuse(response, 503, "The daemon does not answer.\n");
      respond(snapshot.get(), response);
    });
  }

  void serve_mine(const char* path, std::function<void(const monitor::MineView&, Response&)> respond) {
    serve(path, [this, respond = std::move(respond)](const Snapshot& now, Response& response) {
      if (!now.mine)
        return web::refuse(response, 404, "This device is not a gateway, so it serves only /metrics.\n");
      respond(judge(now), response);
    });
  }

  Platform& platform;
  Nanos within;
  std::string address;
  Port* port = nullptr;
  Mailbox mailbox;
  web::Server server;
};

HttpService::HttpService(const HttpConfig& config, Platform& platform)
    : state_(std::make_unique<State>(config, platform)) {}
HttpService::~HttpService() = default;

void HttpService::start(Port& port) {
  state_->port = &port;
  port.watch(state_->mailbox.fd(), [this] { state_->mailbox.run(); });
  state_->server.start();
}

}  // namespace meshtime
