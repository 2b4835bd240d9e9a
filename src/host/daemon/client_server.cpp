#include "host/daemon/client_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/error.h"
#include "host/os/folder.h"

namespace meshtime {
namespace {

/// Timekeeping waits for no more than this, and one request.
constexpr Nanos kSlice = 5 * kMillisecond;
constexpr Nanos kRestWithoutDescriptors = 100 * kMillisecond;

int events_of(const ipc::Channel& channel) {
  pollfd asked{.fd = channel.fd(), .events = POLLIN};
  poll(&asked, 1, 0);
  return asked.revents;
}

/// Sets `path` to where it listens.
Descriptor listen_for(const std::filesystem::path& folder, std::filesystem::path& path) {
  unlink(spare_socket(folder).c_str());
  Descriptor listener;
  try {
    listener = bind_local(path = folder / ipc::kSocketFile, SOCK_STREAM, 0660);
  } catch (const std::system_error& error) {
    listener = bind_local(path = spare_socket(folder), SOCK_STREAM, 0660);
    spdlog::warn("{}, so clients are served at {}", error.what(), path.string());
  }
  if (listen(listener.get(), SOMAXCONN) != 0) throw_errno("cannot listen on " + path.string());
  return listener;
}

}  // namespace

ClientServer::ClientServer(EventLoop& loop, const std::filesystem::path& folder, Clock clock, Handler handler)
    : loop_(loop),
      folder_(folder),
      identity_(identity_of(folder)),
      clock_(std::move(clock)),
      handler_(std::move(handler)),
      listener_(listen_for(folder, path_)) {}

ClientServer::~ClientServer() { unlink(path_.c_str()); }

void ClientServer::keep_listening() {
  if (access(path_.c_str(), F_OK) == 0 || errno != ENOENT || identity_of(folder_) != identity_) return;
  try {
    Descriptor listener = listen_for(folder_, path_);
    accepting_.reset();
    listener_ = std::move(listener);
    spdlog::warn("{} had been deleted, and has been made again", path_.string());
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
}

void ClientServer::accept() {
  Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS)) {
    accepting_.reset();  // The newcomer is still there, and would wake the loop without end.
    accept_from_ = host_now() + kRestWithoutDescriptors;
  }
  if (!socket) return;
  // One that has only just connected, or had its reply, may be sending a request even now.
  if (clients_.size() >= kMaxClients && !drop_idlest(kSecond) &&
      clients_.size() >= kMaxClients + kMaxSpareClients && !drop_idlest(0)) {
    ipc::Channel channel(std::move(socket));
    refuse(channel, "the daemon already has its limit of " + std::to_string(kMaxClients) + " clients");
    channel.flush();
    return;
  }
  const std::uint64_t id = ++last_id_;
  Client& client = clients_.try_emplace(id, std::move(socket)).first->second;
  client.last_active = host_now();
  client.watch.emplace(loop_, client.channel.fd(), [this, id, &client] { read(id, client); });
}

bool ClientServer::is_crowded() const {
  const auto waits = [](const auto& each) { return each.second.owed > 0 && !each.second.finished; };
  return clients_.size() > kMaxClients &&
         std::cmp_greater(std::ranges::count_if(clients_, waits), kMaxClients);
}

bool ClientServer::drop_idlest(Nanos idle_for) {
  std::multimap<HostTime, std::uint64_t> idle;
  const HostTime now = host_now();
  for (const auto& [id, client] : clients_) {
    if (client.owed == 0 && !client.touched && now - client.last_active >= idle_for)
      idle.emplace(client.last_active, id);
  }
  const auto idlest = std::ranges::find_if(
      idle, [&](const auto& each) { return events_of(clients_.at(each.second).channel) != POLLIN; });
  if (idlest == idle.end()) return false;
  ++dropped_;
  close(idlest->second);
  return true;
}

