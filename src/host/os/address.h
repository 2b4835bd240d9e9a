// UDP addresses, and sockets on them.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>

#include "host/os/descriptor.h"

namespace meshtime {

struct Address {
  sockaddr_storage storage{};
  socklen_t size = 0;
  std::string interface;  ///< The name after `%`, which need not exist yet.

  /// Takes `192.0.2.1`, `192.0.2.1:123`, `2001:db8::1` or `[fe80::1%eth0]:123`. Looks up no names, so that
  /// nothing but the address itself is ever contacted. Throws BadInput.
  static Address parse(const std::string& text, std::uint16_t default_port);

  /// The local address of a socket.
  static Address bound_to(int socket);

  /// An interface gets a new index each time that it is plugged in. True if the address now has another.
  bool follow_interface();
  [[nodiscard]] bool lacks_interface() const;

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] std::string text() const;
  /// The same without its port.
  [[nodiscard]] std::string host() const { return text().substr(0, text().rfind(':')); }
  friend bool operator==(const Address& a, const Address& b);
};

/// These make non-blocking sockets, and throw std::system_error.
Descriptor udp_socket(const Address& of_family);
Descriptor udp_listener(Address local);
void set_option(const Descriptor& socket, int level, int option, int value);
/// The host need not have the address yet.
void bind_to(const Descriptor& socket, const Address& local);

}  // namespace meshtime
