#include "lab/page/live_page.h"

#include <fmt/format.h>

#include <charconv>
#include <chrono>
#include <future>
#include <thread>

#include "common/base/error.h"
#include "host/web/server.h"
#include "lab/page/orders.h"
#include "lab/page/view.h"

namespace meshtime::page {
namespace {

using httplib::Request;
using httplib::Response;
using web::kPlainText;
using web::refuse;

constexpr const char* kLoopback = "127.0.0.1";
constexpr std::size_t kMostOrderBytes = 4'096;

/// A page from elsewhere can make a browser send requests here, but cannot choose these headers. A name that
/// it has pointed at this address shows in Host.
bool from_own_page(const Request& request, int port) {
  const std::string host = request.get_header_value("Host");
  const std::string suffix = port == 80 ? "" : fmt::format(":{}", port);
  if (host != kLoopback + suffix && host != "localhost" + suffix) return false;
  if (request.has_header("Origin") && request.get_header_value("Origin") != "http://" + host) return false;
  const std::string site = request.get_header_value("Sec-Fetch-Site");
  return site.empty() || site == "same-origin" || site == "none";
}

}  // namespace

struct LivePage::State {
  State(lab::Control& control, const std::filesystem::path& path, std::uint16_t port)
      : mine(&control),
        folder(std::filesystem::absolute(path)),
        view(control.scenario()),
        server(kLoopback, port,
               [this](const Request& request, Response& response) { return admit(request, response); }) {}

  /// Looks once a second even with no browser open, so that one that comes later gets the plots so far.
  void watch() {
    const std::future<void> stopped = stop.get_future();
    do {
      try {
        view.show(mine->snapshot());
      } catch (const BadInput&) {
        // The mine is still starting, or has stopped.
      }
    } while (stopped.wait_for(std::chrono::seconds(1)) == std::future_status::timeout);
  }

  void configure() {
    server.routes().Get(
        "/", [this](const Request&, Response& response) { response.set_content(view.html(), web::kHtml); });
    server.routes().Get("/state", [this](const Request& request, Response& response) {
      const std::string text = request.get_param_value("first");
      std::uint64_t first = 0;
      std::from_chars(text.data(), text.data() + text.size(), first);
      response.set_content(view.state(first), web::kJson);
    });
    server.routes().Post("/order", [this](const Request& request, Response& response) {
      try {
        response.set_content(carry_out(*mine, folder, request.body), kPlainText);
      } catch (const lab::UnknownOutcome& error) {
        refuse(response, 504, fmt::format("Unknown: {}", error.what()));
      } catch (const BadInput& error) {
        refuse(response, 400, error.what());
      }
    });
  }

  bool admit(const Request& request, Response& response) const {
    const int port = server.port();
    const bool posts = request.method == "POST";
    if (!from_own_page(request, port)) {
      refuse(response, 403,
             fmt::format("Open http://{}:{}/ itself. Other hosts and origins are refused.", kLoopback, port));
    } else if (!posts && request.method != "GET") {
      refuse(response, 405, "only GET and POST are served");
    } else if (posts && request.get_header_value("Content-Type") != "application/json") {
      refuse(response, 415, "an order is application/json");
    } else if (posts && (!request.has_header("Content-Length") || request.has_header("Transfer-Encoding") ||
                         request.has_header("Content-Encoding") ||
                         request.get_header_value<std::uint64_t>("Content-Length") > kMostOrderBytes)) {
      refuse(response, 413,
             fmt::format("an order is plain, of a stated length of at most {} bytes", kMostOrderBytes));
    } else {
      return true;
    }
    return false;
  }

  lab::Control* mine;
  std::filesystem::path folder;
  View view;
  std::promise<void> stop;
  std::thread watcher;
  web::Server server;
};

LivePage::LivePage(lab::Control& mine, const std::filesystem::path& folder, std::uint16_t port)
    : state_(std::make_unique<State>(mine, folder, port)) {
  state_->configure();
  state_->server.start();
  state_->watcher = web::quiet_thread([state = state_.get()] { state->watch(); });
}

LivePage::~LivePage() {
  state_->stop.set_value();
  state_->watcher.join();
}

std::string LivePage::url() const { return fmt::format("http://{}:{}/", kLoopback, state_->server.port()); }

}  // namespace meshtime::page
