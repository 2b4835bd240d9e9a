#include "lab/run/clients.h"

#include <sys/epoll.h>

#include "common/base/error.h"

namespace meshtime::lab::processes {
namespace {

/// In host time, since it is the host's scheduling that delays a reply.
constexpr Nanos kAnswerPatience = 2 * kSecond;
constexpr std::size_t kMaxOrders = 65'536;  ///< For one device. Further ones are logged as not issued.

Answer silence() { return {.reason = Reason::daemon_silent}; }

ipc::Stamped refusal(std::string why) { return {.error = std::move(why), .answer = silence()}; }

}  // namespace

Clients::Clients(const Scenario& scenario, const Board& board, const MineFolder& folder, Logbook& logbook,
                 std::span<const DeviceNumber> devices)
    : scenario_(&scenario),
      board_(&board),
      folder_(&folder),
      logbook_(&logbook),
      poller_(epoll_create1(EPOLL_CLOEXEC)),
      latest_(scenario.devices()) {
  if (!poller_) throw_errno("cannot watch the devices' sockets");
  for (const DeviceNumber device : devices) clients_.emplace(device, Client{Oscillator(scenario, device)});
}

void Clients::apply(DeviceNumber device, const Happening& event) {
  if (const auto found = clients_.find(device); found != clients_.end())
    found->second.oscillator.apply(event);
}

void Clients::attach(const News& news) {
  Client& client = clients_.at(news.device);
  try {
    client.connection.emplace(folder_->of(news.device));
  } catch (const std::runtime_error&) {
    return;  // It has died already, or somebody has removed its folder.
  }
  client.started = news.at;
  client.boot = news.boot;
  client.overdue = false;
  watch(news.device, EPOLL_CTL_ADD);
  if (!client.offer.empty()) offer_roster(news.device, std::exchange(client.offer, {}));
  for (const StampOrder& order : std::exchange(client.early, {})) {
    // Before its counter started, the device was not running, and could capture no event.
    if (order.at >= client.started) stamp(order);
  }
}

void Clients::offer_roster(DeviceNumber device, Bytes updates) {
  const auto found = clients_.find(device);
  if (found == clients_.end()) return;
  if (!found->second.connection) {
    found->second.offer = std::move(updates);
    return;
  }
  send(device, ipc::OfferRoster{std::move(updates)});
  --awaited_;  // Its reply is of no use.
}

void Clients::watch(DeviceNumber device, int operation) {
  Client& client = clients_.at(device);
  if (!client.connection) return;
  const bool wants_room = client.connection->wants_write();
  if (std::exchange(client.awaiting_room, wants_room) == wants_room && operation == EPOLL_CTL_MOD) return;
  epoll_event wanted{.events = wants_room ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.u32 = device}};
  if (epoll_ctl(fd(), operation, client.connection->fd(), &wanted) != 0) throw_errno("cannot watch a socket");
}

void Clients::detach(DeviceNumber device) {
  receive(device);
  hang_up(device);
  latest_[device] = {};
}

void Clients::hang_up(DeviceNumber device) {
  Client& client = clients_.at(device);
  watch(device, EPOLL_CTL_DEL);
  client.connection.reset();
  awaited_ -= client.questions.size() + client.orders.size();
  client.questions.clear();
  for (const auto& [tag, order] : std::exchange(client.orders, {}))
    finish(order, refusal("the device stopped"));
  for (const StampOrder& order : std::exchange(client.early, {}))
    finish({order}, refusal("it never started"));
}

std::uint64_t Clients::send(DeviceNumber device, ipc::RequestBody request) {
  std::optional<ipc::Connection>& connection = clients_.at(device).connection;
  ensure(connection.has_value(), "requests go to connected devices");
  const std::uint64_t tag = connection->send(std::move(request));
  watch(device, EPOLL_CTL_MOD);
  ++awaited_;
  return tag;
}

void Clients::ask(DeviceNumber device, std::uint32_t round, bool frozen) {
  Client& client = clients_.at(device);
  const Question question{round, board_->now()};
  if (frozen || client.overdue || !client.connection) return log_answer(device, question, silence());
  const std::uint64_t tag = send(device, ipc::Now{});
  client.questions[tag] = question;
  deadlines_.push_back({host_now() + kAnswerPatience, device, client.started, tag});
}

