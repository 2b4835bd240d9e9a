// The listening socket and its clients' connections.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "host/daemon/event_loop.h"
#include "host/ipc/channel.h"
#include "host/ipc/protocol.h"

namespace meshtime {

/// Where a request's replies go. It stays safe to use after its client has gone.
struct ReplyTo {
  std::uint64_t client = 0;
  std::uint64_t tag = 0;
};

class ClientServer {
 public:
  /// Past this, a newcomer displaces the client that has been idle longest.
  static constexpr std::size_t kMaxClients = 256;
  /// If none is idle, so many more are let in. Their ordinary stamps are refused, which keeps room for alarms
  /// and for questions.
  static constexpr std::size_t kMaxSpareClients = 256;
  /// Past this in all buffers together, the client that holds most is dropped.
  static constexpr std::size_t kMaxBufferedBytes = 32U << 20U;

  /// Takes a request, with the counter at which it was read, and owes it its replies.
  using Handler = std::function<void(std::uint64_t client, const ipc::Request&, Counter arrived)>;
  /// As `Platform::reading_since`. Requests wait for it, and `resume` asks again.
  using Clock = std::function<std::optional<Counter>(HostTime asked)>;

  /// Listens in the folder, for its user and group. The caller holds the folder's lock.
  ClientServer(EventLoop& loop, const std::filesystem::path& folder, Clock clock, Handler handler);
  ~ClientServer();
  ClientServer(const ClientServer&) = delete;
  ClientServer& operator=(const ClientServer&) = delete;

  /// Notes that a request has `more` replies beyond the usual one.
  void owe(const ReplyTo& to, std::size_t more);
  void reply(const ReplyTo& to, ipc::ReplyBody body);
  /// Serves the requests that were waiting for the clock, if it has come far enough.
  void resume();
  /// Writes the replies so far, and closes connections that are finished.
  void flush();

  /// Makes the socket again if it has been deleted, but never under the mount point of a disk that has gone.
  void keep_listening();

  /// More than `kMaxClients` are waiting for replies.
  [[nodiscard]] bool is_crowded() const;
  /// Connections that were closed for breaking the protocol or a limit.
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

 private:
  struct Client {
    explicit Client(Descriptor socket) : channel(std::move(socket)) {}
    ipc::Channel channel;
    std::optional<DescriptorWatch> watch;
    std::vector<ipc::Request> waiting;  ///< Last first. No more is read until they have had their turn.
    HostTime asked;
    std::optional<Counter> arrived;
    std::size_t owed = 0;
    std::size_t buffered = 0;  ///< Its share of `buffered_`.
    bool finished = false;     ///< It will send no more.
    bool touched = false;
    std::uint8_t version = ipc::kVersion;  ///< That of its latest request.
    HostTime last_active;
  };

  void accept();
  /// False if every client is waiting for a reply, or has been active too lately.
  bool drop_idlest(Nanos idle_for);
  void read(std::uint64_t id, Client& client);
  /// Serves clients in turn, one request each, and gives the loop back before long.
  void serve();
  void touch(std::uint64_t id, Client& client);
  void refuse(ipc::Channel& channel, std::string reason);
  void close(std::uint64_t id);

  EventLoop& loop_;
  std::filesystem::path folder_;
  std::string identity_;
  std::filesystem::path path_;
  Clock clock_;
  Handler handler_;
  Descriptor listener_;
  std::optional<DescriptorWatch> accepting_;
  HostTime accept_from_;
  std::deque<std::uint64_t> turns_;  ///< Clients that have requests waiting.
  bool awaiting_clock_ = false;
  std::map<std::uint64_t, Client> clients_;
  std::vector<std::uint64_t> touched_;
  std::size_t buffered_ = 0;
  std::uint64_t last_id_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace meshtime
