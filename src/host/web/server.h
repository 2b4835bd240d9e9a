// A small HTTP server, on threads of its own that take no signals.
#pragma once

#include <httplib.h>

#include <atomic>
#include <functional>
#include <string>
#include <thread>

namespace meshtime::web {

inline constexpr const char* kPlainText = "text/plain; charset=utf-8";
inline constexpr const char* kHtml = "text/html; charset=utf-8";
inline constexpr const char* kJson = "application/json; charset=utf-8";

void refuse(httplib::Response& response, int status, const std::string& why);

class Server {
 public:
  /// Sees each request before its body is read. If it returns false, it has given the response.
  using Admit = std::function<bool(const httplib::Request&, httplib::Response&)>;

  /// `host` is a numeric address, and port 0 takes a free one. Throws BadInput if it cannot listen there.
  Server(const std::string& host, int port, Admit admit);
  /// Waits for the requests in hand.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  /// For adding handlers, before `start`.
  httplib::Server& routes() { return server_; }
  void start();
  [[nodiscard]] int port() const { return port_; }

 private:
  httplib::Server server_;
  int port_ = 0;
  std::atomic<bool> ended_ = false;
  std::thread thread_;
};

/// Starts a thread on which all signals are blocked.
std::thread quiet_thread(std::function<void()> work);

}  // namespace meshtime::web
