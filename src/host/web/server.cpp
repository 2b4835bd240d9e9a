// cpp-httplib parses and routes, but never touches a socket: it would give each client a thread, and take any
// number of headers. Asio gathers each request whole, and sends each reply.
#include "host/web/server.h"

#include <fmt/format.h>

#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <asio/write.hpp>
#include <csignal>
#include <list>
#include <map>

#include "common/base/error.h"

namespace meshtime::web {
namespace {

using asio::ip::tcp;

constexpr std::size_t kWorkers = 3;
constexpr std::chrono::seconds kPatience{30};
constexpr std::string_view kTooLong =
    "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

using Likeness = std::array<std::size_t, 3>;

/// One request and its reply. A connection has no other, so the body of a refused one cannot pass for one.
struct Exchange final : httplib::Stream {
  explicit Exchange(tcp::socket accepted) : link(std::move(accepted)), timer(link.get_executor(), kPatience) {
    asio::error_code gone;
    sender = link.remote_endpoint(gone).address().to_string();
    mark({});
  }

  /// True once the headers have come, and as much body as they state, if that can fit.
  [[nodiscard]] bool is_whole() const {
    const std::size_t end = request.find("\r\n\r\n");
    if (end == std::string::npos) return false;
    const std::string head = request.substr(0, end);
    constexpr std::string_view kLength = "\nContent-Length:";
    const char* stated = strcasestr(head.c_str(), kLength.data());
    const std::size_t body = stated == nullptr ? 0 : std::strtoull(stated + kLength.size(), nullptr, 10);
    return body > kMaxRequestBytes || request.size() >= end + 4 + body;
  }

  /// Call with nothing until the request is whole.
  void mark(std::string_view whole) {
    const std::size_t start = whole.find(' ') + 1;
    const std::string_view path = whole.substr(start, whole.find_first_of(" ?", start) - start);
    const std::hash<std::string> hash;
    marks = {hash(sender), hash(fmt::format("{} {}", sender, path)),
             hash(fmt::format("{}\n{}", sender, whole))};
  }

  ssize_t read(char* into, std::size_t size) override {
    const std::size_t count = request.copy(into, size, parsed);
    parsed += count;
    return static_cast<ssize_t>(count);
  }
  ssize_t write(const char* from, std::size_t size) override {
    reply.append(from, size);
    return static_cast<ssize_t>(size);
  }
  [[nodiscard]] bool is_readable() const override { return true; }
  [[nodiscard]] bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] int socket() const override { return 0; }

  tcp::socket link;
  asio::steady_timer timer;
  std::array<char, 4096> piece{};
  std::string request;
  std::string sender;
  Likeness marks{};  ///< Hashes of its sender, of that with its path, and of that with its words.
  std::size_t parsed = 0;
  std::string reply;  ///< A worker's, until `unsent` is set.
  std::size_t unsent = 0;
  bool answered = false;
};

}  // namespace

class Server::Impl final : public httplib::Server {
 public:
  void accept() {
    acceptor.async_accept([this](const asio::error_code& error, tcp::socket link) {
      if (!error) {
        const Held exchange = open_.emplace_back(std::make_shared<Exchange>(std::move(link)));
        exchange->timer.async_wait([this, exchange](const asio::error_code&) { close(exchange); });
        receive(exchange);
      }
      if (!open_.empty() && (open_.size() > kMaxConnections || error == asio::error::no_descriptors))
        close(Held(*std::ranges::max_element(open_, {}, crowding())));
      accept();
    });
  }

  void run() {
    workers_ = std::make_unique<asio::thread_pool>(kWorkers);
    accept();
    context.run();
    workers_.reset();
  }

  asio::io_context context;
  tcp::acceptor acceptor{context};

 private:
  using Held = std::shared_ptr<Exchange>;

  /// How many open connections come from where this one does, how many of those ask for its path, and how
  /// many in its very words. The most crowded give way first and are served last, so a flood takes nobody
  /// else's place.
  [[nodiscard]] std::function<Likeness(const Held&)> crowding() const {
    std::map<std::size_t, std::size_t> counts;
    for (const Held& each : open_) {
      for (const std::size_t mark : each->marks) ++counts[mark];
    }
    return [counts = std::move(counts)](const Held& each) {
      Likeness crowds = each->marks;
      for (std::size_t& crowd : crowds) crowd = counts.at(crowd);
      return crowds;
    };
  }

