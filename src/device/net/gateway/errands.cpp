#include "device/net/gateway/errands.h"

#include <algorithm>

namespace meshtime::net {

using Topic = CablePeers::Topic;

void Errands::begin(std::uint64_t client, const Errand& errand) {
  if (errand.tree.empty() || errand.tree.size() > Errand::kMaxStops ||
      errand.vehicles.size() > Errand::kMaxAsked)
    return;
  Writer out;
  out.word(client);
  out.word(errand.nonce);
  out.byte(errand.in_detail ? 1 : 0);
  write_tree(out, errand.tree);
  write_devices(out, errand.vehicles);
  out.raw(errand.asker);
  const DeviceId root = errand.tree[0].device;
  root == context_.self() ? run(root, Reader(out.view())) : peers_.send(root, Topic::errand, out.view());
}

void Errands::on_cable(DeviceId from, Topic topic, ByteView body) {
  if (topic == Topic::errand) run(from, Reader(body));
  if (topic == Topic::gathered) keep(Reader(body));
}

void Errands::run(DeviceId asker, Reader in) {
  const auto client = in.word<std::uint64_t>();
  Question question{.gateway = context_.self(), .nonce = in.word<std::uint64_t>()};
  question.in_detail = in.byte() % 2 != 0;
  const std::vector<Stop> tree = read_tree(in);
  question.vehicles = read_devices(in, Errand::kMaxAsked);
  question.asker = in.array<sizeof(PublicKey)>();
  question.stops = tree.size();
  question.asked =
      question.vehicles.size() + static_cast<std::size_t>(std::ranges::count(tree, true, &Stop::asked));
  if (!in.ok() || tree[0].device != context_.self() ||
      question.asked * usual_answer_bytes(question.in_detail) > QuestionRelay::kMaxHeldBytes)
    return;
  const auto take = [this, asker, client, nonce = question.nonce](ByteView answers) {
    Writer out;
    out.word(client);
    out.word(nonce);
    out.raw(answers);
    asker == context_.self() ? keep(Reader(out.view())) : peers_.send(asker, Topic::gathered, out.view());
  };
  Uptime& paid_at = paid_at_[asker];
  if (paid_at - context_.now > QuestionRelay::kCredit) return take({});
  const Route* own = routes_.find(context_.self());
  last_number_ = std::max(last_number_ + 1, own != nullptr ? own->advert.round * kQuestionsInARoundUnit : 0);
  question.number = last_number_;
  question.signature = context_.sign(signed_bytes(question));
  if (!relay_.ask(question, tree, take)) return take({});
  paid_at = std::max(paid_at, context_.now) + 2 * question.cost(context_.roster().rules().ratings);
}

void Errands::keep(Reader in) {
  const auto client = std::ranges::find(clients_, in.word<std::uint64_t>(), &Client::number);
  const auto nonce = in.word<std::uint64_t>();
  if (!in.ok() || client == clients_.end()) return;
  client->bytes += sizeof(Gathered::Answers) + in.rest().size();
  client->answers.push_back({nonce, {in.rest().begin(), in.rest().end()}});
  shed_excess();
}

void Errands::shed_excess() {
  std::size_t bytes = 0;
  for (const Client& client : clients_) bytes += client.bytes;
  for (; bytes > kMaxKeptBytes || clients_.size() > kMaxClients; clients_.erase(clients_.begin()))
    bytes -= clients_.front().bytes;
}

Gathered Errands::gather(std::uint64_t client) {
  Gathered gathered{.hop_time = context_.air.hop_time(4 * usual_answer_bytes(false))};
  const auto known = std::ranges::find(clients_, client, &Client::number);
  if (known != clients_.end()) {
    gathered.answers = std::move(known->answers);
    clients_.erase(known);
  }
  clients_.push_back({client});
  shed_excess();
  return gathered;
}

}  // namespace meshtime::net
