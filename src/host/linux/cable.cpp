#include "host/linux/cable.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <thread>

#include "common/base/text.h"
#include "host/os/address_list.h"
#include "host/os/entropy.h"
#include "host/os/files.h"

namespace meshtime {
namespace {

/// About what the kernel charges a socket for a small datagram.
constexpr int kDatagramCharge = 1024;

/// Datagrams for dark addresses may fill only a quarter of the socket's buffer.
std::size_t room_for_probes(const Descriptor& socket) {
  int queued = 0;
  int buffer = 0;
  socklen_t size = sizeof buffer;
  if (ioctl(socket.get(), SIOCOUTQ, &queued) != 0 ||
      getsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &buffer, &size) != 0)
    return 1;
  return static_cast<std::size_t>(std::max(buffer / 4 - queued, 0) / kDatagramCharge);
}

}  // namespace

Cable::Cable(const Address& listen, std::vector<Address> seeds, const std::filesystem::path& folder,
             Port& port, Trouble& trouble, Deliver deliver, Introductions::Install install,
             Introduce introduce)
    : file_(folder / kAddressListFile),
      saved_(read_address_list(folder)),
      book_(port.report().device, listen, std::move(seeds), saved_),
      port_(port),
      trouble_(trouble),
      deliver_(std::move(deliver)),
      install_(std::move(install)),
      introduce_(std::move(introduce)),
      socket_(udp_listener(listen)) {
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  set_option(socket_, SOL_SOCKET, SO_SNDBUF, 4 << 20);
  port_.watch(socket_.get(), [this] { receive(); });
}

void Cable::send(const CableMessage& message) {
  for (const Address& address :
       book_.route(message.to, room_for_probes(socket_), host_now(), message.is_greeting)) {
    send_to(address, message.bytes);
    if (!book_.is_sought_at(message.to, address, host_now())) continue;
    const Bytes offer = introductions_.offer(address, port_.roster(), port_.device().number());
    if (!offer.empty()) send_to(address, offer);
  }
}

void Cable::send_to(const Address& address, ByteView bytes) {
  const bool sent = sendto(socket_.get(), bytes.data(), bytes.size(), 0, address.get(), address.size) >= 0;
  trouble_.note(sent ? "" : errno_text());
}

void Cable::receive() {
  Address from{.size = sizeof(sockaddr_storage)};
  const ssize_t size = recvfrom(socket_.get(), buffer_.data(), buffer_.size(), 0,
                                reinterpret_cast<sockaddr*>(&from.storage), &from.size);
  if (size < 0) return;
  const ByteView bytes = ByteView(buffer_).first(static_cast<std::size_t>(size));
  if (const auto answer = introductions_.take(from, bytes, port_.roster(), install_)) {
    if (!answer->empty()) send_to(from, *answer);
  } else if (const auto replies = book_.take(from, bytes, host_now())) {
    for (const auto& [to, reply] : *replies) send_to(to, reply);
  } else if (const auto sender = deliver_(bytes)) {
    book_.on_proof(from, *sender, host_now());
  }
}

void Cable::on_wake() {
  if (host_now() < ask_at_) return;
  ask_at_ = host_now() + CableBook::kRound;
  for (const auto& [gateway, key] : introductions_.guests(port_.roster())) introduce_(gateway, key);
  // Half of the room is left for the addresses that gateways had.
  for (const auto& [to, question] : book_.ask(random_word(), room_for_probes(socket_) / 2, host_now()))
    send_to(to, question);
  save();
}

/// On a thread that nobody waits for, as the disk may be stalled.
void Cable::save() {
  std::string text = book_.text();
  if (text == saved_ || saving_->test_and_set()) return;
  saved_ = text;
  const auto write = [file = file_, text = std::move(text), saving = saving_] {
    try {
      publish_file(file, bytes_of(text), Publish::replace);
    } catch (const std::runtime_error& error) {
      spdlog::warn("the other gateways' addresses are not saved: {}", error.what());
    }
    saving->clear();
  };
  try {
    std::thread(write).detach();
  } catch (const std::system_error&) {
    saved_.clear();
    saving_->clear();
  }
}

}  // namespace meshtime
