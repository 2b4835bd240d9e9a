#include "host/web/server.h"

#include <fmt/format.h>

#include <csignal>

#include "common/base/error.h"

namespace meshtime::web {
namespace {

constexpr std::size_t kWorkers = 6;

}  // namespace

void refuse(httplib::Response& response, int status, const std::string& why) {
  response.status = status;
  response.set_content(why, kPlainText);
}

std::thread quiet_thread(std::function<void()> work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(std::move(work));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

Server::Server(const std::string& host, int port, Admit admit) {
  server_.new_task_queue = [] { return new httplib::ThreadPool(kWorkers); };
  // The library's default would let a second program share the port.
  server_.set_socket_options([](int socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  // One request a connection, so the unread body of a refused one can never pass for another.
  server_.set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1).set_write_timeout(2);
  server_.set_default_headers(
      {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
  server_.set_pre_routing_handler(
      [admit = std::move(admit)](const httplib::Request& request, httplib::Response& response) {
        using Outcome = httplib::Server::HandlerResponse;
        return admit(request, response) ? Outcome::Unhandled : Outcome::Handled;
      });
  port_ = port == 0 ? server_.bind_to_any_port(host) : port;
  if (port_ < 0 || (port != 0 && !server_.bind_to_port(host, port)))
    throw BadInput(
        fmt::format("cannot serve the page on {}:{}: the port is in use or not allowed", host, port));
}

void Server::start() {
  thread_ = quiet_thread([this] {
    server_.listen_after_bind();
    ended_ = true;
  });
  // Until it runs, `stop` would do nothing.
  while (!server_.is_running() && !ended_) std::this_thread::yield();
}

Server::~Server() {
  if (!thread_.joinable()) start();  // Only a server that has run closes its socket.
  server_.stop();
  thread_.join();
}

}  // namespace meshtime::web
