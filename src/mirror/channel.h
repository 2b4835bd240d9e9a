// Messages over TLS 1.3 between two holders of roster keys.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <functional>
#include <memory>

#include "common/crypto/crypto.h"
#include "host/os/address.h"

namespace meshtime::mirror {

/// The handshake proves which key the other end holds. Whether to trust that is for the caller and its
/// roster. Calls block, and throw std::runtime_error, as they do after 20 s with no progress. The process
/// must ignore SIGPIPE.
class Channel {
 public:
  enum class Role : std::uint8_t { calls, answers };

  /// The socket must outlive it.
  Channel(const Descriptor& socket, const KeyPair& key, Role role);

  [[nodiscard]] const PublicKey& peer() const { return peer_; }
  void send(ByteView message);
  /// Whether something has come, or the other end has gone, within that time.
  [[nodiscard]] bool await(std::chrono::milliseconds span) const;
  Bytes receive(std::size_t most_bytes);

 private:
  /// A signal, even one that only stops the program for a while, interrupts a socket that has a timeout.
  void require(const std::function<int()>& call) const;
  Bytes read(std::size_t size);

  std::shared_ptr<SSL> link_;
  PublicKey peer_{};
};

/// These make blocking TCP sockets, and throw std::system_error.
Descriptor tcp_socket(const Address& of_family);
Descriptor tcp_listener(const Address& local);
void connect_to(const Descriptor& socket, const Address& remote);

}  // namespace meshtime::mirror
