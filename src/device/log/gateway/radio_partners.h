// How a gateway with no cable to any other reaches their archives: by radio, as any holder of a log does.
#pragma once

#include "device/log/exchange/replicator.h"

namespace meshtime {

class RadioPartners {
 public:
  RadioPartners(Context& context, Replicator& replicator, const net::Routes& routes)
      : context_(context), replicator_(replicator), routes_(routes) {}

  /// The other gateways that are archiving, and to which it has a way, in order of number.
  [[nodiscard]] std::vector<DeviceId> able() const;
  /// The nearest of them that has not been passed over since the others were.
  [[nodiscard]] std::optional<DeviceId> partner() const;
  void pass_over(DeviceId peer);
  /// Changes whenever the archive of any of them may have lost something.
  [[nodiscard]] std::uint16_t joint_edition() const;

  /// The first of the places that the archive has given, as many as suit one message.
  [[nodiscard]] RangeSet first_batch(const LogHolding& fetched) const;
  /// Asks what an archive has from the first of `places` on, once it has taken those of them that are in
  /// `rows`.
  [[nodiscard]] Replicator::Job request(const LogId& log, const RangeSet& places,
                                        const std::vector<Row>& rows) const;
  /// Returns how long the answer may take. `on_answer` is not called without one, or once this is destroyed.
  Nanos send(Replicator::Job job, DeviceId peer, int attempt,
             std::function<void(const Statement&)> on_answer);

 private:
  [[nodiscard]] std::vector<const net::Route*> routes() const;

  Context& context_;
  Replicator& replicator_;
  const net::Routes& routes_;
  std::vector<DeviceId> passed_over_;  ///< The latest last.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace meshtime
