// UDP between a gateway and the others.
#pragma once

#include <atomic>
#include <filesystem>

#include "device/net/cable_message.h"
#include "host/linux/cable_book.h"
#include "host/linux/introductions.h"
#include "host/linux/service.h"

namespace meshtime {

class Cable {
 public:
  /// Gives the gateway whose fresh message the bytes are.
  using Deliver = std::function<std::optional<DeviceId>(ByteView)>;
  /// Is told of each of `Introductions::guests` once a round, as a device forgets them with its roster.
  using Introduce = std::function<void(DeviceId, const PublicKey&)>;

  /// It keeps the addresses that it finds in `folder`, as the seeds may not outlive a blackout. Throws
  /// std::runtime_error if it cannot listen.
  Cable(const Address& listen, std::vector<Address> seeds, const std::filesystem::path& folder, Port& port,
        Trouble& trouble, Deliver deliver, Introductions::Install install, Introduce introduce);
  ~Cable() = default;
  Cable(const Cable&) = delete;
  Cable& operator=(const Cable&) = delete;

  /// Call before it is destroyed, if the port goes on.
  void close() { port_.unwatch(socket_.get()); }
  void send(const CableMessage& message);
  [[nodiscard]] HostTime next_wake() const { return ask_at_; }
  void on_wake();

 private:
  void send_to(const Address& address, ByteView bytes);
  void receive();
  void save();

  std::filesystem::path file_;
  std::string saved_;
  std::shared_ptr<std::atomic_flag> saving_ = std::make_shared<std::atomic_flag>();
  CableBook book_;
  Port& port_;
  Trouble& trouble_;
  Deliver deliver_;
  Introductions::Install install_;
  Introduce introduce_;
  Introductions introductions_;
  Descriptor socket_;
  Bytes buffer_ = Bytes(kMaxCableBytes);
  HostTime ask_at_;
};

}  // namespace meshtime
