#include "lab/page/live_page.h"

#include <fmt/format.h>
#include <httplib.h>

#include <atomic>
#include <charconv>
#include <chrono>
#include <csignal>
#include <future>
#include <thread>

#include "common/base/error.h"
#include "lab/page/orders.h"
#include "lab/page/view.h"

namespace meshtime::page {
namespace {

using httplib::Request;
using httplib::Response;

constexpr const char* kLoopback = "127.0.0.1";
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr std::size_t kMostOrderBytes = 4'096;
constexpr std::size_t kWorkers = 6;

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

void refuse(Response& response, int status, const std::string& why) {
  response.status = status;
  response.set_content(why, kPlainText);
}

}  // namespace

struct LivePage::State {
  State(lab::Control& control, const std::filesystem::path& path)
      : mine(&control), folder(std::filesystem::absolute(path)), view(control.scenario()) {}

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
    server.new_task_queue = [] { return new httplib::ThreadPool(kWorkers); };
    // The library's default would let a second mine share the port.
    server.set_socket_options([](int socket) {
      const int on = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    // One request a connection, so the unread body of a refused one can never pass for another.
    server.set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1).set_write_timeout(2);
    server.set_default_headers(
        {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
    server.set_pre_routing_handler([this](const Request& request, Response& response) {
      return admit(request, response) ? httplib::Server::HandlerResponse::Unhandled
                                      : httplib::Server::HandlerResponse::Handled;
    });
    server.Get("/", [this](const Request&, Response& response) {
      response.set_content(view.html(), "text/html; charset=utf-8");
    });
    server.Get("/state", [this](const Request& request, Response& response) {
      const std::string text = request.get_param_value("first");
      std::uint64_t first = 0;
      std::from_chars(text.data(), text.data() + text.size(), first);
      response.set_content(view.state(first), "application/json; charset=utf-8");
    });
    server.Post("/order", [this](const Request& request, Response& response) {
      try {
        response.set_content(carry_out(*mine, folder, request.body), kPlainText);
      } catch (const BadInput& error) {
        refuse(response, 400, error.what());
      }
    });
  }

  bool admit(const Request& request, Response& response) const {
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
  httplib::Server server;
  int port = 0;
  std::atomic<bool> ended = false;
  std::promise<void> stop;
  std::thread thread;
  std::thread watcher;
};

LivePage::LivePage(lab::Control& mine, const std::filesystem::path& folder, std::uint16_t port)
    : state_(std::make_unique<State>(mine, folder)) {
  httplib::Server& server = state_->server;
  state_->configure();
  state_->port = port == 0 ? server.bind_to_any_port(kLoopback) : port;
  if (state_->port < 0 || (port != 0 && !server.bind_to_port(kLoopback, port))) {
    throw BadInput(
        fmt::format("cannot serve the page on {}:{}: the port is in use or not allowed", kLoopback, port));
  }
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  state_->thread = std::thread([state = state_.get()] {
    state->server.listen_after_bind();
    state->ended = true;
  });
  state_->watcher = std::thread(&State::watch, state_.get());
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  // Until it runs, `stop` would do nothing.
  while (!server.is_running() && !state_->ended) std::this_thread::yield();
}

LivePage::~LivePage() {
  state_->server.stop();
  state_->stop.set_value();
  state_->thread.join();
  state_->watcher.join();
}

std::string LivePage::url() const { return fmt::format("http://{}:{}/", kLoopback, state_->port); }

}  // namespace meshtime::page
