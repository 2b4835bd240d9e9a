// A small HTTP server, on threads of its own that take no signals. Whatever clients do, its memory is
// bounded, and none of them keeps another waiting.
#pragma once

#include <httplib.h>

#include <functional>
#include <memory>
#include <string>
#include <thread>

namespace meshtime::web {

inline constexpr const char* kPlainText = "text/plain; charset=utf-8";
inline constexpr const char* kHtml = "text/html; charset=utf-8";
/// With any parameter, httplib would not compress it.
inline constexpr const char* kJson = "application/json";

/// Of headers and body together.
inline constexpr std::size_t kMaxRequestBytes = 32'768;
/// Past either of these, the oldest connection is closed.
inline constexpr std::size_t kMaxConnections = 128;
inline constexpr std::size_t kMaxUnsentBytes = 16U << 20U;

void refuse(httplib::Response& response, int status, const std::string& why);

class Server {
 public:
  /// Sees each request before its body is decoded. If it returns false, it has given the response.
  using Admit = std::function<bool(const httplib::Request&, httplib::Response&)>;

  /// `host` is a numeric address, and port 0 takes a free one. Throws BadInput if it cannot listen there.
  Server(const std::string& host, int port, Admit admit);
  /// Waits for the handlers that are running.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  /// For adding handlers, before `start`.
  httplib::Server& routes();
  void start();
  [[nodiscard]] int port() const { return port_; }

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
  int port_ = 0;
  std::thread thread_;
};

/// Starts a thread on which all signals are blocked.
std::thread quiet_thread(std::function<void()> work);

}  // namespace meshtime::web