void Clients::miss(DeviceNumber device, std::uint32_t round, Nanos at) {
  log_answer(device, {round, at}, silence());
}

void Clients::stamp(const StampOrder& order) {
  Client& client = clients_.at(order.device);
  if (client.orders.size() + client.early.size() >= kMaxOrders) return finish({order}, refusal("too many"));
  if (!client.connection) return client.early.push_back(order);
  if (order.at < client.started) return;
  const ipc::Captured reading{client.oscillator.counter(client.started, order.at), client.boot};
  const ipc::Event event{
      .digest = order.digest(), .at = reading, .data = order.reading(), .urgent = order.urgent};
  client.orders[send(order.device, ipc::Stamp{{event}})] = {order};
}

void Clients::stamp(DeviceNumber device, const Digest& digest, OnStamp done) {
  const auto found = clients_.find(device);
  if (found == clients_.end()) return done(refusal("it runs on another host"));
  if (!found->second.connection) return done(refusal("it is not running"));
  found->second.orders[send(device, ipc::Stamp{{{digest}}})] = {{}, std::move(done)};
}

void Clients::take_replies() {
  std::array<epoll_event, 256> ready{};
  const int count = epoll_wait(fd(), ready.data(), ready.size(), 0);
  for (int i = 0; i < count; ++i) receive(ready.at(static_cast<std::size_t>(i)).data.u32);
}

void Clients::receive(DeviceNumber device) {
  std::optional<ipc::Connection>& connection = clients_.at(device).connection;
  if (!connection) return;
  try {
    while (const std::optional<ipc::Reply> reply = connection->receive(0)) on_reply(device, *reply);
    watch(device, EPOLL_CTL_MOD);
  } catch (const ipc::Unreachable&) {
    hang_up(device);
  }
}

void Clients::on_reply(DeviceNumber device, const ipc::Reply& reply) {
  Client& client = clients_.at(device);
  client.overdue = false;
  if (const auto asked = client.questions.extract(reply.tag); !asked.empty()) {
    --awaited_;
    Question question = asked.mapped();
    const auto* answer = std::get_if<Answer>(&reply.body);
    if (answer != nullptr) question.at = client.oscillator.when(client.started, answer->counter, question.at);
    log_answer(device, question, answer != nullptr ? *answer : silence());
  } else if (const auto ordered = client.orders.extract(reply.tag); !ordered.empty()) {
    --awaited_;
    const auto* stamped = std::get_if<ipc::Stamped>(&reply.body);
    const auto* refused = std::get_if<ipc::Refusal>(&reply.body);
    finish(ordered.mapped(),
           stamped != nullptr ? *stamped : refusal(refused != nullptr ? refused->reason : "?"));
  }
}

void Clients::expire() {
  for (; !deadlines_.empty() && deadlines_.front().at <= host_now(); deadlines_.pop_front()) {
    const Deadline deadline = deadlines_.front();
    Client& client = clients_.at(deadline.device);
    if (client.started != deadline.started || !client.questions.contains(deadline.tag)) continue;
    receive(deadline.device);  // It may be the lab that was slow.
    const auto asked = client.questions.extract(deadline.tag);
    if (asked.empty()) continue;
    --awaited_;
    client.overdue = true;
    log_answer(deadline.device, asked.mapped(), silence());
  }
}

void Clients::give_up() {
  for (auto& [device, client] : clients_) {
    for (const auto& [tag, question] : client.questions) log_answer(device, question, silence());
    hang_up(device);
  }
}

void Clients::log_answer(DeviceNumber device, Question question, const Answer& answer) {
  latest_[device] = {question.at, answer};
  if (question.at >= scenario_->duration) return;
  logbook_->add(entry::Asked{question.round, entry::Seen::of(question.at, device, answer)});
}

void Clients::finish(const Order& order, const ipc::Stamped& stamped) {
  if (order.done) return order.done(stamped);
  entry::Stamp row{entry::Seen::of(order.order.at, order.order.device, stamped.answer), order.order.burst};
  row.urgent = order.order.urgent;
  if (stamped.error.empty()) {
    ++stamps_issued_;
    row.issued = board_->now();
    row.id = stamped.id;
    row.copies = static_cast<std::uint32_t>(stamped.copies);
    row.record = fingerprint(stamped.record, stamped.answer);
  }
  logbook_->add(row);
}

}  // namespace meshtime::lab::processes
