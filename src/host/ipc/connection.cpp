#include "host/ipc/connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <system_error>
#include <utility>

#include "common/base/error.h"
#include "host/os/folder.h"
#include "host/os/host_clock.h"

namespace meshtime::ipc {
namespace {

constexpr Nanos kLongestWait = 1'000'000 * kSecond;

Descriptor connect_to(const std::filesystem::path& folder) {
  try {
    return connect_local(spare_is_trusted(folder) ? spare_socket(folder) : folder / kSocketFile, SOCK_STREAM);
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::permission_denied) {
      throw BadInput("this user may not use the device in " + folder.string() +
                     ": that needs the daemon's user or group");
    }
    std::error_code ignored;
    if (!std::filesystem::is_directory(folder, ignored))
      throw BadInput("no device folder " + folder.string());
    if (exists(folder / kJoiningSocketFile, ignored) && !exists(folder / "roster", ignored))
      throw Unreachable("the device in " + folder.string() +
                        " has not joined its mine yet: see `sudo meshtime join`");
    if (error.code() == std::errc::no_such_file_or_directory ||
        error.code() == std::errc::connection_refused) {
      throw Unreachable("no daemon is running in " + folder.string());
    }
    throw Unreachable(error.what());
  }
}

}  // namespace

Connection::Connection(const std::filesystem::path& folder) : folder_(folder), channel_(connect_to(folder)) {}

std::uint64_t Connection::send(RequestBody body, std::uint8_t version) {
  const Bytes message = encode(Request{++last_tag_, std::move(body), version});
  if (message.size() > kMaxMessageBytes) {
    throw BadInput("a request may have at most " + std::to_string(kMaxMessageBytes) + " bytes");
  }
  channel_.queue(message);
  channel_.flush();  // If the daemon has gone, `receive` says so, after any replies that it left.
  return last_tag_;
}

std::optional<Reply> Connection::receive(Nanos timeout) {
  const HostTime deadline = host_now() + std::min(timeout, kLongestWait);
  for (;;) {
    if (const auto message = channel_.next()) return decode_reply(*message);
    channel_.flush();
    const std::size_t had = channel_.unread();
    if (!channel_.fill()) throw Unreachable("the daemon closed the connection");
    if (channel_.unread() > had) continue;

    const Nanos left = deadline - host_now();
    if (left <= 0) return std::nullopt;
    pollfd wanted{.fd = fd(), .events = POLLIN};
    if (wants_write()) wanted.events |= POLLOUT;
    const timespec wait{.tv_sec = left / kSecond, .tv_nsec = left % kSecond};
    ppoll(&wanted, 1, &wait, nullptr);
  }
}

namespace {

std::uint8_t version_for(const RequestBody& body) {
  if (const auto* get = std::get_if<Get>(&body); get != nullptr && get->at_once) return kVersion;
  const bool is_for_a_report =
      std::holds_alternative<AskReport>(body) || std::holds_alternative<AskMine>(body);
  return is_for_a_report ? kReportVersion : kClientVersion;
}

}  // namespace

ReplyBody Connection::call(RequestBody body, Nanos timeout) {
  const HostTime deadline = host_now() + std::min(timeout, kLongestWait);
  const std::uint8_t version = std::min(version_for(body), newest_);
  std::optional<RequestBody> again;
  if (version > kClientVersion) again = body;
  std::uint64_t tag = send(std::move(body), version);
  while (auto reply = receive(deadline - host_now())) {
    if (reply->tag == kUntagged && again) {
      channel_ = Channel(connect_to(folder_));
      newest_ = static_cast<std::uint8_t>(version - 1);
      tag = send(*std::exchange(again, std::nullopt), kClientVersion);
      continue;
    }
    if (reply->tag == tag || reply->tag == kUntagged) return std::move(reply->body);
  }
  throw Unreachable("the daemon did not reply in time");
}

}  // namespace meshtime::ipc