  void close(const Held& exchange) {
    asio::error_code ignored;
    (void)exchange->link.close(ignored);
    exchange->timer.cancel();
    open_.remove(exchange);
  }

  void receive(const Held& exchange) {
    const auto take = [this, exchange](const asio::error_code& error, std::size_t count) {
      if (error) return close(exchange);
      // Closing with bytes unread would reset the connection, and could lose the reply.
      if (exchange->answered) return receive(exchange);
      exchange->request.append(exchange->piece.data(), count);
      if (exchange->request.size() > kMaxRequestBytes) {
        exchange->reply = kTooLong;
        return send(exchange);
      }
      if (!exchange->is_whole()) return receive(exchange);
      if (!exchange->link.is_open()) return;
      exchange->mark(exchange->request);
      waiting_.push_back(exchange);
      dispatch();
    };
    exchange->link.async_read_some(asio::buffer(exchange->piece), take);
  }

  void dispatch() {
    waiting_.remove_if([](const Held& each) { return !each->link.is_open(); });
    for (; working_ < kWorkers && !waiting_.empty(); ++working_, waiting_.pop_front()) {
      waiting_.splice(waiting_.begin(), waiting_, std::ranges::min_element(waiting_, {}, crowding()));
      asio::post(*workers_, [this, exchange = waiting_.front()]() mutable {
        bool closed = false;
        process_request(*exchange, true, closed, [](httplib::Request& request) {
          // Each range could repeat the whole reply, and Brotli takes seconds over a large one.
          request.ranges.clear();
          const bool gzip = request.get_header_value("Accept-Encoding").find("gzip") != std::string::npos;
          request.headers.erase("Accept-Encoding");
          if (gzip) request.set_header("Accept-Encoding", "gzip");
        });
        asio::post(context, [this, exchange = std::move(exchange)] {
          --working_;
          send(exchange);
          dispatch();
        });
      });
    }
  }

  void send(const Held& exchange) {
    exchange->unsent = exchange->reply.size();
    std::size_t unsent = 0;
    for (const Held& each : std::vector(open_.rbegin(), open_.rend())) {
      unsent += each->unsent;
      if (unsent > kMaxUnsentBytes && each->unsent > 0 && each != exchange) close(each);
    }
    asio::async_write(exchange->link, asio::buffer(exchange->reply),
                      [this, exchange](asio::error_code error, std::size_t /*count*/) {
                        std::string().swap(exchange->reply);
                        exchange->answered = true;
                        exchange->unsent = 0;
                        (void)exchange->link.shutdown(tcp::socket::shutdown_send, error);
                        receive(exchange);
                      });
  }

  std::list<Held> open_;  ///< The oldest first.
  std::list<Held> waiting_;
  std::size_t working_ = 0;
  std::unique_ptr<asio::thread_pool> workers_;  ///< Made by `run`, so that its threads take no signals.
};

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

Server::Server(const std::string& host, int port, Admit admit) : impl_(std::make_unique<Impl>()) {
  impl_->set_payload_max_length(kMaxRequestBytes);
  impl_->set_default_headers(
      {{"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}, {"X-Frame-Options", "DENY"}});
  impl_->set_pre_routing_handler(
      [admit = std::move(admit)](const httplib::Request& request, httplib::Response& response) {
        using Outcome = httplib::Server::HandlerResponse;
        return admit(request, response) ? Outcome::Unhandled : Outcome::Handled;
      });
  try {
    if (port < 0 || port > UINT16_MAX) throw std::system_error(EINVAL, std::generic_category());
    impl_->acceptor = {impl_->context, {asio::ip::make_address(host), static_cast<std::uint16_t>(port)}};
    port_ = impl_->acceptor.local_endpoint().port();
  } catch (const std::system_error& error) {
    throw BadInput(fmt::format("cannot serve the page on {}:{}: {}", host, port, error.code().message()));
  }
}

httplib::Server& Server::routes() { return *impl_; }

void Server::start() {
  thread_ = quiet_thread([this] { impl_->run(); });
}

Server::~Server() {
  impl_->context.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace meshtime::web
