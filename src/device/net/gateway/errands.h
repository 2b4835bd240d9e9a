// A gateway's part in questions: it runs its clients' errands, or hands them over the cable to the gateways
// that they name, and keeps the answers until the clients look. It checks none, and chooses no ways.
#pragma once

#include "device/net/gateway/cable_peers.h"
#include "device/net/questions/question_relay.h"

namespace meshtime::net {

class Errands {
 public:
  static constexpr std::size_t kMaxClients = 256;
  static constexpr std::size_t kMaxKeptBytes = 2U << 20U;  ///< Past either, the idlest client is forgotten.

  Errands(Context& context, const Routes& routes, QuestionRelay& relay, CablePeers& peers)
      : context_(context), routes_(routes), relay_(relay), peers_(peers) {}
  ~Errands() { relay_.forget(context_.self()); }
  Errands(const Errands&) = delete;
  Errands& operator=(const Errands&) = delete;

  /// `client` is a random number of the caller's. A malformed errand is dropped.
  void begin(std::uint64_t client, const Errand& errand);
  /// Answers are kept only for a client that has called this.
  Gathered gather(std::uint64_t client);
  void on_cable(DeviceId from, CablePeers::Topic topic, ByteView body);

 private:
  struct Client {
    std::uint64_t number = 0;
    std::vector<Gathered::Answers> answers;
    std::size_t bytes = 0;
  };

  void run(DeviceId asker, Reader in);
  void keep(Reader in);
  void shed_excess();

  Context& context_;
  const Routes& routes_;
  QuestionRelay& relay_;
  CablePeers& peers_;
  std::vector<Client> clients_;         ///< The last to look come last.
  std::map<DeviceId, Uptime> paid_at_;  ///< By asker. None may spend more than half of the ration.
  std::uint64_t last_number_ = 0;
};

}  // namespace meshtime::net
