// The other end of the replicator on a gateway: has entries archived, here and by a partner, and passes on
// what each archive then says that it has.
#pragma once

#include "device/log/copies/holder.h"
#include "device/log/gateway/issuer_census.h"
#include "device/log/gateway/second_archive.h"

namespace meshtime {

/// It remembers nothing of what an archive has, so it cannot vouch for what one has lost.
class Archiver {
 public:
  static constexpr std::size_t kMaxPending = 2048;
  static constexpr std::size_t kMaxPendingOfOne = 64;
  static constexpr std::size_t kMaxLogs = 32'768;
  static constexpr Nanos kPartnerPatience = 4 * kSecond;
  /// After an alarm, answers wait this long for every other gateway to show that the cable is whole.
  static constexpr Nanos kProbePatience = 800 * kMillisecond;

  Archiver(Context& context, net::CablePeers& peers, net::Forwarder& forwarder, net::Lifeline& lifeline,
           std::vector<ArchiveBatch>& output, RadioPartners by_radio)
      : context_(context),
        peers_(peers),
        forwarder_(forwarder),
        lifeline_(lifeline),
        output_(output),
        second_(context, peers, std::move(by_radio), output, last_token_) {}

  /// With the key of a collector in the roster, this gateway's word is enough by itself.
  void set_collector(DeviceId collector, const KeyPair& key) {
    collector_.emplace(collector, net::Macs(key, context_.scheme()));
    collector_key_ = key.public_key;
  }

  /// These take untrusted bytes.
  void on_request(net::Packet packet);
  void on_partner_request(DeviceId from, ByteView body);
  void on_partner_answer(DeviceId from, ByteView body);
  /// `holding` is absent if the archive has failed.
  void on_archived(std::uint64_t token, const std::optional<LogHolding>& holding);

  void run();
  [[nodiscard]] Deadline next_timer() const;
  /// The entries that the archive has of the logs that it has been asked about.
  [[nodiscard]] std::uint64_t archived() const;
  /// See `SecondArchive::is_behind`.
  [[nodiscard]] bool is_behind() const { return second_.is_behind(); }

 private:
  struct Pending {
    Challenge challenge;
    net::Packet packet;                                         ///< From the mine,
    std::optional<std::pair<DeviceId, std::uint64_t>> partner;  ///< or else a partner's, under its token.
    Seq from = 0;      ///< Where a statement that is cut short begins.
    RangeSet offered;  ///< The entries that a partner has sent.
    bool has_rows = false;
    bool has_any = false;  ///< This archive has some of the log.
    bool archived = false;
    std::vector<DeviceId> awaited;
    Deadline awaited_until;
    Writer statements;
    RangeSet compared;  ///< See `Request::compared`.
    DeviceId payer = challenge.asker;
    std::optional<Seq> alarm;  ///< The first among the entries.
    Uptime alarm_at;           ///< The last alarm had come by then.
    std::optional<Statement> own;
  };

  [[nodiscard]] bool is_collector() const;
  /// Alarms have places of their own.
  [[nodiscard]] bool has_place_for(DeviceId payer, bool is_alarm = false) const;
  /// Whether a device may count on that archive, and so must hear even that it has nothing.
  [[nodiscard]] bool may_be_counted_on(DeviceId peer, DeviceId issuer) const;
  /// It has not taken what it was sent.
  void pass_over(DeviceId partner, const Pending& pending);
  void write_own(Writer& out, Pending& pending);
  void finish_if_done(std::uint64_t token);

  Context& context_;
  net::CablePeers& peers_;
  net::Forwarder& forwarder_;
  net::Lifeline& lifeline_;
  std::vector<ArchiveBatch>& output_;
  RequestReader reader_{context_, forwarder_, 8192};
  std::optional<std::pair<DeviceId, net::Macs>> collector_;
  PublicKey collector_key_{};
  std::map<std::uint64_t, Pending> pending_;
  std::multiset<DeviceId> askers_;  ///< The payers of those.
  std::map<LogId, Seq> counts_;
  Uptime alarm_at_;
  Deadline probe_at_;
  std::uint64_t last_token_ = context_.boot() / 2;
  SecondArchive second_;
  IssuerCensus census_{context_, peers_, output_, last_token_};
};

}  // namespace meshtime