void ClientServer::read(std::uint64_t id, Client& client) {
  if (!client.waiting.empty()) return client.watch->set_reading(false);
  client.finished = !client.channel.fill();
  client.asked = host_now();
  client.arrived = clock_(client.asked);
  std::vector<ipc::Request>& requests = client.waiting;
  try {
    while (const auto message = client.channel.next()) requests.push_back(ipc::decode_request(*message));
  } catch (const BadInput& error) {
    refuse(client.channel, error.what());
    client.finished = true;
  }
  if (client.finished) client.watch->set_reading(false);
  client.owed += requests.size();
  touch(id, client);
  if (requests.empty()) return;
  client.last_active = host_now();
  client.version = requests.back().version;
  std::ranges::reverse(requests);
  turns_.push_back(id);
  if (turns_.size() == 1) serve();  // Otherwise a call is on its way.
}

void ClientServer::serve() {
  for (const HostTime end = host_now() + kSlice; !turns_.empty(); turns_.pop_front()) {
    if (host_now() > end) return loop_.post([this] { serve(); });
    const auto found = clients_.find(turns_.front());
    if (found == clients_.end()) continue;
    auto& [id, client] = *found;
    if (!client.arrived) client.arrived = clock_(client.asked);
    awaiting_clock_ = !client.arrived;
    if (!client.arrived) return;
    handler_(id, client.waiting.back(), *client.arrived);
    client.waiting.pop_back();
    client.waiting.empty() ? client.waiting.shrink_to_fit() : turns_.push_back(id);
    if (client.waiting.empty()) client.watch->set_reading(!client.finished);
  }
}

void ClientServer::resume() {
  if (std::exchange(awaiting_clock_, false)) serve();
}

void ClientServer::owe(const ReplyTo& to, std::size_t more) {
  if (const auto found = clients_.find(to.client); found != clients_.end()) found->second.owed += more;
}

void ClientServer::reply(const ReplyTo& to, ipc::ReplyBody body) {
  const auto found = clients_.find(to.client);
  if (found == clients_.end()) return;
  Client& client = found->second;
  if (--client.owed == 0) client.last_active = host_now();
  // One that is past the limit by itself is dropped at the next flush.
  if (client.channel.unsent() <= kMaxBufferedBytes)
    client.channel.queue(encode(ipc::Reply{to.tag, std::move(body), client.version}));
  touch(to.client, client);
}

void ClientServer::touch(std::uint64_t id, Client& client) {
  if (!std::exchange(client.touched, true)) touched_.push_back(id);
}

void ClientServer::refuse(ipc::Channel& channel, std::string reason) {
  ++dropped_;
  channel.queue(encode(ipc::Reply{ipc::kUntagged, ipc::Refusal{std::move(reason)}, ipc::kOldestVersion}));
}

void ClientServer::flush() {
  if (!accepting_ && host_now() >= accept_from_)
    accepting_.emplace(loop_, listener_.get(), [this] { accept(); });
  for (const std::uint64_t id : std::exchange(touched_, {})) {
    Client& client = clients_.at(id);
    client.touched = false;
    const bool overflowed = client.channel.unsent() > kMaxBufferedBytes;
    const bool alive = !overflowed && client.channel.flush();
    const std::size_t buffered = client.channel.held() + client.waiting.capacity() * sizeof(ipc::Request);
    buffered_ = buffered_ - std::exchange(client.buffered, buffered) + buffered;
    // One that has hung up, as at its timeout, can read no reply. Its requests stand.
    const bool is_gone =
        client.finished && client.waiting.empty() && (events_of(client.channel) & POLLHUP) != 0;
    if (!alive || is_gone || (client.finished && client.owed == 0 && client.channel.unsent() == 0)) {
      dropped_ += overflowed ? 1 : 0;
      close(id);
    } else if (client.channel.unsent() > 0) {
      client.watch->await_room([this, id, &client] { touch(id, client); });
    }
  }
  while (buffered_ > kMaxBufferedBytes) {
    const auto holds_less = [](const auto& a, const auto& b) {
      return a.second.buffered < b.second.buffered;
    };
    ++dropped_;
    close(std::max_element(clients_.begin(), clients_.end(), holds_less)->first);
  }
}

void ClientServer::close(std::uint64_t id) {
  buffered_ -= clients_.at(id).buffered;
  std::erase(touched_, id);
  clients_.erase(id);
}

}  // namespace meshtime
